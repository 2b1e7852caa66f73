#pragma once

#include <algorithm>

#include "protocol/wire/protocol_node.h"
#include "simulation/core_pool.h"

namespace tallytree::simulation {

// The CPU time of an event loop, which alternates between a batch of inputs and a flush. Inputs at
// one instant form a batch. While the loop is busy with either step, the other is delayed.
class CpuModel {
 public:
  explicit CpuModel(CorePool& cores) : cores_(&cores) {}

  // Both return the earliest time, from `now` on, at which the step can start. If both steps wait
  // for the same busy period, the one that did not cause it is first.
  [[nodiscard]] TrueTime get_input_time(TrueTime now) const {
    return now == batch_time_ ? now : get_start_time(now, is_in_batch_);
  }
  [[nodiscard]] TrueTime get_flush_time(TrueTime now) const {
    return get_start_time(now, !is_in_batch_);
  }

  void begin_input(TrueTime now) {
    batch_time_ = now;
    is_in_batch_ = true;
  }
  void begin_flush() {
    batch_time_ = TrueTime::min();
    is_in_batch_ = false;
    ++wait_count_;
  }
  void add_cost(TrueTime now, Duration cost) {
    if (cost > 0ns) {
      const TrueTime start_time = std::max(idle_time_, now);
      const Duration wait = cores_->add_work(cost, now);
      idle_time_ = start_time + cost + wait;
      total_wait_ += wait;
      total_cost_ += cost;
    }
  }
  // Neither step starts before `time`.
  void sleep_until(TrueTime time) { wakeup_time_ = time; }
  [[nodiscard]] bool is_sleeping(TrueTime now) const { return now < wakeup_time_; }
  void add_run_queue_wait(Duration wait) { total_wait_ += wait; }
  [[nodiscard]] CpuUsage get_usage(TrueTime now) const {
    return {total_cost_ - (idle_time_ > now ? idle_time_ - now : 0ns), total_wait_, wait_count_};
  }

  // Work that is unfinished at a pause continues after it.
  void pause_work(TrueTime now) { paused_cost_ = idle_time_ > now ? idle_time_ - now : 0ns; }
  void resume_work(TrueTime now) {
    idle_time_ = TrueTime::min();
    total_cost_ -= paused_cost_;
    add_cost(now, paused_cost_);
  }

 private:
  [[nodiscard]] TrueTime get_start_time(TrueTime now, bool is_second) const {
    return std::max(now, std::max(idle_time_, wakeup_time_) + (is_second ? 1ns : 0ns));
  }

  CorePool* cores_;
  TrueTime idle_time_ = TrueTime::min();
  TrueTime wakeup_time_ = TrueTime::min();
  TrueTime batch_time_ = TrueTime::min();
  bool is_in_batch_ = false;
  Duration paused_cost_{};
  Duration total_cost_{};
  Duration total_wait_{};
  std::uint64_t wait_count_ = 0;
};

}  // namespace tallytree::simulation
