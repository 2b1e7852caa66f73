#pragma once

#include <cstdint>

#include "io/net/input_timer.h"
#include "protocol/tree/client_timeout.h"

namespace tallytree {

// Decides which input a gateway leaves unread while its own thread is the bottleneck. It cannot
// refuse that excess, because a refusal costs 65 to 80% of a grant. It therefore closes the
// connections whose input is late, and shortens the queue of new ones. Reads no clock. See
// journal/saturated-gateway.md.
class LoadShedder {
 public:
  // The state of the gateway at the time of a call.
  struct Load {
    TimePoint now;
    // See EventLoop::get_saturation_duration.
    Duration saturation_duration{};
  };
  struct Client {
    std::uint32_t connection_id = 0;
    ClientTimeout timeout;
    // The connection was accepted during an overload, so its client can have waited for a
    // retransmission of its SYN too.
    bool has_unknown_wait = false;
  };

  // `request_timeout` is that of ClientLimits. No input is late because of a shorter default.
  explicit LoadShedder(Duration request_timeout = kRequestTimeout);

  // The last request's timeout stands for those of the connections that wait for their accept.
  void record_timeout(ClientTimeout timeout) { last_timeout_ = timeout; }
  // Returns true if the connection must be closed before its input is parsed.
  [[nodiscard]] bool try_shed_input(const Client& client, const net::InputTimer& input,
                                    const Load& load);
  // Returns true if the saturation is no longer a burst that the clients can wait for.
  [[nodiscard]] bool is_overloaded(const Load& load) const;
  // See Listener::limit_wait.
  [[nodiscard]] Duration get_max_accept_wait(const Load& load) const;

 private:
  [[nodiscard]] Duration select_timeout(ClientTimeout timeout) const;

  Duration max_timeout_;
  ClientTimeout last_timeout_;
  TimePoint overload_end_time_;
};

}  // namespace tallytree
