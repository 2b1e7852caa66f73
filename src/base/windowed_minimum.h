#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace tallytree {

// The minimum of the samples in the last two periods that had one, or 0 before the first sample.
class WindowedMinimum {
 public:
  explicit WindowedMinimum(Duration period) : period_(period) {}

  void record_sample(Duration sample, TimePoint now) {
    if (now >= period_end_) {
      const bool is_first = std::exchange(period_end_, now + period_) == TimePoint::min();
      previous_ = is_first ? sample : current_;
      current_ = sample;
    }
    current_ = std::min(current_, sample);
  }
  [[nodiscard]] Duration get_minimum() const { return std::min(previous_, current_); }

 private:
  Duration period_;
  Duration previous_{};
  Duration current_{};
  TimePoint period_end_ = TimePoint::min();
};

}  // namespace tallytree
