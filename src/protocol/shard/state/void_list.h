#pragma once

#include <memory>
#include <optional>
#include <string>

#include "protocol/shard/state/chunked_array.h"
#include "protocol/shard/state/key_store.h"
#include "protocol/shard/state/sorted_array.h"

namespace tallytree {

// The voided keys of one ledger. A key that has a record is stored as its ledger indexes only.
class VoidList {
 public:
  // Stands for the missing time of a void of disk format 1.
  static constexpr WallTime kNoTime = INT64_MIN;

  // Stored in snapshots.
  struct VoidedRecord {
    LedgerIndex first_index = 0;
    Quantity quantity = 0;
    WallTime time = 0;

    [[nodiscard]] LedgerIndex get_end() const { return first_index + quantity; }
    [[nodiscard]] std::uint64_t get_key() const { return get_end().get_value(); }
  };
  // The voided keys without a record. The index of a key is that of its time.
  struct UnknownKeys {
    explicit UnknownKeys(const HashKey& hash_key) : keys(hash_key) {}

    KeyStore keys;
    ChunkedArray<WallTime> times;
  };

  // All three belong to the ledger that owns this object. The first void sets `has_voids`.
  VoidList(const HashKey& hash_key, const KeyStore& keys, bool& has_voids)
      : has_voids_(has_voids), hash_key_(hash_key), keys_(keys) {}

  // `range` is that of the key's record, or empty. No effect on a key that is already voided.
  void add_key(ByteView key, std::uint64_t key_hash, std::optional<WallTime> time,
               IndexRange range);
  // Precondition: `record` is not voided yet.
  void add_record(const VoidedRecord& record);
  // Creates them if there are none.
  UnknownKeys& get_unknown_keys();

  [[nodiscard]] bool contains(ByteView key) const {
    return has_voids_ && contains(key, hash_claim_key(hash_key_, key));
  }
  [[nodiscard]] bool contains(ByteView key, std::uint64_t key_hash) const {
    return has_voids_ && find_stored_time(key, key_hash);
  }
  // Returns nullopt if the key is not voided, or its void has no time.
  [[nodiscard]] std::optional<WallTime> find_time(ByteView key) const;
  [[nodiscard]] bool is_empty() const { return !has_voids_; }
  [[nodiscard]] const SortedArray<VoidedRecord>& get_records() const { return records_; }
  [[nodiscard]] const UnknownKeys* find_unknown_keys() const { return unknown_keys_.get(); }
  // Return the number of keys without a record, and the size of those keys and their times.
  [[nodiscard]] std::size_t get_unknown_count() const;
  [[nodiscard]] std::uint64_t get_unknown_size() const;
  // Returns the number of voided indexes below `end`. Takes time in proportion to the keys above.
  [[nodiscard]] SeatCount count_prefix(LedgerIndex end) const;
  // Returns the first voided index in [begin, end), or `end`.
  [[nodiscard]] LedgerIndex find_index(LedgerIndex begin, LedgerIndex end) const;

 private:
  [[nodiscard]] std::optional<WallTime> find_stored_time(ByteView key,
                                                         std::uint64_t key_hash) const;
  // Returns a cursor at the first record that ends after `index`.
  [[nodiscard]] SortedArray<VoidedRecord>::Cursor seek_index(LedgerIndex index) const {
    return records_.seek_key(std::uint64_t{index.get_value()} + 1);
  }

  bool& has_voids_;
  const HashKey& hash_key_;
  const KeyStore& keys_;
  SortedArray<VoidedRecord> records_;
  SeatCount index_count_ = 0;
  std::unique_ptr<UnknownKeys> unknown_keys_;
};

}  // namespace tallytree
