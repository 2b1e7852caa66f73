#include "protocol/shard/state/key_locator.h"

#include <algorithm>

namespace tallytree {
namespace {

constexpr std::size_t kAnchorInterval = 8;

}  // namespace

Decoder KeyLocator::seek_index(const KeyStore& store, LedgerIndex index) {
  const auto [chunk_index, records] = store.find_chunk(index);
  anchors_.resize(std::max(anchors_.size(), chunk_index + 1));
  std::vector<Anchor>& anchors = anchors_[chunk_index];
  const auto next_anchor = std::ranges::upper_bound(anchors, index, {}, &Anchor::first_index);
  Decoder decoder(
      records.substr(next_anchor == anchors.begin() ? 0 : std::prev(next_anchor)->offset));
  // Only a scan from the last anchor passes kAnchorInterval records.
  for (std::size_t count = 0;; ++count) {
    const Decoder start = decoder;
    const auto record = decoder.read<KeyRecord>();
    if (count > 0 && count % kAnchorInterval == 0) {
      anchors.push_back({record.first_index, static_cast<std::uint32_t>(
                                                 records.size() - start.get_remainder().size())});
    }
    if (index < record.get_range().get_end()) {
      return start;
    }
  }
}

}  // namespace tallytree
