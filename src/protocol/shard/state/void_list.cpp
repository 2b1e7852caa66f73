#include "protocol/shard/state/void_list.h"

#include <algorithm>

namespace tallytree {

void VoidList::add_key(ByteView key, std::uint64_t key_hash, std::optional<WallTime> time,
                       IndexRange range) {
  if (range.count == 0) {
    if (UnknownKeys& unknown = get_unknown_keys();
        unknown.keys.insert_key(key_hash, key, 1).second) {
      unknown.times.push_back(time.value_or(kNoTime));
    }
  } else if (find_index(range.first_index, range.get_end()) == range.get_end()) {
    add_record({range.first_index, static_cast<Quantity>(range.count), time.value_or(kNoTime)});
  }
}

void VoidList::add_record(const VoidedRecord& record) {
  has_voids_ = true;
  records_.insert_element(record);
  index_count_ += record.quantity;
}

VoidList::UnknownKeys& VoidList::get_unknown_keys() {
  if (!unknown_keys_) {
    has_voids_ = true;
    unknown_keys_ = std::make_unique<UnknownKeys>(hash_key_);
  }
  return *unknown_keys_;
}

std::optional<WallTime> VoidList::find_time(ByteView key) const {
  const auto time =
      !has_voids_ ? std::nullopt : find_stored_time(key, hash_claim_key(hash_key_, key));
  return time == kNoTime ? std::nullopt : time;
}

std::size_t VoidList::get_unknown_count() const {
  return unknown_keys_ ? unknown_keys_->times.size() : 0;
}

std::uint64_t VoidList::get_unknown_size() const {
  return unknown_keys_
             ? unknown_keys_->keys.get_record_size() + unknown_keys_->times.get_byte_count()
             : 0;
}

SeatCount VoidList::count_prefix(LedgerIndex end) const {
  SeatCount count = index_count_;
  for (auto cursor = seek_index(end); !cursor.is_at_end(); cursor.advance()) {
    const VoidedRecord record = cursor.get_element();
    count -= record.get_end() - std::max(record.first_index, end);
  }
  return count;
}

LedgerIndex VoidList::find_index(LedgerIndex begin, LedgerIndex end) const {
  const auto cursor = seek_index(begin);
  return cursor.is_at_end() ? end
                            : std::min(std::max(cursor.get_element().first_index, begin), end);
}

[[gnu::noinline]] std::optional<WallTime> VoidList::find_stored_time(ByteView key,
                                                                     std::uint64_t key_hash) const {
  if (const auto record = records_.empty() ? std::nullopt : keys_.find_key(key_hash, key)) {
    const auto cursor = seek_index(record->first_index);
    return !cursor.is_at_end() && cursor.get_element().first_index == record->first_index
               ? std::optional(cursor.get_element().time)
               : std::nullopt;
  }
  const auto record = unknown_keys_ ? unknown_keys_->keys.find_key(key_hash, key) : std::nullopt;
  return record ? std::optional(unknown_keys_->times[record->first_index.get_value()])
                : std::nullopt;
}

}  // namespace tallytree
