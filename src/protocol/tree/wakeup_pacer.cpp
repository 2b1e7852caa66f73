#include "protocol/tree/wakeup_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/tree/quota.h"
#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

// Intervals are in multiples of the granted one, which grows with the number of siblings.
struct RoleTuning {
  // The time in which the contention rises from 0 to 1 if a leader does nothing but wait.
  Duration rise_time;
  // The intervals at a contention of 0 and of 1.
  double min_interval_count;
  double max_interval_count;
  // A longer interval applies to wakeups instead of batches.
  double max_batch_interval_count;
  // The interval without a contended leader, in multiples of a wakeup's wait for a core.
  double wait_factor;
};
// A combiner is woken by the leaders and by each child, so fewer batches save it little. Its
// interval stays short, since its children wait for its echoes.
constexpr RoleTuning kCombinerTuning{40ms, 1.0 / 3, 2, 0.4, 2};
// A gateway wakes about once per batch, until the interval exceeds a batch's round trip.
constexpr RoleTuning kGatewayTuning{120ms, 1, 6, 2.2, 5};
// A leader that waits for a core for more than the first share of its time causes kMinContention
// at once. Its wait beyond the second share raises the contention further.
constexpr int kContendedWaitPercent = 10;
constexpr int kTargetWaitPercent = 30;
constexpr double kMinContention = 0.1;
// The time in which the contention falls from 1 to 0. Pacing removes the leader's wait, so after a
// fast fall the backlog would form again.
constexpr Duration kContentionDecayTime = 6s;
// The longest interval that a leader causes, in multiples of a wakeup's wait for a core.
constexpr double kMaxWaitFactor = 200;

}  // namespace

WakeupPacer::WakeupPacer(CpuSampler::UsageReader read_cpu_usage, Role role, bool has_separate_cores)
    : sampler_(std::move(read_cpu_usage), kCpuSampleInterval),
      role_(role),
      has_separate_cores_(has_separate_cores) {}

WakeupPacer::Intervals WakeupPacer::update_intervals(const ParentLoad& load, TimePoint now) {
  if (load.granted_interval == 0s) {
    return {};
  }
  const RoleTuning& tuning = role_ == Role::kGateway ? kGatewayTuning : kCombinerTuning;
  const Seconds elapsed = std::min(now - std::exchange(update_time_, now), kCpuSampleInterval);
  if (!has_separate_cores_ && load.leader_wait_percent > kContendedWaitPercent) {
    const double excess =
        std::max(load.leader_wait_percent - kTargetWaitPercent, 0) / (100.0 - kTargetWaitPercent);
    leader_contention_ =
        std::clamp(leader_contention_ + excess * (elapsed / tuning.rise_time), kMinContention, 1.0);
  }
  if (const auto sample = sampler_.take_sample(now)) {
    update_averages(*sample);
  }
  const Seconds leader_interval = std::min<Seconds>(
      load.granted_interval *
          std::lerp(tuning.min_interval_count, tuning.max_interval_count, leader_contention_),
      mean_cpu_wait_ * kMaxWaitFactor);
  const auto interval = std::chrono::round<Duration>(
      std::min<Seconds>(std::max<Seconds>(leader_interval, mean_cpu_wait_ * tuning.wait_factor),
                        load.granted_interval * tuning.max_interval_count));
  if (interval <= load.granted_interval * tuning.max_batch_interval_count) {
    return {.batch_interval = interval};
  }
  return {.wakeup_interval = interval};
}

void WakeupPacer::update_averages(const CpuSample& sample) {
  const Seconds elapsed = sample.elapsed;
  leader_contention_ = std::max(leader_contention_ - elapsed / kContentionDecayTime, 0.0);
  if (!sample.includes_start && sample.wait_count > 0) {
    const Duration wait = sample.waiting_time / static_cast<Duration::rep>(sample.wait_count);
    // A long sample was mostly idle, so a single slow wakeup can determine its mean.
    const Seconds weight =
        wait > mean_cpu_wait_ ? std::min<Seconds>(elapsed, kCpuSampleInterval) : elapsed;
    mean_cpu_wait_ += std::chrono::duration_cast<Duration>(
        (wait - mean_cpu_wait_) * std::min(weight / kCpuAveragingTime, 1.0));
  }
}

}  // namespace tallytree
