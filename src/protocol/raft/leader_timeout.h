#pragma once

#include <optional>

#include "base/timeout_estimator.h"
#include "protocol/wire/timing.h"

namespace tallytree::raft {

[[nodiscard]] inline Duration get_heartbeat_interval(bool is_loaded) {
  return is_loaded ? kLoadedHeartbeatInterval : kHeartbeatInterval;
}

// A follower's timeout on its leader. The time that an election takes counts as a delay too, so
// each wrong suspicion lengthens the next timeout.
class LeaderTimeout {
 public:
  // `is_loaded` is that of the frame's Append. Returns the timeout on the next frame.
  [[nodiscard]] Duration record_frame(bool is_loaded, TimePoint now) {
    estimator_.record_delay(now - due_time_.value_or(now), now);
    due_time_ = now + get_heartbeat_interval(is_loaded);
    return (is_loaded ? kMinLoadedLeaderTimeout : kMinIdleLeaderTimeout) + get_margin(now);
  }
  void handle_disconnect() { due_time_.reset(); }

  // Returns the delay that a frame may have, given those of the earlier ones.
  [[nodiscard]] Duration get_margin(TimePoint now) const { return estimator_.get_timeout(now); }

 private:
  TimeoutEstimator estimator_{Duration(), kMaxLeaderTimeout - kMinIdleLeaderTimeout};
  // Of the next frame of any leader, unless the last one's connection has closed.
  std::optional<TimePoint> due_time_;
};

}  // namespace tallytree::raft
