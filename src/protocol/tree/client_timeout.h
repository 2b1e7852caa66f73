// How long a client waits for a reply, and what follows from that for its requests.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "protocol/wire/timing.h"

namespace tallytree {

// The timeout that a client has stated for a request, if any.
using ClientTimeout = std::optional<Duration>;

// Clients are promised a reply within this time, so a longer timeout has no effect.
inline constexpr Duration kDefaultClientTimeout = kRequestTimeout * 20 / 19;
// The largest value of Request-Timeout-Ms and CLIENT TIMEOUT.
inline constexpr std::uint64_t kMaxClientTimeoutMs = INT32_MAX;

[[nodiscard]] constexpr bool is_short_timeout(ClientTimeout timeout) {
  return timeout && *timeout < kDefaultClientTimeout;
}

// Returns the time from a request's arrival to its deadline, which is `default_lifetime` for
// kDefaultClientTimeout.
[[nodiscard]] constexpr Duration compute_lifetime(ClientTimeout timeout,
                                                  Duration default_lifetime) {
  return is_short_timeout(timeout)
             ? default_lifetime * (*timeout / 1us) / (kDefaultClientTimeout / 1us)
             : default_lifetime;
}

// Returns how long a request may queue. The rest of `timeout` is for the variation of that delay.
[[nodiscard]] constexpr Duration get_queue_target(Duration timeout) {
  return std::min(timeout * 2 / 5, kMaxQueueDelay);
}

// Estimates the timeout of the clients that state none, from those that leave before their replies.
class TimeoutInference {
 public:
  void record_requests(std::size_t count) { request_count_ += count; }
  // A client has closed its connection `wait` after the oldest of `count` unanswered requests.
  void record_departure(Duration wait, std::size_t count);
  void update_timeout(TimePoint now);
  [[nodiscard]] Duration get_timeout() const { return timeout_; }

 private:
  Duration timeout_ = kDefaultClientTimeout;
  // The other members describe the period since this time.
  TimePoint period_start_;
  std::size_t request_count_ = 0;
  std::size_t abandoned_count_ = 0;
  // The sum over the abandoned requests.
  Duration total_wait_{};
};

}  // namespace tallytree
