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

}  // namespace tallytree
