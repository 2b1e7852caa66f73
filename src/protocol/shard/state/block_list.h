#pragma once

#include <vector>

#include "protocol/shard/state/chunked_array.h"
#include "protocol/wire/root_messages.h"

namespace tallytree {

// The blocks of one ledger, ascending in both ledger index and seat. Finding the block of an index
// takes two cache misses, each of which can be prefetched.
class BlockList {
 public:
  [[nodiscard]] const ChunkedArray<Block>& get_elements() const { return blocks_; }

  // Precondition: `block` starts at the end of the previous one, or at 0.
  void append_block(const Block& block) {
    length_ = block.range.get_end().get_value();
    while (anchors_.size() * kAnchorInterval < length_) {
      anchors_.push_back(static_cast<std::uint32_t>(blocks_.size()));
    }
    blocks_.push_back(block);
  }

  void prefetch_back() const {
    blocks_.prefetch_back();
    prefetch_address(anchors_.data() + anchors_.size());
  }
  // These three require that a block has `index`. The second reads what the first prefetches.
  void prefetch_anchor(LedgerIndex index) const {
    prefetch_bytes(&anchors_[index.get_value() / kAnchorInterval], 2 * sizeof(anchors_[0]));
  }
  void prefetch_block(LedgerIndex index) const {
    const std::size_t position = estimate_position(index);
    blocks_.prefetch_element(position - 1);
    blocks_.prefetch_element(position);
    blocks_.prefetch_element(position + 2);
  }
  [[nodiscard]] Block find_block(LedgerIndex index) const {
    std::size_t position = estimate_position(index);
    while (index < blocks_[position].range.first_index) {
      --position;
    }
    while (index >= blocks_[position].range.get_end()) {
      ++position;
    }
    return blocks_[position];
  }

 private:
  // Also bounds the steps of find_block. The anchors take 1/32 byte per index.
  static constexpr std::size_t kAnchorInterval = 128;

  // Interpolates between the anchors on both sides of `index`.
  [[nodiscard]] std::size_t estimate_position(LedgerIndex index) const {
    const std::size_t anchor = index.get_value() / kAnchorInterval;
    const std::size_t offset = index.get_value() % kAnchorInterval;
    const std::size_t first = anchors_[anchor];
    if (anchor + 1 < anchors_.size()) {
      return first +
             ((anchors_[anchor + 1] - first) * offset + kAnchorInterval / 2) / kAnchorInterval;
    }
    return first + (blocks_.size() - first) * offset / (length_ - anchor * kAnchorInterval);
  }

  // The end of the last block.
  std::size_t length_ = 0;
  // Element N is the position of the block that has the index N * kAnchorInterval.
  std::vector<std::uint32_t> anchors_;
  ChunkedArray<Block> blocks_;
};

}  // namespace tallytree
