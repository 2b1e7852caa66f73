#include "protocol/shard/state/key_store.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"

namespace tallytree {
namespace {

// Hashing this many keys again takes under a millisecond.
constexpr std::size_t kMaxSmallKeyCount = 16'384;
// Holds a record with the longest key.
constexpr std::size_t kFirstChunkSize = 512;
constexpr std::size_t kScanPrefetchSize = 8 * kCacheLineSize;

// A store's checksum is the sum of these.
std::uint32_t compute_record_checksum(std::uint64_t key_hash, LedgerIndex first_index) {
  return static_cast<std::uint32_t>((key_hash * (2 * std::uint64_t{first_index.get_value()} + 1)) >>
                                    32U);
}

}  // namespace

std::optional<std::uint32_t> KeyStore::compute_prefix_checksum(LedgerIndex length) const {
  std::uint32_t checksum = checksum_;
  Cursor cursor(*this);
  for (LedgerIndex index = length; index < length_;) {
    const KeyRecord& record = cursor.seek_index(index);
    if (record.first_index != index) {
      return std::nullopt;
    }
    checksum -= compute_record_checksum(hash_claim_key(hash_key_, record.key), index);
    index += record.quantity;
  }
  return length <= length_ ? std::optional(checksum) : std::nullopt;
}

void KeyStore::reserve_index(std::size_t key_count) {
  index_ = KeyIndex(key_count > kMaxSmallKeyCount ? KeyIndex::kLargeTableCount : 1, key_count);
}

std::optional<KeyRecord> KeyStore::find_key(std::uint64_t key_hash, ByteView key) const {
  const auto location = index_.find(
      key_hash, [this, key](KeyIndex::Location other) { return read_record(other).key == key; });
  return location ? std::optional(read_record(*location)) : std::nullopt;
}

[[gnu::flatten]] std::pair<KeyRecord, bool> KeyStore::insert_key(std::uint64_t key_hash,
                                                                 ByteView key, Quantity quantity) {
  if (key_count_ == kMaxSmallKeyCount && !index_.is_split()) {
    split_index();
  }
  KeyRecord record{length_, quantity, key};
  const KeyIndex::Slot slot = index_.find_slot(
      key_hash, [this, key](KeyIndex::Location other) { return read_record(other).key == key; });
  if (!slot.is_empty()) {
    return {read_record(slot.get_location()), false};
  }
  slot.set_location(append_record(record));
  checksum_ += compute_record_checksum(key_hash, record.first_index);
  return {record, true};
}

KeyIndex::Location KeyStore::append_record(KeyRecord& record) {
  const std::size_t size = get_encoded_size(record);
  if (size > free_space_.size()) {
    add_chunk();
    TALLYTREE_ASSERT(size <= free_space_.size());
  }
  write_encoded(free_space_.data(), record);
  free_space_ = free_space_.subspan(size);
  length_ += record.quantity;
  ++key_count_;
  record_size_ += size;
  record.key = {free_space_.data() - record.key.size(), record.key.size()};
  return std::exchange(next_location_, next_location_ + size);
}

[[gnu::noinline]] void KeyStore::add_chunk() {
  std::size_t capacity = kFirstChunkSize;
  if (!chunks_.empty()) {
    chunks_.back().size = get_records(chunks_.back()).size();
    // Capacities double, so a small sale allocates at most twice the size of its records.
    capacity = std::min(std::size_t{2} * chunks_.back().capacity, kMemoryBlockSize);
  }
  next_location_ = chunks_.size() << kMemoryBlockSizeBits;
  chunks_.push_back({allocate_block(capacity), 0, length_, static_cast<std::uint32_t>(capacity)});
  free_space_ = {chunks_.back().get_data(), capacity};
}

ByteView KeyStore::get_records(const Chunk& chunk) const {
  return {chunk.get_data(),
          &chunk == &chunks_.back() ? chunk.capacity - free_space_.size() : chunk.size};
}

std::pair<std::size_t, ByteView> KeyStore::find_chunk(LedgerIndex index) const {
  const auto chunk = std::ranges::upper_bound(chunks_, index, {}, &Chunk::first_index) - 1;
  return {chunk - chunks_.begin(), get_records(*chunk)};
}

const KeyRecord& KeyStore::Cursor::seek_index(LedgerIndex index) {
  if (index >= chunk_end_index_) {
    const auto [chunk_index, records] = store_.find_chunk(index);
    chunk_end_index_ = chunk_index + 1 == store_.chunks_.size()
                           ? store_.length_
                           : store_.chunks_[chunk_index + 1].first_index;
    decoder_ = Decoder(records);
    prefetch_bytes(records.data(), kScanPrefetchSize);
  }
  while (record_.first_index + record_.quantity <= index) {
    // The address of each record depends on the previous one.
    prefetch_address(decoder_.get_remainder().data() + kScanPrefetchSize);
    record_ = decoder_.read<KeyRecord>();
  }
  return record_;
}

std::vector<SharedBytes> KeyStore::share_chunks() const {
  std::vector<SharedBytes> pieces;
  pieces.reserve(chunks_.size());
  for (const Chunk& chunk : chunks_) {
    pieces.push_back({chunk.memory, get_records(chunk)});
  }
  return pieces;
}

[[gnu::noinline]] void KeyStore::split_index() {
  index_ = KeyIndex(KeyIndex::kLargeTableCount, key_count_);
  KeyIndex::Location chunk_start = 0;
  for (const Chunk& chunk : chunks_) {
    for (Decoder decoder(get_records(chunk)); !decoder.is_empty();) {
      const KeyIndex::Location location =
          chunk_start + (decoder.get_remainder().data() - chunk.get_data());
      index_.insert(hash_claim_key(hash_key_, decoder.read<KeyRecord>().key), location);
    }
    chunk_start += kMemoryBlockSize;
  }
}

}  // namespace tallytree
