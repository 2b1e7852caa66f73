#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/time.h"

namespace tallytree::metrics {

// Counts values in buckets whose upper bounds are the powers of two. Recording takes two
// additions and no atomic operation, so it is usable per claim. Not thread-safe.
class Histogram {
 public:
  static constexpr std::size_t kBucketCount = 32;

  void record_value(std::uint64_t value, std::uint64_t count = 1) {
    const std::size_t index = value == 0 ? 0 : std::bit_width(value - 1);
    bucket_counts_[std::min(index, kBucketCount - 1)] += count;
    sum_ += value * count;
  }
  // Records `duration` in microseconds; a negative one counts as 0.
  void record_duration(Duration duration, std::uint64_t count = 1) {
    record_value(std::max<std::int64_t>(0, duration / 1us), count);
  }

  // Element i counts the values above 2^(i-1) and up to 2^i. The last has no upper bound.
  [[nodiscard]] const std::array<std::uint64_t, kBucketCount>& get_bucket_counts() const {
    return bucket_counts_;
  }
  [[nodiscard]] std::uint64_t get_sum() const { return sum_; }

 private:
  std::array<std::uint64_t, kBucketCount> bucket_counts_{};
  std::uint64_t sum_ = 0;
};

}  // namespace tallytree::metrics
