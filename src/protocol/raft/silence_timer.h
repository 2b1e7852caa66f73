#pragma once

#include <algorithm>

#include "base/time.h"
#include "protocol/wire/timing.h"

namespace tallytree::raft {

// A timeout on an external event. A process that was paused or descheduled may have that event
// waiting unread, so the timer never expires in the first poll that finds it due. It starts a grace
// period instead, which grows with the lateness of that poll.
class SilenceTimer {
 public:
  SilenceTimer(TimePoint now, Duration timeout) { restart_timer(now, timeout); }

  // `timeout` includes kMinGracePeriod.
  void restart_timer(TimePoint now, Duration timeout) {
    timeout_ = timeout;
    poll_time_ = now + timeout - kMinGracePeriod;
    is_in_grace_period_ = false;
  }

  // Keeps the start time, and leaves a grace period after `now`.
  void limit_timeout(TimePoint now, Duration max_timeout) {
    if (max_timeout < timeout_ && now < poll_time_ && !is_in_grace_period_) {
      poll_time_ = std::max(now, poll_time_ - (timeout_ - max_timeout));
      timeout_ = max_timeout;
    }
  }

  [[nodiscard]] bool poll_expiry(TimePoint now) {
    if (now >= poll_time_ && !is_in_grace_period_) {
      is_in_grace_period_ = true;
      poll_time_ = now + std::min(kMinGracePeriod + (now - poll_time_), kMaxGracePeriod);
    }
    return now >= poll_time_;
  }

  [[nodiscard]] TimePoint get_poll_time() const { return poll_time_; }
  [[nodiscard]] Duration get_timeout() const { return timeout_; }

 private:
  Duration timeout_{};
  TimePoint poll_time_;
  bool is_in_grace_period_ = false;
};

}  // namespace tallytree::raft
