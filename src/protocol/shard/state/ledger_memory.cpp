#include "protocol/shard/state/ledger_memory.h"

#include <algorithm>

#include "protocol/storage/shard_snapshot.h"

namespace tallytree {
namespace {

constexpr std::uint64_t kRunSize = kElementSize<NumberRuns::Run>;
// Both include the overhead of a SortedArray.
constexpr std::uint64_t kHolderSize = kElementSize<OfferLog::Holder> + 1;
static_assert(kVoidMemorySize == kElementSize<VoidList::VoidedRecord> + 2);
// An offer and its return, or a vacated position and the return of a seat that was in transit.
constexpr std::uint64_t kAssignmentSize = 2 * kRunSize + kHolderSize;
static_assert(kHeldKeyMemorySize == kElementSize<RangeQueue::Item> + kRunSize);
// The 6 bytes are the status, the entry for ReturnLog::find_time and the delivery state.
static_assert(kPositionMemorySize == kAssignmentSize + 6 && kHeldSeatMemorySize == 1 + 6);

std::uint64_t compute_hold_reservation(const HoldLedger& holds, std::uint64_t key_count) {
  const HoldLedger::Data& data = holds.get_data();
  const std::uint64_t unoffered_count =
      (holds.get_length() - std::max(data.assigned_length, holds.get_seat_length())) +
      data.pending_seats.size();
  // A key's seats return together, so a run ends only with a key, with a run of offers or at its
  // maximum length.
  const std::uint64_t live_count = holds.get_counts().get_live_count();
  const std::uint64_t return_run_count =
      std::min(live_count, key_count + data.offers.get_events().get_runs().size() +
                               live_count / NumberRuns::kMaxRunLength);
  return unoffered_count * kAssignmentSize +
         std::min(unoffered_count, key_count) * kElementSize<RangeQueue::Item> +
         return_run_count * kRunSize +
         holds.get_returns().compute_missing_page_size(holds.get_length());
}

std::uint64_t compute_delivery_reservation(const Ledger& ledger) {
  const std::size_t word_count = ledger.keys.get_length().get_value() / DeliveryMap::kWordBits;
  return (word_count - std::min(word_count, ledger.deliveries.get_words().size())) *
         sizeof(DeliveryMap::Word);
}

}  // namespace

void LedgerMemory::replace_part(const LedgerMemory& part, const LedgerMemory& new_part) {
  stored_size += new_part.stored_size - part.stored_size;
  reserved_size += new_part.reserved_size - part.reserved_size;
  unknown_void_size += new_part.unknown_void_size - part.unknown_void_size;
  key_size += new_part.key_size - part.key_size;
  key_count += new_part.key_count - part.key_count;
  gap_count += new_part.gap_count - part.gap_count;
}

LedgerMemory measure_ledger(const Ledger& ledger) {
  const std::uint64_t key_count = ledger.keys.get_key_count();
  return {.stored_size = estimate_ledger_size(ledger),
          .reserved_size = (key_count - ledger.voids.get_records().size()) * kVoidMemorySize +
                           compute_delivery_reservation(ledger) +
                           ledger.attempts.get_memory_size() +
                           (ledger.holds ? compute_hold_reservation(*ledger.holds, key_count) : 0),
          .unknown_void_size = ledger.voids.get_unknown_size(),
          .key_size = ledger.keys.get_record_size() + ledger.voids.get_unknown_size(),
          .key_count = key_count,
          .gap_count = ledger.deliveries.get_gap_count()};
}

}  // namespace tallytree
