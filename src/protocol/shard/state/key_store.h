#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "protocol/shard/state/key_index.h"
#include "protocol/wire/key_hasher.h"
#include "protocol/wire/requests.h"

namespace tallytree {

// The number of keys whose index entries are worth prefetching together.
inline constexpr std::size_t kPrefetchCount = 64;

// A key and the ledger indexes of its seats.
struct KeyRecord {
  LedgerIndex first_index = 0;
  Quantity quantity = 0;
  ByteView key;

  [[nodiscard]] IndexRange get_range() const { return {first_index, quantity}; }
};

// The append-only list of one sale's keys in one shard, indexed by key. Records never move, so a
// KeyRecord stays valid as long as the store, and a snapshot shares their memory.
class KeyStore {
 public:
  explicit KeyStore(const HashKey& hash_key) : hash_key_(hash_key) {}
  KeyStore(const KeyStore&) = delete;
  KeyStore& operator=(const KeyStore&) = delete;

  [[nodiscard]] const HashKey& get_hash_key() const { return hash_key_; }
  // Returns the next ledger index.
  [[nodiscard]] LedgerIndex get_length() const { return length_; }
  [[nodiscard]] std::size_t get_key_count() const { return key_count_; }
  [[nodiscard]] std::size_t get_record_size() const { return record_size_; }

  // Depends on every key and its position.
  [[nodiscard]] std::uint32_t get_checksum() const { return checksum_; }
  // Returns what get_checksum returned at `length`, or nullopt if the store never had that length.
  // Takes time in proportion to the later keys.
  [[nodiscard]] std::optional<std::uint32_t> compute_prefix_checksum(LedgerIndex length) const;

  void prefetch_next_record(std::size_t key_size) const {
    if (!free_space_.empty()) {
      prefetch_bytes(free_space_.data(), kRecordHeaderSize + key_size);
    }
  }

  // Each `key_hash` below is hash_claim_key of the store's hash key and the key.
  void prefetch_key(std::uint64_t key_hash) const { index_.prefetch_slots(key_hash); }
  void prefetch_overflow(std::uint64_t key_hash) const { index_.prefetch_overflow(key_hash); }
  [[nodiscard]] std::optional<KeyRecord> find_key(std::uint64_t key_hash, ByteView key) const;
  // Sizes the index for `key_count` keys. Precondition: the store is empty.
  void reserve_index(std::size_t key_count);
  // Appends a record unless the key has one. Returns the key's record, and whether it is new.
  std::pair<KeyRecord, bool> insert_key(std::uint64_t key_hash, ByteView key, Quantity quantity);

  // The steps of find_key. Each prefetches what the next one reads, so the cache misses of many
  // lookups overlap if each step is a loop over all of them.
  class Lookup {
   public:
    void prefetch_bucket(const KeyStore& store, const HashedKey& key) {
      store_ = &store;
      key_ = &key;
      store.prefetch_key(key.key_hash);
    }
    void prefetch_chunk() {
      location_ = store_->index_.find(key_->key_hash, [](KeyIndex::Location) { return true; })
                      .value_or(kNoLocation);
      if (location_ != kNoLocation) {
        prefetch_address(&store_->chunks_[location_ >> kMemoryBlockSizeBits]);
      }
    }
    void prefetch_record() {
      if (location_ != kNoLocation) {
        record_ = store_->get_address(location_);
        prefetch_bytes(record_, kRecordHeaderSize + key_->key.size());
      }
    }
    [[nodiscard]] std::optional<KeyRecord> find_record() const {
      if (location_ == kNoLocation) {
        return std::nullopt;
      }
      const KeyRecord record = read_record(record_);
      return record.key == key_->key ? record : store_->find_key(key_->key_hash, key_->key);
    }

   private:
    static constexpr KeyIndex::Location kNoLocation = UINT64_MAX;

    const KeyStore* store_ = nullptr;
    const HashedKey* key_ = nullptr;
    // Of the first record with the key's hash bits.
    KeyIndex::Location location_ = kNoLocation;
    const char* record_ = nullptr;
  };

  // Finds the records of increasing ledger indexes.
  class Cursor {
   public:
    explicit Cursor(const KeyStore& store) : store_(store) {}
    // Precondition: `index` is below the store's length and not below that of the previous call.
    const KeyRecord& seek_index(LedgerIndex index);

   private:
    const KeyStore& store_;
    KeyRecord record_;
    Decoder decoder_{{}};
    LedgerIndex chunk_end_index_ = 0;
  };

  // Returns the index and the encoded KeyRecords of the chunk that has `index`, which is below the
  // length.
  [[nodiscard]] std::pair<std::size_t, ByteView> find_chunk(LedgerIndex index) const;
  // Returns the encoded KeyRecords, in order.
  [[nodiscard]] std::vector<SharedBytes> share_chunks() const;

 private:
  // The most bytes that precede the key in an encoded KeyRecord.
  static constexpr std::size_t kRecordHeaderSize = 8;

  struct Chunk {
    MemoryBlock memory;
    // Of the records. That of the last chunk is its capacity less free_space_.
    std::size_t size = 0;
    LedgerIndex first_index = 0;
    std::uint32_t capacity = 0;

    [[nodiscard]] char* get_data() const { return static_cast<char*>(memory.get()); }
  };

  [[nodiscard]] ByteView get_records(const Chunk& chunk) const;
  void add_chunk();
  [[nodiscard]] const char* get_address(KeyIndex::Location location) const {
    return chunks_[location >> kMemoryBlockSizeBits].get_data() + location % kMemoryBlockSize;
  }
  // This store has encoded the record, so its decoding needs no bound.
  [[nodiscard]] static KeyRecord read_record(const char* address) {
    return Decoder({address, kMemoryBlockSize}).read<KeyRecord>();
  }
  [[nodiscard]] KeyRecord read_record(KeyIndex::Location location) const {
    return read_record(get_address(location));
  }
  // Points record.key to its stored copy.
  KeyIndex::Location append_record(KeyRecord& record);
  void split_index();

  // In the order of use. The first two end the first cache line of a Ledger.
  LedgerIndex length_ = 0;
  std::uint32_t checksum_ = 0;
  HashKey hash_key_;
  std::size_t key_count_ = 0;
  std::size_t record_size_ = 0;
  // The unused end of the last chunk, and its location, so that an insertion reads no Chunk.
  std::span<char> free_space_;
  KeyIndex::Location next_location_ = 0;
  std::vector<Chunk> chunks_;
  KeyIndex index_{1};
};

}  // namespace tallytree
