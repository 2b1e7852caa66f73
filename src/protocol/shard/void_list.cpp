#include "protocol/shard/void_list.h"

#include <algorithm>

namespace tallytree {

void VoidList::add_key(ByteView key, std::uint64_t key_hash, std::optional<WallTime> time,
                       IndexRange range) {
  key_hashes_.insert(key_hash);
  if (keys_.emplace(key, time).second && range.count > 0) {
    ranges_.emplace(range.get_end(), range.first_index);
    index_count_ += range.count;
  }
}

std::optional<WallTime> VoidList::find_time(ByteView key) const {
  const auto entry = keys_.find(key);
  return entry == keys_.end() ? std::nullopt : entry->second;
}

SeatCount VoidList::count_prefix(LedgerIndex end) const {
  SeatCount count = index_count_;
  for (auto range = ranges_.upper_bound(end); range != ranges_.end(); ++range) {
    count -= range->first - std::max(range->second, end);
  }
  return count;
}

LedgerIndex VoidList::find_index(LedgerIndex begin, LedgerIndex end) const {
  const auto range = ranges_.upper_bound(begin);
  return range == ranges_.end() ? end : std::min(std::max(range->second, begin), end);
}

}  // namespace tallytree
