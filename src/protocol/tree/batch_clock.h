#pragma once

#include <algorithm>
#include <cstddef>

#include "base/pacer.h"

namespace tallytree {

// Decides when a node sends its next batch: the requests for all shards, in one frame per parent.
//
// An idle node sends at once. A busy node sends about once per interval, and prefers the moment at
// which answers wake it anyway, so that one wakeup serves both directions. See journal/batching.md.
class BatchClock {
 public:
  // Returns the earliest time of the next batch. `awaits_answers` means that a frame from a parent
  // is going to wake the node.
  [[nodiscard]] TimePoint get_send_time(bool awaits_answers) const {
    const bool waits_for_answers = is_busy_ && awaits_answers && !is_released_;
    return std::max(pacer_.get_send_time(),
                    waits_for_answers ? batch_time_ + interval_ * 3 / 2 : TimePoint::min());
  }
  [[nodiscard]] Duration get_interval() const { return interval_; }

  // `interval` applies until the next batch.
  void record_batch(std::size_t request_count, Duration interval, TimePoint now) {
    interval_ = interval;
    // A heartbeat carries requests ahead of the pacer, and charging it would delay later batches.
    if (pacer_.can_send(now)) {
      pacer_.record_send(now, interval);
    }
    is_busy_ = request_count > 1 || now - batch_time_ < 2 * interval;
    batch_time_ = now;
    is_released_ = false;
  }
  void record_answers(TimePoint now) {
    is_released_ = is_released_ || now - batch_time_ >= interval_ / 2;
  }

 private:
  Pacer pacer_;
  Duration interval_{};
  TimePoint batch_time_;
  bool is_busy_ = false;
  // Answers have arrived late enough in the interval to start the next batch.
  bool is_released_ = false;
};

}  // namespace tallytree
