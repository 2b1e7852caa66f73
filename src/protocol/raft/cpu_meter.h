#pragma once

#include <algorithm>
#include <cstdint>

#include "base/cpu_sampler.h"
#include "protocol/wire/protocol_node.h"
#include "protocol/wire/timing.h"

namespace tallytree::raft {

// How the replica's thread spent its latest sample interval.
class CpuMeter {
 public:
  // Spans several pieces of a throttled snapshot, each of which is a burst of work.
  static constexpr Duration kSampleInterval = kCpuAveragingTime;

  // `environment` must outlive this object.
  explicit CpuMeter(Environment& environment)
      : sampler_([&environment] { return environment.read_cpu_usage(); }, kSampleInterval) {}

  void update_sample(TimePoint now) {
    if (const auto sample = sampler_.take_sample(now)) {
      const auto compute_percent = [&sample](Duration time) {
        return static_cast<std::uint8_t>(100 * std::clamp(time, Duration(), sample->elapsed) /
                                         sample->elapsed);
      };
      wait_percent_ = compute_percent(sample->waiting_time);
      busy_percent_ = compute_percent(sample->running_time + sample->waiting_time);
    }
  }

  // The time in which the thread waited for a core.
  [[nodiscard]] std::uint8_t get_wait_percent() const { return wait_percent_; }
  // The time in which it ran or waited.
  [[nodiscard]] std::uint8_t get_busy_percent() const { return busy_percent_; }

 private:
  CpuSampler sampler_;
  std::uint8_t wait_percent_ = 0;
  std::uint8_t busy_percent_ = 0;
};

}  // namespace tallytree::raft
