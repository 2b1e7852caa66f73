#pragma once

#include <algorithm>

#include "base/time.h"

namespace tallytree {

// Extends the timeout on a peer whose recent frames were late. A failover resends all unanswered
// requests, so replacing a peer that is only slow makes an overload worse. A peer that fails
// without warning gets no extension. See journal/overload.md.
class TimeoutMargin {
 public:
  // Bounds what a failover during an overload adds to the 2 s of the alarm and of a request.
  static constexpr Duration kMaxMargin = 450ms;

  [[nodiscard]] Duration get_margin() const { return margin_; }

  // `delay` is how long the timeout had run when a frame restarted it.
  void record_delay(Duration delay, TimePoint now) {
    const Duration decayed_margin = margin_ - (now - record_time_) / kDecayDivisor;
    const Duration required_margin =
        delay < kMinOutage ? kDelayFactor * (delay - kMaxNormalDelay) : Duration();
    margin_ = std::clamp(std::max(decayed_margin, required_margin), Duration(), kMaxMargin);
    record_time_ = now;
  }

 private:
  // Above the heartbeat interval of Raft and the echo delay of the tree.
  static constexpr Duration kMaxNormalDelay = 60ms;
  // A longer delay was a pause or a partition, and says nothing about the load.
  static constexpr Duration kMinOutage = 900ms;
  static constexpr int kDelayFactor = 4;
  static constexpr int kDecayDivisor = 4;

  Duration margin_{};
  TimePoint record_time_;
};

}  // namespace tallytree
