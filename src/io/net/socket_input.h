// Reads a TCP socket together with the kernel's information on the waiting input.
#pragma once

#include <sys/types.h>

#include <span>

#include "base/time.h"
#include "io/net/socket.h"

namespace tallytree::net {

struct SocketInput {
  // The result of recv(2), which has set errno if it is negative.
  ssize_t size = 0;
  // No returned byte arrived later. The bytes can be much older: Linux gives coalesced segments the
  // time of the newest, and input waits in the sender while the receive buffer is full. kNever if
  // the kernel reports no time.
  TimePoint arrival_time = kNever;
  // The socket holds further input.
  bool has_backlog = false;
};

// Makes the kernel report the last two members of SocketInput. Accepted sockets inherit this.
void enable_input_information(const Socket& listener);
[[nodiscard]] SocketInput receive_input(const Socket& socket, std::span<char> buffer);

}  // namespace tallytree::net
