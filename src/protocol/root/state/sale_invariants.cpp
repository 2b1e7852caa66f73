#include "protocol/root/state/sale_invariants.h"

#include "base/invariant.h"

namespace tallytree {

void assert_valid_change(const SaleRecord& previous, const SaleRecord& next) {
  TALLYTREE_ASSERT(next.version > previous.version && previous.state != SaleState::kDeleted);
  TALLYTREE_ASSERT(next.settings.first_seat == previous.settings.first_seat &&
                   next.hash_key == previous.hash_key && next.shard_count == previous.shard_count &&
                   next.tour_id == previous.tour_id);
  TALLYTREE_ASSERT(is_unfinished(previous) || !is_unfinished(next));
  TALLYTREE_ASSERT(next.has_granted_last_seat || !previous.has_granted_last_seat);
  TALLYTREE_ASSERT(next.has_alarm_fired || !previous.has_alarm_fired);
  TALLYTREE_ASSERT(!is_sealed(previous.state) || !is_sealed(next.state) ||
                   next.final_lengths == previous.final_lengths);
}

void assert_valid_allocation(const SaleRecord& record, const Allocation& allocation) {
  TALLYTREE_ASSERT(allocation.shards.size() == record.shard_count &&
                   allocation.granted <= record.settings.capacity);
  std::uint64_t served_count = 0;
  for (const Allocation::ShardPrefix& prefix : allocation.shards) {
    TALLYTREE_ASSERT(prefix.allocated_length <= prefix.reported_length);
    served_count += prefix.allocated_length.get_value();
  }
  if (record.has_granted_last_seat) {
    // The prefixes also include the positions of the waitlist.
    TALLYTREE_ASSERT(allocation.granted + record.added_count == record.settings.capacity &&
                     served_count >= allocation.granted);
  } else {
    TALLYTREE_ASSERT(served_count == allocation.granted && !record.has_alarm_fired);
  }
}

}  // namespace tallytree
