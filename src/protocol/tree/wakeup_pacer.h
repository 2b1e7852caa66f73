#pragma once

#include "protocol/wire/protocol_node.h"

namespace tallytree {

// Decides how often a gateway or combiner wakes, as a network card moderates its interrupts. A
// short interval separates only its batches, so that answers still wake it at once. A long one
// separates all its wakeups. Not thread-safe.
//
// Where hundreds of nodes share cores, Linux often runs a woken process on the core of the one that
// woke it, so children take the core of the shard leader for which they wait. A node that wakes on
// its own timer stays on its own core, and handles more input per wakeup. That delays its input, so
// the interval grows only while a shard leader waits for a core, or with the node's own wait. A
// node with a core of its own is never delayed. See journal/wakeup-pacing.md.
class WakeupPacer {
 public:
  // Lower bounds, of which at most one is not 0.
  struct Intervals {
    Duration batch_interval{};
    Duration wakeup_interval{};
  };

  // With `has_separate_cores`, this node cannot be the cause of a leader's wait, and ignores it.
  WakeupPacer(CpuSampler::UsageReader read_cpu_usage, Role role, bool has_separate_cores);

  // Call after every flush.
  [[nodiscard]] Intervals update_intervals(const ParentLoad& load, TimePoint now);

 private:
  void update_averages(const CpuSample& sample);

  CpuSampler sampler_;
  Role role_;
  bool has_separate_cores_;
  TimePoint update_time_;
  // A moving average of the time that one wakeup waits for a core.
  Duration mean_cpu_wait_{};
  // From 0 to 1: how severely a shard leader has recently waited for a core.
  double leader_contention_ = 0;
};

}  // namespace tallytree
