#pragma once

#include <functional>

#include "io/net/event_loop.h"
#include "io/net/socket.h"

namespace tallytree::net {

enum class PortSharing : std::uint8_t {
  kExclusive,
  // The kernel divides new connections among this user's processes that share the port.
  kShared,
};

// Returns whether any process listens on `endpoint`, which has a numeric address.
[[nodiscard]] bool has_listener(const Endpoint& endpoint);

// Accepts connections until it is destroyed. Not thread-safe.
class Listener {
 public:
  // Receives a non-blocking socket, to pass to Stream or to drop. Must not destroy the listener.
  using AcceptCallback = std::function<void(Socket)>;

  // Port 0 selects a free port. Blocks to resolve a DNS name. Throws NetworkError.
  Listener(EventLoop& loop, const Endpoint& endpoint, AcceptCallback callback,
           PortSharing sharing = PortSharing::kExclusive);

  [[nodiscard]] std::uint16_t get_port() const;
  // Accepts the waiting connections, which the destructor would reset.
  void accept_backlog();
  // Drops every further SYN, so that the handshakes in progress can complete before the listener is
  // destroyed. A client learns of the close only when it repeats its SYN.
  void drop_new_connections();

 private:
  // Returns true if more connections may be waiting.
  bool accept_connections();

  EventLoop& loop_;
  Socket socket_;
  AcceptCallback callback_;
  Watcher watcher_;
  Timer resume_timer_;
};

}  // namespace tallytree::net
