#pragma once

#include <array>
#include <span>

#include "protocol/shard/state/ledger.h"
#include "protocol/wire/key_hasher.h"

namespace tallytree {

// Hashes the customer tags of a batch of claims, and overlaps the cache misses of their counts.
class CustomerBatch {
 public:
  // keys[N] is claimed in ledgers[N]. Skips each ledger that is nullptr or in no tour.
  void prefetch_customers(std::span<const Ledger* const> ledgers, std::span<const HashedKey> keys);
  // `index` is that of a claim that the last prefetch_customers has not skipped.
  [[nodiscard]] std::uint64_t get_tag_hash(std::size_t index) const {
    return tags_[ranks_[index]].key_hash;
  }

 private:
  std::array<HashedKey, kPrefetchCount> tags_;
  // In tags_.
  std::array<std::uint8_t, kPrefetchCount> ranks_{};
};

// Prefetches the counts that the next block of each ledger changes. Skips the same ledgers.
void prefetch_reservations(std::span<const Ledger* const> ledgers);

}  // namespace tallytree
