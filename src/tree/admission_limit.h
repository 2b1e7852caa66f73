#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace tallytree {

// Keeps a lane's queueing delay well below the request timeout, whatever rate the cluster achieves.
// Without it, an overloaded cluster spends all its time on requests that expire before their
// answer.
class AdmissionLimit {
 public:
  void record_answers(std::size_t count, TimePoint now) {
    if (now - period_start_ >= kMaxQueueDelay) {
      previous_count_ = current_count_ * static_cast<std::size_t>(kMaxQueueDelay.count()) /
                        static_cast<std::size_t>((now - period_start_).count());
      current_count_ = 0;
      period_start_ = now;
    }
    current_count_ += count;
    last_answer_time_ = now;
  }

  // A lane that gets no answers is not overloaded but unavailable, and waits for its failover.
  [[nodiscard]] bool is_overloaded(std::size_t pending_count, TimePoint oldest_request_time,
                                   TimePoint now) const {
    return pending_count > kMinPendingCount + std::max(previous_count_, current_count_) &&
           oldest_request_time < now - kMinQueueDelay && now < last_answer_time_ + kMaxQueueDelay;
  }

 private:
  // A lane may hold what it answers in this time, which covers the longest failover.
  static constexpr Duration kMaxQueueDelay = 500ms;
  // A burst after idle time is admitted until the lane's rate is known.
  static constexpr Duration kMinQueueDelay = 100ms;
  static constexpr std::size_t kMinPendingCount = 128;

  TimePoint period_start_;
  TimePoint last_answer_time_ = TimePoint::min();
  std::size_t previous_count_ = 0;
  std::size_t current_count_ = 0;
};

}  // namespace tallytree
