#pragma once

#include <cstdint>

#include "base/time.h"
#include "io/net/socket.h"

namespace tallytree::net {

enum class RetransmissionState : std::uint8_t {
  // No retransmission timeout has expired since the last acknowledgment.
  kNone,
  kRetransmitting,
  // The last retransmission is unanswered, and TCP_USER_TIMEOUT expires before the next one.
  kExhausted,
};

// `user_timeout` is the TCP_USER_TIMEOUT of `socket`. Returns kNone for a closed socket.
[[nodiscard]] RetransmissionState read_retransmission_state(const Socket& socket,
                                                            Duration user_timeout);

}  // namespace tallytree::net
