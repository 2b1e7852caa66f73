#pragma once

#include <algorithm>

#include "base/time.h"

namespace tallytree {

// Derives the timeout on a peer from the delays of its earlier frames, so that a quiet link fails
// over fast and a noisy one does not flap. It follows peaks, because a mean and a variance hide the
// rare stall that causes a wrong suspicion. See journal/measured-timeouts.md.
class TimeoutEstimator {
 public:
  TimeoutEstimator(Duration min_timeout, Duration max_timeout)
      : min_timeout_(min_timeout), max_timeout_(max_timeout) {}

  [[nodiscard]] Duration get_timeout(TimePoint now) const {
    return std::max({min_timeout_, short_term_.get_value(now), long_term_.get_value(now)});
  }

  // `delay` is the time from when a frame was due until its arrival. One above twice max_timeout
  // was an outage, and says nothing about the load.
  void record_delay(Duration delay, TimePoint now) {
    if (delay < 2 * max_timeout_) {
      short_term_.raise_value(std::min(4 * delay, max_timeout_), now);
      long_term_.raise_value(std::min({2 * delay, kMaxLongTermTimeout, max_timeout_}), now);
    }
  }

 private:
  static constexpr Duration kMaxLongTermTimeout = 150ms;

  // A maximum that loses 1 ms in DecayDivisor ms.
  template <int DecayDivisor>
  class DecayingPeak {
   public:
    [[nodiscard]] Duration get_value(TimePoint now) const {
      return peak_ == Duration() ? peak_ : peak_ - (now - peak_time_) / DecayDivisor;
    }
    void raise_value(Duration value, TimePoint now) {
      if (value > get_value(now)) {
        peak_ = value;
        peak_time_ = now;
      }
    }

   private:
    Duration peak_{};
    TimePoint peak_time_;
  };

  Duration min_timeout_;
  Duration max_timeout_;
  // Stays ahead of an overload that builds up, and forgets it within seconds.
  DecayingPeak<4> short_term_;
  // Covers a stall that recurs within about a minute.
  DecayingPeak<500> long_term_;
};

}  // namespace tallytree
