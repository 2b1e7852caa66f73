#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

#include "simulation/scheduler.h"

namespace tallytree::simulation {

// The cores of a host that all nodes share. As under a fair scheduler, each runnable node gets an
// equal part of them, whatever its role.
class CorePool {
 public:
  // With a `core_count` of 0, every node has its own core.
  explicit CorePool(int core_count) : core_count_(core_count) {}

  // Adds processes that always want a core.
  void set_busy_process_count(int count) { busy_process_count_ = count; }

  // Returns how long a node waits for a core while it does `cost` of work. That work outlasts the
  // bursts of other nodes, so it competes with their recent average number.
  [[nodiscard]] Duration add_work(Duration cost, TrueTime now) {
    if (core_count_ == 0) {
      return {};
    }
    runnable_count_ *= std::exp(-(now - std::exchange(update_time_, now)) / kAveragingTime);
    const double slowdown =
        std::clamp((runnable_count_ + busy_process_count_) / core_count_, 1.0, kMaxSlowdown);
    runnable_count_ += cost * slowdown / kAveragingTime;
    return std::chrono::duration_cast<Duration>(cost * (slowdown - 1));
  }

 private:
  static constexpr std::chrono::duration<double> kAveragingTime = 50ms;
  // About the number of nodes per core.
  static constexpr double kMaxSlowdown = 20;

  int core_count_;
  int busy_process_count_ = 0;
  double runnable_count_ = 0;
  TrueTime update_time_{};
};

}  // namespace tallytree::simulation
