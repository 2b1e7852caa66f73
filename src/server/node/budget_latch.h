#pragma once

#include <cstdint>

#include "base/time.h"

namespace tallytree {

// Decides whether a replica is at its memory budget. Buffers and the log's tail fluctuate by some
// MiB, so a plain comparison would alternate with each sample.
class BudgetLatch {
 public:
  // A full replica stops being so below this share of its budget, or after this time below it.
  static constexpr std::uint64_t kReleasePercent = 90;
  static constexpr Duration kReleaseDelay = 10s;

  // Returns whether the replica is full.
  bool record_sample(std::uint64_t used_size, std::uint64_t budget_size, TimePoint now) {
    if (used_size >= budget_size) {
      release_time_ = now + kReleaseDelay;
    } else if (used_size < budget_size / 100 * kReleasePercent) {
      release_time_ = now;
    }
    return now < release_time_;
  }

 private:
  TimePoint release_time_;
};

}  // namespace tallytree
