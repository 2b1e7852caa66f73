#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>

#include "base/time.h"

namespace tallytree {

// Totals of a node's thread since it started.
struct CpuUsage {
  Duration running_time{};
  // The time during which it was runnable and waited for a core.
  Duration waiting_time{};
  // The number of such waits, including those of length 0.
  std::uint64_t wait_count = 0;
};

// The increase of each total during `elapsed`.
struct CpuSample : CpuUsage {
  Duration elapsed{};
  // No earlier sample has counted a wait, so this one covers the start of the thread.
  bool includes_start = false;
};

// Divides a thread's CPU usage into samples of at least `min_interval`. Not thread-safe.
class CpuSampler {
 public:
  using UsageReader = std::function<CpuUsage()>;

  CpuSampler(UsageReader read_usage, Duration min_interval)
      : read_usage_(std::move(read_usage)), min_interval_(min_interval) {}

  // Returns nothing until `min_interval` has passed since the previous sample.
  [[nodiscard]] std::optional<CpuSample> take_sample(TimePoint now) {
    if (now - sample_time_ < min_interval_) {
      return std::nullopt;
    }
    const CpuUsage previous = std::exchange(totals_, read_usage_());
    return CpuSample{
        {totals_.running_time - previous.running_time, totals_.waiting_time - previous.waiting_time,
         totals_.wait_count - previous.wait_count},
        now - std::exchange(sample_time_, now),
        previous.wait_count == 0};
  }

 private:
  UsageReader read_usage_;
  Duration min_interval_;
  TimePoint sample_time_;
  CpuUsage totals_;
};

}  // namespace tallytree
