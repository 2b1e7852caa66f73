#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/windowed_minimum.h"
#include "protocol/tree/client_timeout.h"
#include "protocol/tree/quota.h"
#include "protocol/tree/sale_shares.h"

namespace tallytree {

// The largest retry_after_ms of a claim.
inline constexpr Duration kMaxRetryDelay = 5s;

// What a lane knew about a request's sale at its admission. Only a congested lane classifies sales.
enum class SaleClass : std::uint8_t { kUnknown, kBusy, kQuiet };

// The admission controller of one claim lane of a gateway. It decides which requests are queued and
// which are refused at once, and when the refused ones should retry. See journal/admission.md.
class LaneAdmission {
 public:
  // The lane, and the request that asks for admission.
  struct Inputs {
    LaneQuota quota;
    // The most replies of clients that may wait for the lane.
    std::size_t max_reply_count = SIZE_MAX;
    // The age of the oldest pending request.
    Duration oldest_age{};
    // How long the client waits for its reply.
    Duration timeout = kDefaultClientTimeout;
  };
  // The numbers of pending requests from which the lane refuses those of a busy and a quiet sale.
  struct Limits {
    std::size_t busy = 0;
    std::size_t quiet = 0;
  };
  // Bit N stands for the request of sale_ids[N].
  struct Decision {
    std::uint64_t admitted = 0;
    // The admitted requests of quiet sales.
    std::uint64_t quiet = 0;
  };

  // Returns `quota` with the longest queue whose requests do not expire, until the backlog of a
  // stall has drained at kPlannedLoadPercent. Refusals would only serve that backlog out of order.
  // That needs a client that has stated a timeout above the default during the stall.
  [[nodiscard]] LaneQuota extend_after_stall(LaneQuota quota) const;
  // Returns the time that a request must have left when it is first sent.
  [[nodiscard]] Duration get_min_remaining_time(LaneQuota quota) const;
  // Returns how many requests may be sent and unanswered under a quota of `window`.
  [[nodiscard]] std::size_t limit_window(std::size_t window) const {
    return std::min(window, max_window_);
  }
  [[nodiscard]] Limits update_limits(const Inputs& inputs);
  // Only a congested lane needs admit_requests. `pending_count` includes the new requests.
  [[nodiscard]] static bool is_congested(std::size_t pending_count, std::size_t limit,
                                         LaneQuota quota) {
    return pending_count > std::min<std::size_t>(limit / 2, quota.window);
  }
  // Decides on the requests that `members` selects.
  [[nodiscard]] Decision admit_requests(std::uint64_t members, std::span<const SaleId> sale_ids,
                                        std::size_t pending_count, Limits limits);
  [[nodiscard]] bool is_quiet(SaleId sale_id) const { return shares_.is_quiet(sale_id); }
  // For requests that the caller refuses without admit_requests.
  void record_refusals(SaleId sale_id, std::uint32_t count);
  void record_refusal() { ++refusal_count_; }

  // Returns the delay after which `count` refused requests should retry. The delays are such that
  // retries arrive no faster than `quota` serves them, up to `max_delay`.
  [[nodiscard]] Duration schedule_retries(std::size_t count, std::size_t pending_count,
                                          LaneQuota quota, Duration max_delay, TimePoint now);

  // For the requests that a parent has answered with anything but a refusal. The last of them
  // was submitted at `start_time`.
  void record_answers(std::size_t count, TimePoint start_time) {
    answer_count_ += count;
    answered_start_time_ = start_time;
  }
  // Each flush calls update_rates, and at a gateway then update_delay.
  void update_rates(TimePoint now);
  void update_delay(TimePoint oldest_start_time, LaneQuota quota);
  // Returns for how long the oldest request has seen no answer, as of the latest flush.
  [[nodiscard]] Duration get_stall_duration() const { return stall_duration_; }
  // A window lasts for up to kMaxQueueDelay, so a shorter silence can be normal service.
  [[nodiscard]] bool is_stalled() const { return stall_duration_ > kMaxQueueDelay; }
  // Counting refusals as demand lets a gateway whose queue is full still gain a larger quota.
  [[nodiscard]] std::size_t get_recent_refusal_count() const { return refusal_count_; }

 private:
  [[nodiscard]] bool is_draining() const { return flush_time_ < drain_end_time_ && !is_stalled(); }
  [[nodiscard]] std::size_t get_timeout_limit(const Inputs& inputs) const;

  SaleShares shares_;
  // When the retries that are scheduled so far will have been served.
  TimePoint retry_time_;

  // The answers since the latest flush, and their moving average per second.
  std::size_t answer_count_ = 0;
  double answer_rate_ = 0;
  TimePoint answered_start_time_;
  TimePoint answer_time_;
  TimePoint flush_time_;
  WindowedMinimum base_latency_{kMaxRetryDelay};
  std::size_t max_window_ = SIZE_MAX;
  Duration stall_duration_{};
  // Of the latest stall: its last max_pending_count, and when its backlog should have drained.
  std::uint32_t stalled_pending_limit_ = 0;
  TimePoint drain_end_time_;

  // Halved after each period of kTargetDelay.
  std::size_t refusal_count_ = 0;
  TimePoint refusal_period_start_;
  // The lowest max_pending_count of the current refusal period, and of the previous one.
  std::uint32_t min_limit_ = UINT32_MAX;
  std::uint32_t previous_min_limit_ = UINT32_MAX;
};

}  // namespace tallytree
