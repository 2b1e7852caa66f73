#pragma once

#include <algorithm>
#include <vector>

#include "simulation/scheduler.h"

namespace tallytree::simulation {

// The cores of a host that all nodes share. As under a fair scheduler, each runnable node gets an
// equal part of them, whatever its role.
class CorePool {
 public:
  // With a `core_count` of 0, every node has its own core.
  explicit CorePool(int core_count) : core_count_(core_count) {}

  // Returns how long a node waits for a core while it does `cost` of work from `start_time` on.
  // `start_time` is after `now` if the node is still busy.
  [[nodiscard]] Duration add_work(Duration cost, TrueTime start_time, TrueTime now) {
    if (core_count_ == 0) {
      return {};
    }
    std::erase_if(idle_times_, [&](TrueTime time) { return time <= now || time == start_time; });
    const auto runnable_count = static_cast<int>(idle_times_.size()) + 1;
    const Duration wait = cost * std::max(runnable_count - core_count_, 0) / core_count_;
    idle_times_.push_back(start_time + cost + wait);
    return wait;
  }

 private:
  int core_count_;
  // When each runnable node finishes its work.
  std::vector<TrueTime> idle_times_;
};

}  // namespace tallytree::simulation
