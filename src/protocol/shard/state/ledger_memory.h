// The memory that voids, expiries and offers can add to a ledger. Nothing refuses those, so it
// counts against the budget from a key's admission on. See journal/bug-offers-exhaust-memory.md.
#pragma once

#include <cstdint>

#include "protocol/wire/sale.h"

namespace tallytree {

struct Ledger;

// The sizes and counts of one ledger, or their totals over a shard.
struct LedgerMemory {
  // That of a snapshot.
  std::uint64_t stored_size = 0;
  // An upper bound on their growth without a new key.
  std::uint64_t reserved_size = 0;
  // See VoidList::get_unknown_size.
  std::uint64_t unknown_void_size = 0;

  // The part of stored_size that the keys take, voided ones included.
  std::uint64_t key_size = 0;
  std::uint64_t key_count = 0;
  std::uint64_t gap_count = 0;

  // Replaces `part`, which these totals include, with `new_part`.
  void replace_part(const LedgerMemory& part, const LedgerMemory& new_part);
};

[[nodiscard]] LedgerMemory measure_ledger(const Ledger& ledger);

// The most memory, rounded up, of each void, of each key's timer and run of returns, of each first
// grant with holds, and of each waitlist position.
inline constexpr std::uint64_t kVoidMemorySize = 16;
inline constexpr std::uint64_t kHeldKeyMemorySize = 36;
inline constexpr std::uint64_t kHeldSeatMemorySize = 7;
inline constexpr std::uint64_t kPositionMemorySize = 55;

// Returns the most memory that one ledger index of a sale with `settings` takes.
[[nodiscard]] inline std::uint64_t get_index_memory_size(const SaleSettings& settings) {
  if (settings.waitlist_capacity > 0) {
    return kPositionMemorySize;
  }
  return has_holds(settings) ? kHeldSeatMemorySize : 1;
}

}  // namespace tallytree
