#pragma once

#include <arpa/inet.h>
#include <sys/socket.h>

#include "base/invariant.h"
#include "io/net/socket.h"

namespace tallytree {

// Returns a blocking socket.
inline net::Socket connect_to_loopback(std::uint16_t port) {
  net::Socket client(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  TALLYTREE_ASSERT(connect(client.get_descriptor(), reinterpret_cast<const sockaddr*>(&address),
                           sizeof(address)) == 0);
  return client;
}

}  // namespace tallytree
