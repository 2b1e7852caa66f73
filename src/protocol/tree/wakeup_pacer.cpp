#include "protocol/tree/wakeup_pacer.h"

#include <algorithm>
#include <cmath>

#include "protocol/tree/quota.h"
#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

// A leader that waits for a core for no more of its time than this keeps up with its claims.
constexpr int kNormalLeaderWaitPercent = 20;
// The times in which the contention rises from 0 to 1 if a leader does nothing but wait, and falls
// back. Pacing removes the leader's wait, so after a fast fall the backlog would form again.
constexpr Duration kContentionRiseTime = kCpuSampleInterval;
constexpr Duration kContentionDecayTime = 4s;
// The longest interval in multiples of the granted one, which grows with the number of siblings.
constexpr double kMaxGrantedIntervalCount = 4;
// In multiples of a wakeup's wait for a core: the longest interval that a leader causes, and the
// interval without such a leader, on cores that shards may share and on separate ones.
constexpr double kMaxWaitFactor = 200;
constexpr double kSharedWaitFactor = 30;
constexpr double kSeparateWaitFactor = 5;

}  // namespace

Duration WakeupPacer::update_interval(const ParentLoad& load, TimePoint now) {
  if (load.granted_interval == 0s) {
    return {};
  }
  const Seconds elapsed = std::min(now - std::exchange(update_time_, now), kContentionRiseTime);
  if (!has_separate_cores_ && load.leader_wait_percent > kNormalLeaderWaitPercent) {
    const double excess =
        (load.leader_wait_percent - kNormalLeaderWaitPercent) / (100.0 - kNormalLeaderWaitPercent);
    leader_contention_ =
        std::min(leader_contention_ + excess * (elapsed / kContentionRiseTime), 1.0);
  }
  if (now - sample_time_ >= kCpuSampleInterval) {
    update_averages(now);
  }
  const Seconds max_interval = load.granted_interval * kMaxGrantedIntervalCount;
  const Seconds leader_interval = std::min<Seconds>(
      load.granted_interval * std::lerp(1.0, kMaxGrantedIntervalCount, leader_contention_),
      mean_cpu_wait_ * kMaxWaitFactor);
  const Seconds own_interval =
      mean_cpu_wait_ * (has_separate_cores_ ? kSeparateWaitFactor : kSharedWaitFactor);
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
