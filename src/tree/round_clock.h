#pragma once

#include <algorithm>

#include "base/pacer.h"

namespace tallytree {

// Makes a busy node send its claims in rounds: one frame to each parent, and the next only when
// those are answered. Every link then carries one frame per round in each direction, which stays
// within the message budget without waiting for a pacer, and a gateway wakes once per round. A
// slower machine gets longer rounds and so does less work. See journal/rounds.md.
class RoundClock {
 public:
  // A round ends after this time even without its answers. A node is busy while it starts rounds
  // more often than this.
  static constexpr Duration kMaxRoundDuration = 12ms;

  [[nodiscard]] bool is_busy() const { return is_busy_; }

  // Returns the earliest time of the next round. `gather_time` is when the node stops waiting for
  // the requests of its own children.
  [[nodiscard]] TimePoint get_start_time(bool awaits_answers, TimePoint gather_time) const {
    if (!is_busy_) {
      return TimePoint::min();
    }
    const TimePoint time = std::min(gather_time, timeout_ + kMaxRoundDuration);
    return awaits_answers ? std::max(time, timeout_) : time;
  }

  void start_round(TimePoint now) {
    const TimePoint burst_start = now - (Pacer::kBurstCount - 1) * kMaxRoundDuration;
    timeout_ = std::clamp(timeout_, burst_start, now) + kMaxRoundDuration;
    is_busy_ = timeout_ > now;
  }

 private:
  TimePoint timeout_ = TimePoint::min();
  bool is_busy_ = false;
};

}  // namespace tallytree
