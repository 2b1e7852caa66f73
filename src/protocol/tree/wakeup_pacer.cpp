#include "protocol/tree/wakeup_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/tree/quota.h"
#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

struct RoleTuning {
  // The share of its time for which a leader may wait for a core without raising the contention.
  int normal_wait_percent;
  // The time in which the contention rises from 0 to 1 if a leader does nothing but wait.
  Duration rise_time;
  // The longest interval in multiples of the granted one, which grows with the number of siblings.
  double max_interval_count;
};
// Combiners react first, because their interval is short. It stays so, since their children wait
// for their echoes.
constexpr RoleTuning kCombinerTuning{10, 15ms, 2};
constexpr RoleTuning kGatewayTuning{30, 120ms, 6};
// The time in which the contention falls from 1 to 0. Pacing removes the leader's wait, so after a
// fast fall the backlog would form again.
constexpr Duration kContentionDecayTime = 6s;
// In multiples of a wakeup's wait for a core: the longest interval that a leader causes, and the
// interval without such a leader.
constexpr double kMaxWaitFactor = 200;
constexpr double kMinWaitFactor = 5;

}  // namespace

WakeupPacer::WakeupPacer(CpuSampler::UsageReader read_cpu_usage, Role role, bool has_separate_cores)
    : sampler_(std::move(read_cpu_usage), kCpuSampleInterval),
      role_(role),
      has_separate_cores_(has_separate_cores) {}

Duration WakeupPacer::update_interval(const ParentLoad& load, TimePoint now) {
  if (load.granted_interval == 0s) {
    return {};
  }
  const RoleTuning& tuning = role_ == Role::kGateway ? kGatewayTuning : kCombinerTuning;
  const Seconds elapsed = std::min(now - std::exchange(update_time_, now), kCpuSampleInterval);
  if (!has_separate_cores_ && load.leader_wait_percent > tuning.normal_wait_percent) {
    const double excess = (load.leader_wait_percent - tuning.normal_wait_percent) /
                          (100.0 - tuning.normal_wait_percent);
    leader_contention_ = std::min(leader_contention_ + excess * (elapsed / tuning.rise_time), 1.0);
  }
  if (const auto sample = sampler_.take_sample(now)) {
    update_averages(*sample);
  }
  const Seconds max_interval = load.granted_interval * tuning.max_interval_count;
  const Seconds leader_interval = std::min<Seconds>(
      load.granted_interval * std::lerp(1.0, tuning.max_interval_count, leader_contention_),
      mean_cpu_wait_ * kMaxWaitFactor);
  const Seconds own_interval = mean_cpu_wait_ * kMinWaitFactor;
  const auto interval =
      std::chrono::round<Duration>(std::min(std::max(leader_interval, own_interval), max_interval));
  // More wakeups than batches would save too little.
  return interval <= load.granted_interval ? Duration() : interval;
}

void WakeupPacer::update_averages(const CpuSample& sample) {
  const Seconds elapsed = sample.elapsed;
  leader_contention_ = std::max(leader_contention_ - elapsed / kContentionDecayTime, 0.0);
  if (!sample.includes_start && sample.wait_count > 0) {
    const Duration wait = sample.waiting_time / static_cast<Duration::rep>(sample.wait_count);
    mean_cpu_wait_ += std::chrono::duration_cast<Duration>(
        (wait - mean_cpu_wait_) * std::min(elapsed / kCpuAveragingTime, 1.0));
  }
}

}  // namespace tallytree
