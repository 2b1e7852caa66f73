#pragma once

#include <cstddef>

#include "base/node_id.h"
#include "base/pacer.h"
#include "protocol/wire/frames.h"

namespace tallytree {

// Decides when a node sends its next batch: the requests for all shards, in one frame per parent.
//
// An idle node sends at once. A busy combiner sends once per interval, and tells its children
// when. A child that could send more often then sends just before each of those batches, so that a
// request waits for one batch instead of two. Any other busy gateway prefers the moment at which
// answers wake it anyway, so that one wakeup serves both directions. See journal/batching.md and
// journal/aligned-batches.md.
class BatchClock {
 public:
  explicit BatchClock(Role role) : is_periodic_(role == Role::kCombiner) {}

  // Returns the earliest time of the next batch. `awaits_answers` means that a frame from a parent
  // is going to wake the node.
  [[nodiscard]] TimePoint get_send_time(bool awaits_answers) const;
  [[nodiscard]] Duration get_interval() const { return interval_; }
  // Returns what a combiner tells its children.
  [[nodiscard]] BatchSchedule get_schedule(TimePoint now) const;

  // `interval` applies until the next batch.
  void record_batch(std::size_t request_count, Duration interval, TimePoint now);
  void record_answers(TimePoint now) {
    is_released_ = is_released_ || now - batch_time_ >= interval_ / 2;
  }
  void record_parent_schedule(BatchSchedule schedule, Duration round_trip, TimePoint now);

 private:
  [[nodiscard]] bool is_aligned() const;

  bool is_periodic_;
  Pacer pacer_;
  Duration interval_{};
  TimePoint batch_time_;
  bool is_busy_ = false;
  // Answers have arrived late enough in the interval to start the next batch.
  bool is_released_ = false;
  // A batch that leaves a multiple of parent_interval_ from aligned_time_ is just in time for one
  // of the parent's.
  Duration parent_interval_{};
  TimePoint aligned_time_;
};

}  // namespace tallytree
