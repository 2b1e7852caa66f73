#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "wire/requests.h"

namespace tallytree {

// A key and the ledger indexes of its seats.
struct KeyRecord {
  SeatCount first_index = 0;
  Quantity quantity = 0;
  ByteView key;
};

// The append-only list of one sale's keys in one shard, indexed by key. Records never move, so a
// KeyRecord stays valid as long as the store, and a snapshot shares their memory.
class KeyStore {
 public:
  KeyStore() = default;
  KeyStore(const KeyStore&) = delete;
  KeyStore& operator=(const KeyStore&) = delete;

  // Returns the next ledger index.
  [[nodiscard]] SeatCount get_length() const { return length_; }
  [[nodiscard]] std::size_t get_key_count() const { return key_count_; }
  [[nodiscard]] std::size_t get_record_size() const { return record_size_; }

  [[nodiscard]] std::optional<KeyRecord> find_key(std::uint64_t key_hash, ByteView key) const;
  // Appends a record unless the key has one. Returns the key's record, and whether it is new.
  std::pair<KeyRecord, bool> insert_key(std::uint64_t key_hash, ByteView key, Quantity quantity);

  // Finds the records of increasing ledger indexes.
  class Cursor {
   public:
    explicit Cursor(const KeyStore& store) : store_(store) {}
    // Precondition: `index` is below the store's length and not below that of the previous call.
    const KeyRecord& seek_index(SeatCount index);

   private:
    const KeyStore& store_;
    KeyRecord record_;
    Decoder decoder_{{}};
    SeatCount chunk_end_index_ = 0;
  };

  // Returns the encoded KeyRecords, in order.
  [[nodiscard]] std::vector<SharedBytes> share_chunks() const;
  // Frees a bounded part of the memory and leaves the store unusable. Returns true when done.
  bool release_some_memory();

 private:
  static constexpr unsigned kChunkSizeBits = 18;
  static constexpr std::size_t kChunkSize = std::size_t{1} << kChunkSizeBits;
  // Rehashing one table at a time keeps each pause short.
  static constexpr std::size_t kTableCount = 256;

  struct Chunk {
    std::shared_ptr<std::array<char, kChunkSize>> data;
    std::size_t size = 0;
    SeatCount first_index = 0;
  };

  // 24 bits of the key's hash, so that rehashing reads no key, then the record's 40-bit location.
  using Entry = std::uint64_t;
  struct Probe {
    Entry hash_bits = 0;
    ByteView key;
    const KeyStore* store = nullptr;
  };
  struct EntryHash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    using is_avalanching = void;  // NOLINT(readability-identifier-naming)
    std::size_t operator()(Entry entry) const;
    std::size_t operator()(const Probe& probe) const { return (*this)(probe.hash_bits); }
  };
  struct EntryEqual {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(Entry left, Entry right) const { return left == right; }
    bool operator()(const Probe& probe, Entry entry) const;
  };
  using Table = boost::unordered_flat_set<Entry, EntryHash, EntryEqual>;

  [[nodiscard]] KeyRecord read_record(Entry entry) const;

  std::vector<Chunk> chunks_;
  std::vector<Table> tables_ = std::vector<Table>(kTableCount);
  SeatCount length_ = 0;
  std::size_t key_count_ = 0;
  std::size_t record_size_ = 0;
};

}  // namespace tallytree
