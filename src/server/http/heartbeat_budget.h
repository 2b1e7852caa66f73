#pragma once

#include <chrono>
#include <cstdint>
#include <memory>

#include "server/http/message.h"

namespace tallytree::http {

// Keeps proxies from timing out an event stream, and detects a client that has left.
inline constexpr Duration kDefaultHeartbeatInterval = 15s;

// Limits the total heartbeat rate of the streams whose interval is below the default. Each
// heartbeat is a write on the event loop that also serves claims. Not thread-safe.
class HeartbeatBudget {
 public:
  static constexpr std::int64_t kMaxRatePerSecond = 8000;

  // Returns `requested_interval` if the budget has room for it, and otherwise the default.
  [[nodiscard]] Duration select_interval(Duration requested_interval) const {
    const bool has_room = *hourly_rate_ + compute_hourly_rate(requested_interval) <= kMaxHourlyRate;
    return has_room ? requested_interval : kDefaultHeartbeatInterval;
  }

  // Reserves the rate of `interval` until the result is destroyed, which may outlive this object.
  [[nodiscard]] std::shared_ptr<void> reserve_rate(Duration interval) {
    const std::int64_t rate = compute_hourly_rate(interval);
    if (rate == 0) {
      return nullptr;
    }
    *hourly_rate_ += rate;
    return {hourly_rate_.get(), [total = hourly_rate_, rate](void*) { *total -= rate; }};
  }

 private:
  static constexpr Duration kHour = std::chrono::hours(1);
  static constexpr std::int64_t kMaxHourlyRate = kMaxRatePerSecond * (kHour / 1s);

  static std::int64_t compute_hourly_rate(Duration interval) {
    return interval < kDefaultHeartbeatInterval ? kHour / interval : 0;
  }

  std::shared_ptr<std::int64_t> hourly_rate_ = std::make_shared<std::int64_t>(0);
};

}  // namespace tallytree::http
