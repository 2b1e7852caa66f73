#include "protocol/tree/wakeup_pacer.h"

#include <algorithm>
#include <cmath>

#include "protocol/tree/quota.h"
#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

// A leader that waits for a core for no more of its time than this keeps up with its claims.
constexpr int kNormalLeaderWaitPercent = 30;
// The times in which the contention rises from 0 to 1 if a leader does nothing but wait, and falls
// back. Pacing removes the leader's wait, so after a fast fall the backlog would form again.
constexpr Duration kContentionRiseTime = 40ms;
constexpr Duration kContentionDecayTime = 6s;
// The longest interval in multiples of the granted one, which grows with the number of siblings. A
// combiner's is lower, because its children wait for its echoes.
constexpr double kMaxGatewayIntervalCount = 6;
constexpr double kMaxCombinerIntervalCount = 3;
// In multiples of a wakeup's wait for a core: the longest interval that a leader causes, and the
// interval without such a leader.
constexpr double kMaxWaitFactor = 200;
constexpr double kMinWaitFactor = 5;

}  // namespace

WakeupPacer::WakeupPacer(std::function<CpuUsage()> read_cpu_usage, Role role,
                         bool has_separate_cores)
    : read_cpu_usage_(std::move(read_cpu_usage)),
      max_interval_count_(role == Role::kGateway ? kMaxGatewayIntervalCount
                                                 : kMaxCombinerIntervalCount),
      has_separate_cores_(has_separate_cores) {}

Duration WakeupPacer::update_interval(const ParentLoad& load, TimePoint now) {
  if (load.granted_interval == 0s) {
    return {};
  }
  const Seconds elapsed = std::min(now - std::exchange(update_time_, now), kCpuSampleInterval);
  if (!has_separate_cores_ && load.leader_wait_percent > kNormalLeaderWaitPercent) {
    const double excess =
        (load.leader_wait_percent - kNormalLeaderWaitPercent) / (100.0 - kNormalLeaderWaitPercent);
    leader_contention_ =
        std::min(leader_contention_ + excess * (elapsed / kContentionRiseTime), 1.0);
  }
  if (now - sample_time_ >= kCpuSampleInterval) {
    update_averages(now);
  }
  const Seconds max_interval = load.granted_interval * max_interval_count_;
  const Seconds leader_interval = std::min<Seconds>(
      load.granted_interval * std::lerp(1.0, max_interval_count_, leader_contention_),
      mean_cpu_wait_ * kMaxWaitFactor);
  const Seconds own_interval = mean_cpu_wait_ * kMinWaitFactor;
  const auto interval =
      std::chrono::round<Duration>(std::min(std::max(leader_interval, own_interval), max_interval));
  // More wakeups than batches would save too little.
  return interval <= load.granted_interval ? Duration() : interval;
}

void WakeupPacer::update_averages(TimePoint now) {
  const Seconds elapsed = now - std::exchange(sample_time_, now);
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
