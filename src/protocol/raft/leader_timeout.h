#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/node_id.h"
#include "base/timeout_estimator.h"
#include "protocol/wire/timing.h"

namespace tallytree::raft {

[[nodiscard]] inline Duration get_heartbeat_interval(bool is_loaded) {
  return is_loaded ? kLoadedHeartbeatInterval : kHeartbeatInterval;
}

// A follower's timeout on its leader. A leader's silence is measured up to its next frame, also one
// of a later term. A wrong suspicion thus lengthens the next timeout, and a real failure does not.
// Each `sender` is a replica index, possibly this replica's own.
class LeaderTimeout {
 public:
  // Called for every frame, before record_append.
  void record_frame(std::uint8_t sender, TimePoint now) {
    if (const auto due_time = std::exchange(due_times_.at(sender), std::nullopt)) {
      estimator_.record_delay(now - *due_time, now);
    }
  }
  // Returns the timeout on the next frame.
  Duration record_append(std::uint8_t sender, bool is_loaded, TimePoint now) {
    due_times_.at(sender) = now + get_heartbeat_interval(is_loaded);
    return (is_loaded ? kMinLoadedLeaderTimeout : kMinIdleLeaderTimeout) + get_margin(now);
  }
  // Returns the timeout on a candidate. Whatever has silenced the last leader may delay it too.
  [[nodiscard]] Duration get_candidate_timeout(TimePoint now) const {
    TimeoutEstimator estimator = estimator_;
    for (const std::optional<TimePoint>& due_time : due_times_) {
      estimator.record_delay(now - due_time.value_or(now), now);
    }
    return kMinIdleLeaderTimeout + estimator.get_timeout(now);
  }
  void handle_disconnect(std::uint8_t sender) { due_times_.at(sender).reset(); }

  // Returns the delay that a frame may have, given those of the earlier ones.
  [[nodiscard]] Duration get_margin(TimePoint now) const { return estimator_.get_timeout(now); }

 private:
  TimeoutEstimator estimator_{Duration(), kMaxLeaderTimeout - kMinIdleLeaderTimeout};
  // Of the next frame of each sender whose last frame had an Append.
  std::array<std::optional<TimePoint>, kMaxReplicaCount> due_times_{};
};

}  // namespace tallytree::raft
