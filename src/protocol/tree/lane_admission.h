#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/windowed_minimum.h"
#include "protocol/tree/quota.h"
#include "protocol/tree/sale_shares.h"

namespace tallytree {

// The largest retry_after_ms of a claim.
inline constexpr Duration kMaxRetryDelay = 5s;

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
    Duration timeout = kRequestTimeout;
  };
  // The numbers of pending requests from which the lane refuses those of a busy and a quiet sale.
  struct Limits {
    std::size_t busy = 0;
    std::size_t quiet = 0;
  };
  // Bit N stands for the request of sale_ids[N].
  struct Decision {
    std::uint64_t admitted = 0;
    bool has_quiet_sale = false;
  };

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
  // Called in each flush.
  void update_rates(TimePoint now);
  // Returns the time of the first flush after the latest answer.
  [[nodiscard]] TimePoint get_answer_time() const { return answer_time_; }
  // Counting refusals as demand lets a gateway whose queue is full still gain a larger quota.
  [[nodiscard]] std::size_t get_recent_refusal_count() const { return refusal_count_; }

 private:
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

  // Halved after each period of kTargetDelay.
  std::size_t refusal_count_ = 0;
  TimePoint refusal_period_start_;
  // The lowest max_pending_count of the current refusal period, and of the previous one.
  std::uint32_t min_limit_ = UINT32_MAX;
  std::uint32_t previous_min_limit_ = UINT32_MAX;
};

}  // namespace tallytree
