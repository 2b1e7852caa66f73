#include "server/node/wakeup_pacer.h"

#include <algorithm>
#include <cmath>

#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

// The values of leader_wait_percent at which the contention is 0 and 1.
constexpr double kMinLeaderWaitPercent = 20;
constexpr double kMaxLeaderWaitPercent = 40;
// The time in which a contention of 1 decreases to 0. Pacing removes the leader's wait, so after a
// shorter time the backlog would form again.
constexpr Duration kContentionDecayTime = 4s;
// The interval in multiples of a wakeup's wait for a core, at a contention of 0 and of 1.
constexpr double kMinWaitFactor = 10;
constexpr double kMaxWaitFactor = 100;
// The longest interval in multiples of the granted one, which grows with the number of siblings.
constexpr double kMaxGrantedIntervalCount = 4;

}  // namespace

Duration WakeupPacer::update_interval(const ParentLoad& load, TimePoint now) {
  if (load.granted_interval == 0s) {
    return {};
  }
  if (now - sample_time_ >= kCpuSampleInterval) {
    update_averages(now);
  }
  const double leader_wait_percent = has_separate_cores_ ? 0 : load.leader_wait_percent;
  leader_contention_ = std::clamp((leader_wait_percent - kMinLeaderWaitPercent) /
                                      (kMaxLeaderWaitPercent - kMinLeaderWaitPercent),
                                  leader_contention_, 1.0);
  const auto interval = std::chrono::duration_cast<Duration>(
      std::min(mean_cpu_wait_ * std::lerp(kMinWaitFactor, kMaxWaitFactor, leader_contention_),
               load.granted_interval * kMaxGrantedIntervalCount));
  // More wakeups than batches would save too little.
  return interval < load.granted_interval ? Duration() : interval;
}

void WakeupPacer::update_averages(TimePoint now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(sample_time_, now);
  leader_contention_ = std::max(leader_contention_ - elapsed / kContentionDecayTime, 0.0);
  const CpuUsage previous = std::exchange(sampled_usage_, read_cpu_usage_());
  // The first sample would cover the start of the process.
  if (previous.wait_count > 0 && sampled_usage_.wait_count > previous.wait_count) {
    const Duration wait =
        (sampled_usage_.waiting_time - previous.waiting_time) /
        static_cast<Duration::rep>(sampled_usage_.wait_count - previous.wait_count);
    mean_cpu_wait_ += std::chrono::duration_cast<Duration>(
        (wait - mean_cpu_wait_) * std::min(elapsed / kCpuAveragingTime, 1.0));
  }
}

}  // namespace tallytree
