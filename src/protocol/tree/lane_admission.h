#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "protocol/tree/quota.h"

namespace tallytree {

// Decides whether a gateway queues another request in a shard's lane or refuses it at once.
class LaneAdmission {
 public:
  // Returns false if a request would take longer than kMaxQueueDelay, or if the lane would hold
  // more than `max_reply_count` replies of clients. Records `quota` for get_pending_limit.
  [[nodiscard]] bool has_capacity(std::size_t pending_count, LaneQuota quota,
                                  std::size_t max_reply_count) {
    min_limit_ = std::min(min_limit_, quota.max_pending_count);
    // A refusal's reply waits behind the queued claims of its connection. With so many arrivals the
    // window stays full without a queue, and replies then wait only for the window.
    const std::size_t queued_refusal_count =
        pending_count < quota.window ? 0 : refusal_count_ * kMaxQueueDelay / kTargetDelay;
    return pending_count + queued_refusal_count < max_reply_count &&
           pending_count < get_pending_limit(quota);
  }

  // Returns has_capacity, and counts a refusal.
  [[nodiscard]] bool admit_request(std::size_t pending_count, LaneQuota quota,
                                   std::size_t max_reply_count) {
    const bool is_admitted = has_capacity(pending_count, quota, max_reply_count);
    refusal_count_ += is_admitted ? 0 : 1;
    return is_admitted;
  }

  void record_refusal() { ++refusal_count_; }

  // Returns how long a request would wait behind `pending_count` others and the recently refused.
  [[nodiscard]] Duration estimate_wait(std::size_t pending_count, LaneQuota quota) const {
    const std::size_t count = pending_count + refusal_count_;
    const std::size_t queued_count = count - std::min<std::size_t>(count, quota.window);
    return std::min<Duration>(kMaxQueueDelay,
                              queued_count * Duration(quota.window_ms * 1ms) / quota.window);
  }

  // Counting refusals as demand lets a gateway whose queue is full still gain a larger quota.
  [[nodiscard]] std::size_t count_recent_refusals(TimePoint now) {
    if (now - refusal_period_start_ >= kTargetDelay) {
      refusal_count_ = now - refusal_period_start_ < 2 * kTargetDelay ? refusal_count_ / 2 : 0;
      refusal_period_start_ = now;
      previous_min_limit_ = std::exchange(min_limit_, UINT32_MAX);
    }
    return refusal_count_;
  }

 private:
  // Under a large excess, arrivals fill each brief rise of the quota at once, and the next fall
  // refuses them again at several times the cost. The lowest recent limit therefore applies.
  [[nodiscard]] std::uint32_t get_pending_limit(LaneQuota quota) const {
    const std::uint32_t recent_limit =
        std::max(quota.window, std::min(min_limit_, previous_min_limit_));
    return std::min(quota.max_pending_count,
                    refusal_count_ < quota.window ? UINT32_MAX : recent_limit);
  }

  std::size_t refusal_count_ = 0;
  TimePoint refusal_period_start_;
  // The lowest max_pending_count of the current refusal period, and of the previous one.
  std::uint32_t min_limit_ = UINT32_MAX;
  std::uint32_t previous_min_limit_ = UINT32_MAX;
};

}  // namespace tallytree
