#include "protocol/tree/client_timeout.h"

#include <cmath>

#include "protocol/tree/quota.h"

namespace tallytree {
namespace {

constexpr Duration kInferencePeriod = kTargetDelay / 3;
// A client that leaves earlier has cancelled its request, and a shorter queue would not keep it.
constexpr Duration kMinInferredTimeout = kTargetDelay;
// The timeout falls only if at least one in this many requests of a period is abandoned.
constexpr std::size_t kAbandonmentRatio = 100;
// Otherwise it doubles in this time. Each excess costs gaps, so that is slow.
constexpr Duration kDoublingTime = 15 * kDefaultClientTimeout;

}  // namespace

void TimeoutInference::record_departure(Duration wait, std::size_t count) {
  if (wait >= kMinInferredTimeout) {
    abandoned_count_ += count;
    total_wait_ += std::min(wait, kDefaultClientTimeout) * static_cast<Duration::rep>(count);
  }
}

void TimeoutInference::update_timeout(TimePoint now) {
  const Duration elapsed = now - period_start_;
  if (elapsed < kInferencePeriod) {
    return;
  }
  Seconds timeout = timeout_ * std::exp2(std::min(Seconds(elapsed) / kDoublingTime, 8.0));
  if (abandoned_count_ > 0 && abandoned_count_ * kAbandonmentRatio >= request_count_) {
    // One period lowers it to a quarter at most, so that a single client has little effect.
    const Seconds mean_wait = Seconds(total_wait_) / abandoned_count_;
    timeout = std::clamp(mean_wait, timeout / 4, timeout);
  }
  timeout_ = std::min(std::chrono::duration_cast<Duration>(timeout), kDefaultClientTimeout);
  period_start_ = now;
  request_count_ = 0;
  abandoned_count_ = 0;
  total_wait_ = {};
}

}  // namespace tallytree
