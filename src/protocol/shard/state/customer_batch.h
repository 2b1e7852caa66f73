#pragma once

#include <array>
#include <span>

#include "protocol/shard/state/ledger.h"
#include "protocol/wire/key_hasher.h"

namespace tallytree {

// Returns a mask of the `ledgers` that are in a tour. Each may be nullptr.
[[nodiscard]] std::uint64_t find_tour_ledgers(std::span<const Ledger* const> ledgers);

// Hashes the customer tags of a batch of claims, and overlaps the cache misses of their counts.
class CustomerBatch {
 public:
  // Sets the tag hash of each of `keys` whose bit is set in `tour_claims`.
  void hash_tags(std::span<const HashedKey> keys, std::uint64_t tour_claims);
  // By the index of the claim.
  [[nodiscard]] std::span<std::uint64_t> get_tag_hashes() { return tag_hashes_; }
  // The claim N is for ledgers[N]. Skips each ledger that is nullptr or in no tour.
  void prefetch_customers(std::span<const Ledger* const> ledgers) const;

 private:
  std::array<std::uint64_t, kPrefetchCount> tag_hashes_{};
  // Temporary storage for hash_tags.
  std::array<HashedKey, kPrefetchCount> tags_;
};

// Prefetches the counts that the next block of each ledger changes. Skips the same ledgers.
void prefetch_reservations(std::span<const Ledger* const> ledgers);

}  // namespace tallytree
