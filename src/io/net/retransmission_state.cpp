#include "io/net/retransmission_state.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

namespace tallytree::net {

RetransmissionState read_retransmission_state(const Socket& socket, Duration user_timeout) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      info.tcpi_retransmits == 0) {
    return RetransmissionState::kNone;
  }
  const Duration timeout = info.tcpi_rto * 1us;
  const Duration initial_timeout = (info.tcpi_rto >> info.tcpi_backoff) * 1us;
  // `user_timeout` counts from the first retransmission, and each one doubles `timeout`.
  const bool is_last = 2 * (timeout - initial_timeout) >= user_timeout;
  return is_last && info.tcpi_last_data_sent * 1ms >= initial_timeout
             ? RetransmissionState::kExhausted
             : RetransmissionState::kRetransmitting;
}

}  // namespace tallytree::net
