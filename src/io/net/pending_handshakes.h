#pragma once

#include <cstdint>
#include <optional>
#include <set>

namespace tallytree::net {

// The kernel's cookies, each of which identifies one connection.
using HandshakeSet = std::set<std::uint64_t>;

// Returns the incomplete TCP handshakes to `port` on any local address, or nullopt if the kernel
// does not list sockets.
[[nodiscard]] std::optional<HandshakeSet> list_pending_handshakes(std::uint16_t port);

}  // namespace tallytree::net
