#include "protocol/shard/state/key_locator.h"

#include <algorithm>

namespace tallytree {

ByteView KeyLocator::find_records(const KeyStore& store, LedgerIndex index) {
  const auto [chunk_index, records] = store.find_chunk(index);
  chunks_.resize(std::max(chunks_.size(), chunk_index + 1));
  auto& [anchors, end, record_count] = chunks_[chunk_index];
  for (Decoder decoder(records.substr(end.offset)); end.first_index <= index;) {
    const auto record = decoder.read<KeyRecord>();
    if (record_count++ % kAnchorInterval == 0) {
      anchors.push_back({record.first_index, end.offset});
    }
    end = {record.get_range().get_end(),
           static_cast<std::uint32_t>(records.size() - decoder.get_remainder().size())};
  }
  // Quantities vary little, so the interpolation is nearly always within one cache line.
  const LedgerIndex first_index = anchors.front().first_index;
  std::size_t position = anchors.size() * (index - first_index) / (end.first_index - first_index);
  while (anchors[position].first_index > index) {
    --position;
  }
  while (position + 1 < anchors.size() && anchors[position + 1].first_index <= index) {
    ++position;
  }
  return records.substr(anchors[position].offset);
}

}  // namespace tallytree
