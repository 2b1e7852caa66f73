#include "protocol/tree/lane_admission.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/bit_mask.h"

namespace tallytree {

LaneQuota LaneAdmission::extend_after_stall(LaneQuota quota) const {
  if (flush_time_ < drain_end_time_) {
    // The shard's rate varies most while it works off the backlog, and a longer queue would expire.
    quota.max_pending_count = std::max(quota.max_pending_count, stalled_pending_limit_) *
                              (kRequestTimeout - get_min_remaining_time(quota)) / kMaxQueueDelay;
  }
  return quota;
}

Duration LaneAdmission::get_min_remaining_time(LaneQuota quota) const {
  // The oldest requests of a backlog would expire just before their turn, and their retries would
  // wait behind all others.
  return is_draining() ? std::min<Duration>(quota.window_ms * 1500us, kMinRemainingTime)
                       : kMinRemainingTime;
}

LaneAdmission::Limits LaneAdmission::update_limits(const Inputs& inputs) {
  // Only a stated timeout exceeds the default. Without one, attempts stay short instead.
  if (is_stalled() && inputs.timeout > kDefaultClientTimeout) {
    stalled_pending_limit_ = inputs.quota.max_pending_count;
    drain_end_time_ =
        std::max(drain_end_time_,
                 flush_time_ + stall_duration_ * kPlannedLoadPercent / (100 - kPlannedLoadPercent));
  }
  const LaneQuota quota =
      is_short_timeout(inputs.timeout) ? inputs.quota : extend_after_stall(inputs.quota);
  min_limit_ = std::min(min_limit_, quota.max_pending_count);
  std::size_t limit = std::min<std::size_t>(quota.max_pending_count, inputs.max_reply_count);
  if (refusal_count_ >= quota.window) {
    // Under a large excess, arrivals fill each brief rise of the quota at once, and the next fall
    // refuses them again at several times the cost. The lowest recent limit therefore applies.
    limit = std::min<std::size_t>(
        limit, std::max(quota.window, std::min(min_limit_, previous_min_limit_)));
  }
  // A refusal's reply waits behind the queued claims of its connection. With so many arrivals the
  // window stays full without a queue, and replies then wait only for the window.
  const std::size_t queued_refusal_count =
      std::min<std::size_t>(refusal_count_ * kMaxQueueDelay / kTargetDelay, inputs.max_reply_count);
  limit = std::min(
      limit, std::max<std::size_t>(quota.window, inputs.max_reply_count - queued_refusal_count));
  const bool has_short_queue = get_queue_target(inputs.timeout) < kMaxQueueDelay;
  // The quiet sales together are below the capacity, so only the busy ones lengthen the queue.
  return {.busy = has_short_queue ? std::min(limit, get_timeout_limit(inputs)) : limit,
          .quiet = limit + limit / 2};
}

// A quota allows kMaxQueueDelay, and is only a guess until a shard's log has been saturated. For a
// shorter queue the limit therefore follows from the measured rate, by Little's law. That rate is
// the lane's capacity only during an overload, so the limit applies only then.
std::size_t LaneAdmission::get_timeout_limit(const Inputs& inputs) const {
  // A target below the latency without any queue would lower the rate without end.
  const Duration base_latency = std::min(base_latency_.get_minimum(), inputs.timeout * 2 / 3);
  const Duration target = std::max(get_queue_target(inputs.timeout), base_latency * 5 / 4);
  if (refusal_count_ == 0 && inputs.oldest_age <= (base_latency + target) / 2) {
    return SIZE_MAX;
  }
  // The constant makes the shares of the gateways converge.
  return kMinQuota.window + static_cast<std::size_t>(answer_rate_ * Seconds(target).count());
}

LaneAdmission::Decision LaneAdmission::admit_requests(std::uint64_t members,
                                                      std::span<const SaleId> sale_ids,
                                                      std::size_t pending_count, Limits limits) {
  shares_.update_fair_share();
  Decision decision;
  visit_bits(members, [&](unsigned index) {
    const bool is_quiet = shares_.record_requests(sale_ids[index], 1);
    if (pending_count < (is_quiet ? limits.quiet : limits.busy)) {
      shares_.record_admissions(pending_count++ < limits.busy ? 1 : 0);
      decision.admitted |= create_mask(index, 1);
      decision.quiet |= is_quiet ? create_mask(index, 1) : 0;
    }
  });
  refusal_count_ += std::popcount(members ^ decision.admitted);
  return decision;
}

void LaneAdmission::record_refusals(SaleId sale_id, std::uint32_t count) {
  shares_.record_requests(sale_id, count);
  refusal_count_ += count;
}

Duration LaneAdmission::schedule_retries(std::size_t count, std::size_t pending_count,
                                         LaneQuota quota, Duration max_delay, TimePoint now) {
  const auto get_service_time = [quota](std::size_t request_count) {
    return static_cast<Duration::rep>(request_count) * Duration(quota.window_ms * 1ms) /
           quota.window;
  };
  const std::size_t queued_count =
      pending_count - std::min<std::size_t>(pending_count, quota.window);
  // After a stall the queue has room for the retries of its expired requests.
  const Duration queue_delay =
      is_draining() ? Duration() : std::min(get_service_time(queued_count), kMaxQueueDelay);
  retry_time_ =
      std::min(std::max(retry_time_, now + queue_delay) + get_service_time(count), now + max_delay);
  return retry_time_ - now;
}

void LaneAdmission::update_rates(TimePoint now) {
  // Flushes are much more frequent than kTargetDelay, so a linear decay is close to exponential.
  const double weight =
      std::min(Seconds(now - std::exchange(flush_time_, now)) / kTargetDelay, 1.0);
  answer_rate_ = (1 - weight) * answer_rate_ +
                 static_cast<double>(answer_count_) / Seconds(kTargetDelay).count();
  shares_.record_answers(answer_count_);
  if (std::exchange(answer_count_, 0) > 0) {
    answer_time_ = now;
    base_latency_.record_sample(now - std::min(answered_start_time_, now), now);
  }
  shares_.decay_counts(now);
  if (now - refusal_period_start_ >= kTargetDelay) {
    refusal_count_ = now - refusal_period_start_ < 2 * kTargetDelay ? refusal_count_ / 2 : 0;
    refusal_period_start_ = now;
    previous_min_limit_ = std::exchange(min_limit_, UINT32_MAX);
  }
}

void LaneAdmission::update_delay(TimePoint oldest_start_time, LaneQuota quota) {
  stall_duration_ = flush_time_ - std::clamp(oldest_start_time, answer_time_, flush_time_);
  // A late lane shows that its quota is too high: a guess, or that of a shard without the root. A
  // request that is sent and then fails costs a shard several claims, and an unsent one nothing.
  // On a long path the rate would need too many round trips to grow again.
  const Duration window_duration = quota.window_ms * 1ms;
  const bool is_late = window_duration < kTargetDelay * 4 / 3 &&
                       oldest_start_time <= flush_time_ - (window_duration - kTargetDelay / 3);
  // The margins let the rate grow, also from 0.
  const std::size_t measured_window =
      std::clamp(quota.window / 8, kMinQuota.window, kMinWindow / 8) +
      static_cast<std::size_t>(1.5 * answer_rate_ * Seconds(window_duration).count());
  max_window_ = is_late && !is_draining() ? measured_window : SIZE_MAX;
}

}  // namespace tallytree
