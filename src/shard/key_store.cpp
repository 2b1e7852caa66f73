#include "shard/key_store.h"

namespace tallytree {
namespace {

constexpr unsigned kLocationBits = 40;
constexpr std::uint64_t kLocationMask = (std::uint64_t{1} << kLocationBits) - 1;
constexpr std::size_t kReleasedChunkCount = 16;

// Bits 0 to 23 of the key's hash go into the entry, and bits 24 to 31 select the table.
std::uint64_t get_hash_bits(std::uint64_t key_hash) { return key_hash << kLocationBits; }
std::uint8_t get_table_index(std::uint64_t key_hash) { return key_hash >> 24U; }

}  // namespace

// The table takes its position from the highest bits and its tag from the lowest 8.
std::size_t KeyStore::EntryHash::operator()(Entry entry) const {
  return (entry & ~kLocationMask) | (entry >> kLocationBits);
}

bool KeyStore::EntryEqual::operator()(const Probe& probe, Entry entry) const {
  return (entry & ~kLocationMask) == probe.hash_bits &&
         probe.store->read_record(entry).key == probe.key;
}

std::optional<KeyRecord> KeyStore::find_key(std::uint64_t key_hash, ByteView key) const {
  const Table& table = tables_[get_table_index(key_hash)];
  const auto position = table.find(Probe{get_hash_bits(key_hash), key, this});
  return position == table.end() ? std::nullopt : std::optional(read_record(*position));
}

std::pair<KeyRecord, bool> KeyStore::insert_key(std::uint64_t key_hash, ByteView key,
                                                Quantity quantity) {
  if (const auto existing = find_key(key_hash, key)) {
    return {*existing, false};
  }
  const KeyRecord record{length_, quantity, key};
  const std::size_t size = get_encoded_size(record);
  if (chunks_.empty() || chunks_.back().size + size > kChunkSize) {
    // Not zeroed, so that a small sale touches few pages.
    chunks_.push_back({std::make_unique_for_overwrite<std::array<char, kChunkSize>>(), 0, length_});
  }
  Chunk& chunk = chunks_.back();
  const Entry entry =
      get_hash_bits(key_hash) | ((chunks_.size() - 1) << kChunkSizeBits) | chunk.size;
  write_encoded(chunk.data->data() + chunk.size, record);
  chunk.size += size;
  tables_[get_table_index(key_hash)].insert(entry);
  length_ += quantity;
  ++key_count_;
  record_size_ += size;
  return {read_record(entry), true};
}

const KeyRecord& KeyStore::Cursor::seek_index(SeatCount index) {
  if (index >= chunk_end_index_) {
    const auto next_chunk =
        std::partition_point(store_.chunks_.begin(), store_.chunks_.end(),
                             [index](const Chunk& chunk) { return chunk.first_index <= index; });
    const Chunk& chunk = *(next_chunk - 1);
    chunk_end_index_ =
        next_chunk == store_.chunks_.end() ? store_.length_ : next_chunk->first_index;
    decoder_ = Decoder({chunk.data->data(), chunk.size});
  }
  while (record_.first_index + record_.quantity <= index) {
    record_ = decoder_.read<KeyRecord>();
  }
  return record_;
}

std::vector<SharedBytes> KeyStore::share_chunks() const {
  std::vector<SharedBytes> pieces;
  pieces.reserve(chunks_.size());
  for (const Chunk& chunk : chunks_) {
    pieces.push_back({chunk.data, {chunk.data->data(), chunk.size}});
  }
  return pieces;
}

bool KeyStore::release_some_memory() {
  chunks_.resize(chunks_.size() - std::min(chunks_.size(), kReleasedChunkCount));
  tables_.resize(std::min(tables_.size(), chunks_.size()));
  return chunks_.empty();
}

KeyRecord KeyStore::read_record(Entry entry) const {
  const Chunk& chunk = chunks_[(entry & kLocationMask) >> kChunkSizeBits];
  const std::size_t offset = entry % kChunkSize;
  return Decoder({chunk.data->data() + offset, chunk.size - offset}).read<KeyRecord>();
}

}  // namespace tallytree
