#include "protocol/tree/batch_clock.h"

#include <algorithm>

namespace tallytree {
namespace {

// The time that a child allows for its own wakeup and its frame, beyond the link's round trip.
constexpr Duration kAlignmentMargin = 800us;
// A schedule is valid for this many of its intervals. A busy child hears one in each.
constexpr int kScheduleLifetime = 4;

}  // namespace

TimePoint BatchClock::get_send_time(bool awaits_answers) const {
  const TimePoint paced_time = pacer_.get_send_time();
  if (is_aligned()) {
    // A newer schedule can move the time of the batch that has just left by a little.
    const TimePoint earliest_time = std::max(paced_time, batch_time_ + parent_interval_ / 8);
    const Duration wait = (aligned_time_ - earliest_time) % parent_interval_;
    return earliest_time + (wait < 0ns ? wait + parent_interval_ : wait);
  }
  const bool waits_for_answers = !is_periodic_ && is_busy_ && awaits_answers && !is_released_;
  return std::max(paced_time,
                  waits_for_answers ? batch_time_ + interval_ * 3 / 2 : TimePoint::min());
}

bool BatchClock::is_aligned() const {
  return parent_interval_ > interval_ &&
         batch_time_ < aligned_time_ + kScheduleLifetime * parent_interval_;
}

BatchSchedule BatchClock::get_schedule(TimePoint now) const {
  const TimePoint send_time = get_send_time(false);
  if (send_time <= now) {
    return {};
  }
  const Duration interval = is_aligned() ? parent_interval_ : interval_;
  return {static_cast<std::uint32_t>((send_time - now) / 1us),
          static_cast<std::uint32_t>(interval / 1us)};
}

void BatchClock::record_batch(std::size_t request_count, Duration interval, TimePoint now) {
  interval_ = interval;
  // A heartbeat carries requests ahead of the pacer, and charging it would delay later batches.
  if (pacer_.can_send(now)) {
    pacer_.record_send(now, interval);
  }
  is_busy_ = request_count > 1 || now - batch_time_ < 2 * interval;
  batch_time_ = now;
  is_released_ = false;
}

void BatchClock::record_parent_schedule(BatchSchedule schedule, Duration round_trip,
                                        TimePoint now) {
  parent_interval_ = schedule.interval_us * 1us;
  aligned_time_ = now + schedule.delay_us * 1us - round_trip - kAlignmentMargin;
}

}  // namespace tallytree
