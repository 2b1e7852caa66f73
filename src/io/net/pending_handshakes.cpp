#include "io/net/pending_handshakes.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <bit>
#include <cstring>

#include "io/net/socket.h"

namespace tallytree::net {

// See sock_diag(7). Unlike SOCK_DIAG_BY_FAMILY, this request covers IPv4 and IPv6 together.
std::optional<HandshakeSet> list_pending_handshakes(std::uint16_t port) {
  struct Request {
    nlmsghdr header;
    inet_diag_req filter;
  };
  const Request request{{.nlmsg_len = sizeof(Request),
                         .nlmsg_type = TCPDIAG_GETSOCK,
                         .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
                        {.id = {.idiag_sport = htons(port)}, .idiag_states = 1U << TCP_SYN_RECV}};
  const Socket kernel(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (send(kernel.get_descriptor(), &request, sizeof(request), 0) < 0) {
    return std::nullopt;
  }
  HandshakeSet handshakes;
  // The kernel puts whole messages in a datagram, and at most 32 KiB.
  std::array<char, std::size_t{32} << 10U> buffer{};
  for (ssize_t size = 0;
       (size = recv(kernel.get_descriptor(), buffer.data(), buffer.size(), 0)) > 0;) {
    nlmsghdr header{};
    for (ssize_t offset = 0; offset < size; offset += NLMSG_ALIGN(header.nlmsg_len)) {
      std::memcpy(&header, &buffer.at(offset), sizeof(header));
      if (header.nlmsg_type != TCPDIAG_GETSOCK) {
        return header.nlmsg_type == NLMSG_DONE ? std::optional(handshakes) : std::nullopt;
      }
      inet_diag_msg entry{};
      std::memcpy(&entry, &buffer.at(offset + sizeof(header)), sizeof(entry));
      handshakes.insert(std::bit_cast<std::uint64_t>(entry.id.idiag_cookie));
    }
  }
  return std::nullopt;
}

}  // namespace tallytree::net
