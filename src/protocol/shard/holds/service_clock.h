#pragma once

#include <algorithm>

#include "protocol/wire/timing.h"

namespace tallytree {

// Measures one shard leader's *service time*, in which customers can act on their holds and offers.
// A time counts only in retrospect, once there is evidence from before and after it that a ready
// gateway, a quorum and the root all reached this leader, and that its log committed entries. How
// late an outage is noticed is thus irrelevant.
//
// Service time is *degraded* while an overload delays confirmations, or some are refused.
class ServiceClock {
 public:
  // `gateway_time` is the latest time at which a gateway is known to have been ready.
  void record_gateway(TimePoint gateway_time, TimePoint now) {
    gateways_.record_evidence(gateway_time, now);
  }
  // Both a quorum and the root have answered a probe that started at `start_time`.
  void record_probe(TimePoint start_time, TimePoint now) {
    probes_.record_evidence(start_time, now);
  }
  // The log has just committed an entry.
  void record_commit(TimePoint now) { commits_.record_evidence(now, now); }
  // An entry that was proposed at `start_time` has committed unusually late. Unless clients have
  // degraded the service meanwhile, the disk or a link has stalled, and that time never counts.
  void record_slow_commit(TimePoint start_time, TimePoint now);
  // Marks the time up to `end_time` as degraded, unless it has been added already.
  void record_degradation(TimePoint end_time) {
    degraded_until_ = std::max(degraded_until_, end_time);
  }
  // Adds the time that the evidence recorded so far covers.
  void advance_time(TimePoint now);

  [[nodiscard]] Duration get_service_time() const { return service_time_; }
  // Returns the part of the service time that was degraded.
  [[nodiscard]] Duration get_degraded_time() const { return degraded_time_; }
  // Returns how much of the past may still be added when later evidence arrives.
  [[nodiscard]] Duration get_pending_time() const { return pending_time_; }

 private:
  // The last interval in which evidence of one kind had no gap above `max_gap`.
  struct Window {
    void record_evidence(TimePoint time, TimePoint now);
    [[nodiscard]] bool is_open(TimePoint now) const { return now <= arrival_time + max_gap; }

    Duration max_gap = kMaxServiceGap;
    TimePoint start = kNever;
    TimePoint end = TimePoint::min();
    // Of the evidence for `end`.
    TimePoint arrival_time = TimePoint::min();
  };

  Window gateways_;
  Window probes_;
  // CommitProber reports the shorter stalls of the log, which it can tell from a slow disk.
  Window commits_{.max_gap = kRequestTimeout};
  TimePoint degraded_until_ = TimePoint::min();
  // No earlier time is added any more.
  TimePoint counted_until_ = TimePoint::min();
  Duration service_time_{};
  Duration degraded_time_{};
  Duration pending_time_{};
};

}  // namespace tallytree
