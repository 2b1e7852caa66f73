#pragma once

#include <algorithm>

#include "base/time.h"

namespace tallytree {

// Limits a sender to one frame per interval on average (the generic cell rate algorithm). An idle
// sender may send kBurstCount frames without waiting, so low load sees no pacing delay.
class Pacer {
 public:
  static constexpr int kBurstCount = 4;

  // Returns the earliest time at which the next frame may be sent.
  [[nodiscard]] TimePoint get_send_time() const { return send_time_; }
  [[nodiscard]] bool can_send(TimePoint now) const { return now >= send_time_; }

  void record_send(TimePoint now, Duration interval) {
    send_time_ = std::max(send_time_, now - (kBurstCount - 1) * interval) + interval;
  }

 private:
  TimePoint send_time_ = TimePoint::min();
};

}  // namespace tallytree
