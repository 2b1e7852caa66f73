#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <optional>
#include <string>

#include "protocol/wire/requests.h"

namespace tallytree {

// Stored in a shard's snapshots.
struct VoidedKey {
  std::string key;
  // Disk format 1 stored no time.
  std::optional<WallTime> voided_at;
};

// The voided keys of one ledger, and the ledger indexes of those that have a record.
class VoidList {
 public:
  using KeyMap = std::map<std::string, std::optional<WallTime>, std::less<>>;

  // `range` is that of the key's record, or empty. No effect on a key that is already voided.
  void add_key(ByteView key, std::uint64_t key_hash, std::optional<WallTime> time,
               IndexRange range);

  [[nodiscard]] bool contains(ByteView key) const { return !keys_.empty() && keys_.contains(key); }
  // For the claim path, which must not search the tree for each new key.
  [[nodiscard]] bool contains(ByteView key, std::uint64_t key_hash) const {
    return !keys_.empty() && key_hashes_.contains(key_hash) && keys_.contains(key);
  }
  // Returns nullopt if the key is not voided, or its void has no time.
  [[nodiscard]] std::optional<WallTime> find_time(ByteView key) const;
  [[nodiscard]] const KeyMap& get_keys() const { return keys_; }
  // Returns the number of keys without a record.
  [[nodiscard]] std::size_t get_unknown_count() const { return keys_.size() - ranges_.size(); }
  // Returns the number of voided indexes below `end`. Takes time in proportion to the keys above.
  [[nodiscard]] SeatCount count_prefix(LedgerIndex end) const;
  // Returns the first voided index in [begin, end), or `end`.
  [[nodiscard]] LedgerIndex find_index(LedgerIndex begin, LedgerIndex end) const;

 private:
  KeyMap keys_;
  boost::unordered_flat_set<std::uint64_t> key_hashes_;
  // Maps the end of each range to its first index.
  std::map<LedgerIndex, LedgerIndex> ranges_;
  SeatCount index_count_ = 0;
};

}  // namespace tallytree
