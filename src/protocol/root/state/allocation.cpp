#include "protocol/root/state/allocation.h"

namespace tallytree {

void Allocation::update_limits(const SaleRecord& record) {
  const SaleSettings& settings = record.settings;
  limits = {.first_seat = SeatNumber(settings.first_seat),
            .is_failed = record.state == SaleState::kFailed};
  // A paused sale still serves the keys that its shards logged before they learned of the pause.
  if (record.state == SaleState::kOpen || record.state == SaleState::kPaused) {
    limits.seat_count = record.has_granted_last_seat ? 0 : settings.capacity;
    limits.position_count = record.has_granted_last_seat ? settings.waitlist_capacity : 0;
  }
  if (is_unfinished(record) && settings.waitlist_capacity != 0) {
    limits.max_offered_position = record.can_extend_waitlist && is_unfinished(record.state)
                                      ? kMaxWaitlistCapacity
                                      : settings.waitlist_capacity;
  }
}

std::vector<LedgerIndex> Allocation::list_allocated_lengths() const {
  std::vector<LedgerIndex> lengths;
  lengths.reserve(shards.size());
  for (const ShardPrefix& prefix : shards) {
    lengths.push_back(prefix.allocated_length);
  }
  return lengths;
}

}  // namespace tallytree
