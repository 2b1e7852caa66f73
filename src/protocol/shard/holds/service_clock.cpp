#include "protocol/shard/holds/service_clock.h"

#include <algorithm>

namespace tallytree {

void ServiceClock::Window::record_evidence(TimePoint time, TimePoint now) {
  if (time <= end) {
    return;
  }
  // Evidence that has waited for the end of an outage says nothing about the time until `now`.
  if (!is_open(now) || time > end + max_gap) {
    start = now;
  }
  end = time;
  arrival_time = now;
}

void ServiceClock::record_slow_commit(TimePoint start_time, TimePoint now) {
  if (degraded_until_ >= start_time) {
    record_degradation(now);
  } else {
    commits_.start = now;
  }
}

void ServiceClock::advance_time(TimePoint now) {
  pending_time_ = {};
  if (!gateways_.is_open(now) || !probes_.is_open(now) || !commits_.is_open(now)) {
    return;
  }
  const TimePoint start =
      std::max({counted_until_, gateways_.start, probes_.start, commits_.start});
  counted_until_ = std::max(start, std::min({gateways_.end, probes_.end, commits_.end}));
  service_time_ += counted_until_ - start;
  degraded_time_ += std::clamp(degraded_until_, start, counted_until_) - start;
  pending_time_ = now - counted_until_;
}

}  // namespace tallytree
