#include "server/pipeline/load_shedder.h"

#include <algorithm>

namespace tallytree {
namespace {

// A shorter backlog is that of a pause, and ends by itself.
constexpr Duration kMinSaturationDuration = 25ms;
// Linux repeats a SYN after whole seconds, so this much remains of a timeout such as 2.5 s.
constexpr Duration kRemainingTimeout = 500ms;
// The shares of a client's timeout. The rest is for the pending replies.
constexpr int kMinWaitPercent = 15;
constexpr int kMaxWaitPercent = 70;
constexpr int kAcceptWaitPercent = 20;

// Connections that closed together would leave the gateway idle until their clients reconnect, so
// each has its own limit within kRemainingTimeout of the highest.
Duration get_max_backlog_duration(Duration timeout, std::uint32_t connection_id) {
  // Multiples of the golden ratio spread any consecutive ids evenly.
  constexpr std::uint32_t kGoldenRatio = 0x9e3779b9;
  const Duration spread =
      std::min(timeout, kRemainingTimeout) * (kMaxWaitPercent - kMinWaitPercent) / 100;
  return timeout * kMaxWaitPercent / 100 - spread * (connection_id * kGoldenRatio >> 24U) / 256;
}

}  // namespace

LoadShedder::LoadShedder(Duration request_timeout)
    : max_timeout_(request_timeout + (kDefaultClientTimeout - kRequestTimeout)) {}

Duration LoadShedder::select_timeout(ClientTimeout timeout) const {
  return std::min(timeout.value_or(max_timeout_), max_timeout_);
}

bool LoadShedder::try_shed_input(const Client& client, const net::InputTimer& input,
                                 const Load& load) {
  if (load.saturation_duration < kMinSaturationDuration) {
    return false;
  }
  Duration timeout = select_timeout(client.timeout);
  // A bulk job keeps its socket full and does not time out, so its backlog proves nothing. Nor
  // does the departure of other clients.
  const bool has_timeout = client.timeout.has_value();
  if (has_timeout && client.has_unknown_wait) {
    timeout = std::min(timeout, kRemainingTimeout);
  }
  const bool is_late = load.now - input.get_arrival_time() > timeout * kMaxWaitPercent / 100 ||
                       (has_timeout && input.has_backlog() &&
                        load.now - input.get_backlog_start_time() >
                            get_max_backlog_duration(timeout, client.connection_id));
  overload_end_time_ = is_late ? load.now + kRemainingTimeout : overload_end_time_;
  return is_late;
}

bool LoadShedder::is_overloaded(const Load& load) const {
  return load.now < overload_end_time_ ||
         load.saturation_duration > select_timeout(last_timeout_) / 2;
}

Duration LoadShedder::get_max_accept_wait(const Load& load) const {
  const Duration timeout = select_timeout(last_timeout_);
  return (is_overloaded(load) ? std::min(timeout, kRemainingTimeout) : timeout) *
         kAcceptWaitPercent / 100;
}

}  // namespace tallytree
