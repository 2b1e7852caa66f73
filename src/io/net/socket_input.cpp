#include "io/net/socket_input.h"

#include <linux/net_tstamp.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <cstring>
#include <ctime>

#include "io/net/system_call.h"

namespace tallytree::net {
namespace {

template <typename Value>
Value read_control_data(const cmsghdr& header) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(&header), sizeof(value));
  return value;
}

// The coarse clock lags by up to one tick, so input that has not waited gets no earlier time.
TimePoint convert_timestamp(const timespec& timestamp) {
  timespec now{};
  clock_gettime(CLOCK_REALTIME_COARSE, &now);
  return std::chrono::steady_clock::now() - (now.tv_sec - timestamp.tv_sec) * 1s -
         (now.tv_nsec - timestamp.tv_nsec) * 1ns;
}

}  // namespace

void enable_input_information(const Socket& listener) {
  set_socket_option(listener, SOL_SOCKET, SO_TIMESTAMPING,
                    SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE);
  set_socket_option(listener, IPPROTO_TCP, TCP_INQ, 1);
}

SocketInput receive_input(const Socket& socket, std::span<char> buffer) {
  // SCM_TIMESTAMPING has three times, of which the first is the software's.
  alignas(cmsghdr) std::array<char, CMSG_SPACE(3 * sizeof(timespec)) + CMSG_SPACE(sizeof(int))>
      control{};
  iovec vector{buffer.data(), buffer.size()};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  SocketInput input{.size = recvmsg(socket.get_descriptor(), &message, 0)};
  for (cmsghdr* header = input.size > 0 ? CMSG_FIRSTHDR(&message) : nullptr; header != nullptr;
       header = CMSG_NXTHDR(&message, header)) {
    if (header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_TIMESTAMPING) {
      input.arrival_time = convert_timestamp(read_control_data<timespec>(*header));
    } else if (header->cmsg_level == IPPROTO_TCP && header->cmsg_type == TCP_CM_INQ) {
      input.has_backlog = read_control_data<int>(*header) != 0;
    }
  }
  return input;
}

}  // namespace tallytree::net
