#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "workload.h"

namespace tallytree::experiment {

// The fewest system calls: the deadline is an argument of epoll_pwait2 (Linux 5.11).
void run_pwait2_loop(const Workload& workload) {
  const net::Socket epoll(epoll_create1(0));
  const net::Socket socket = workload.open_socket();
  const int descriptor = socket.get_descriptor();
  epoll_event event{.events = EPOLLIN};
  epoll_ctl(epoll.get_descriptor(), EPOLL_CTL_ADD, descriptor, &event);
  std::array<char, 16384> buffer{};
  TimePoint send_time = workload.is_client ? workload.first_send_time : kNever;
  std::uint64_t sent_size = 0;
  for (std::uint64_t received_size = 0; received_size < workload.total_size;) {
    const Duration delay =
        std::clamp<Duration>(send_time - std::chrono::steady_clock::now(), 0s, kSilenceTimeout);
    const timespec timeout{0, delay.count()};
    if (epoll_pwait2(epoll.get_descriptor(), &event, 1, &timeout, nullptr) > 0) {
      const ssize_t size = recv(descriptor, buffer.data(), buffer.size(), 0);
      if (size <= 0) {
        return;
      }
      if (!workload.is_client) {
        send(descriptor, buffer.data(), size, 0);
      }
      received_size += size;
    }
    if (std::chrono::steady_clock::now() >= send_time) {
      send(descriptor, buffer.data(), kFrameSize, 0);
      sent_size += kFrameSize;
      send_time = sent_size < workload.total_size ? send_time + kSendInterval : kNever;
    }
  }
}

}  // namespace tallytree::experiment
