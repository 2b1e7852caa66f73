#include "protocol/shard/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tallytree {
namespace {

// An idle leader has measured nothing, so the estimate includes this much work at this rate.
constexpr double kPriorBusyFraction = 0.05;
constexpr double kPriorRate = 1e6;

}  // namespace

void RateController::update_quota(const Inputs& inputs, TimePoint now) {
  if (const auto sample = sampler_.take_sample(now)) {
    update_averages(*sample, inputs.waiting_count);
  }
  log_.record_commits(inputs.applied_index, inputs.demand > quota_.window, now);
  const double rate = std::min(get_cpu_rate(), log_.get_rate_limit());
  const Duration latency = log_.get_window_latency() + inputs.root_latency;
  root_latency_ = inputs.root_latency;
  quota_ = compute_quota(rate, latency);
  // A committed key waits for its block in no queue, so kMaxQueueDelay must not cut that time off.
  const Duration block_time = std::clamp<Duration>(kTargetDelay + latency - kMaxQueueDelay, 0ns,
                                                   std::min(inputs.root_latency, kMaxQueueDelay));
  const auto block_count =
      static_cast<std::uint32_t>(quota_.window * Seconds(block_time) / (quota_.window_ms * 1ms));
  quota_.window += block_count;
  quota_.max_pending_count += block_count;
  if (log_.get_rate_limit() < get_cpu_rate()) {
    // One sync of a saturated log can hold a whole window, and a claim waits for it after the
    // queue.
    const std::uint32_t sync_count = compute_quota(log_.get_rate_limit(), 0ns).window;
    quota_.max_pending_count = std::max(quota_.window, quota_.max_pending_count - sync_count);
  }
}

void RateController::observe_log(std::uint64_t applied_claim_count, TimePoint now) {
  const std::uint64_t count =
      applied_claim_count - std::exchange(applied_claim_count_, applied_claim_count);
  // The first count is that of the replay, which wrote nothing.
  if (const auto previous_time = std::exchange(observation_time_, now)) {
    applied_rate_ = applied_rate_ * std::exp(-Seconds(now - *previous_time) / kMaxQueueDelay) +
                    static_cast<double>(count) / Seconds(kMaxQueueDelay).count();
  }
}

void RateController::start_term() {
  log_ = LogMeter(applied_rate_);
  // A lower first quota would make the gateways refuse the backlog that they hold.
  if (constexpr double kLoad = kPlannedLoadPercent / 100.0;
      kLoad * get_cpu_rate() < applied_rate_) {
    claim_rate_ = applied_rate_;
    busy_fraction_ = kLoad;
  }
}

LaneQuota RateController::get_offered_quota() const {
  LaneQuota quota = quota_;
  // Until the bandwidth is confirmed, quota_ is that of the CPU or the prior. The excess then waits
  // in the gateways, which know its sales and clients, and not here.
  if (log_.is_late()) {
    quota.window =
        static_cast<std::uint32_t>(std::min<std::uint64_t>(quota.window, 2 * log_.get_window()));
  }
  return quota;
}

Duration RateController::get_min_remaining_time(TimePoint now) const {
  // A claim's key and its block each wait for the log's queue. The rest is for jitter and the
  // answer's way down. The window's duration, with its latencies twice, covers a full queue.
  return std::min<Duration>(2 * log_.estimate_latency(now) + root_latency_ + kMaxEchoDelay,
                            2 * quota_.window_ms * 1ms - kTargetDelay);
}

double RateController::get_cpu_rate() const {
  // The prior fades as the leader gets busy, and has no weight from half of the time on.
  const double idleness = std::max(1 - 2 * busy_fraction_, 0.0);
  const double prior_fraction = kPriorBusyFraction * idleness * idleness;
  return (claim_rate_ + prior_fraction * kPriorRate) / (busy_fraction_ + prior_fraction);
}

void RateController::update_averages(const CpuSample& sample, std::size_t waiting_count) {
  const Seconds elapsed = sample.elapsed;
  const Seconds waiting_time = sample.waiting_time;
  const Seconds busy_time = sample.running_time + waiting_time;
  wait_percent_ = static_cast<std::uint8_t>(100 * std::clamp(waiting_time / elapsed, 0.0, 1.0));
  const auto claim_count = static_cast<double>(std::exchange(claim_count_, 0));
  // By Little's law, claims then wait for longer than a window lasts. If the leader is idle because
  // of the log or the root, the prior would replace the rate that it has measured. A busy leader's
  // sample counts: a starved one starts claims in bursts, which alone would overstate its rate.
  const bool is_mostly_idle = 2 * busy_time < elapsed;
  const bool is_stalled = is_mostly_idle && static_cast<double>(waiting_count) * elapsed >
                                                claim_count * (quota_.window_ms * 1ms);
  // A leader wakes for every heartbeat, so one that was idle for longer was suspended.
  if (is_stalled || elapsed - busy_time > kTargetDelay) {
    return;
  }
  const double weight = 1 - std::exp(-elapsed / kCpuAveragingTime);
  claim_rate_ += weight * (claim_count / elapsed.count() - claim_rate_);
  busy_fraction_ += weight * (std::clamp(busy_time / elapsed, 0.0, 1.0) - busy_fraction_);
}

}  // namespace tallytree
