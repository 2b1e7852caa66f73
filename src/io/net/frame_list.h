#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "protocol/wire/codec.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree::net {

// Unsent frames, in order, each either copied or deferred. Not thread-safe.
class FrameList {
 public:
  [[nodiscard]] bool is_empty() const { return records_.empty(); }
  // Returns the bytes of all frames, which is above 0 unless is_empty.
  [[nodiscard]] std::size_t get_size() const { return records_.size() + deferred_size_; }

  void append_frame(ByteView frame) {
    append_encoded(records_, static_cast<std::uint32_t>(frame.size()));
    records_.append(frame);
  }
  void append_frame(DeferredFrame frame) {
    append_encoded(records_, kDeferredRecord);
    deferred_size_ += frame.size;
    deferred_frames_.push_back(std::move(frame));
  }

  // Calls visit(frame) for each frame. A deferred one is encoded in `buffer`.
  template <class Visitor>
  void visit_frames(Bytes& buffer, Visitor&& visit) const {
    auto deferred_frame = deferred_frames_.begin();
    for (Decoder decoder(records_); !decoder.is_empty();) {
      const auto size = decoder.read<std::uint32_t>();
      visit(size == kDeferredRecord ? deferred_frame++->encode_frame(buffer)
                                    : decoder.read_bytes(size));
    }
  }

  // Keeps at most `max_capacity` bytes for the next copies.
  void remove_frames(std::size_t max_capacity) {
    records_.clear();
    if (records_.capacity() > max_capacity) {
      records_.shrink_to_fit();
    }
    deferred_frames_.clear();
    deferred_size_ = 0;
  }

 private:
  static constexpr std::uint32_t kDeferredRecord = UINT32_MAX;

  // For each frame its size and its bytes, or kDeferredRecord for the next of deferred_frames_.
  Bytes records_;
  std::vector<DeferredFrame> deferred_frames_;
  std::size_t deferred_size_ = 0;
};

}  // namespace tallytree::net
