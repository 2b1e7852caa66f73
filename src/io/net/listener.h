#pragma once

#include <functional>

#include "io/net/event_loop.h"
#include "io/net/pending_handshakes.h"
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
  // Starts no further TCP handshake, accepts the connections of those in progress, and then closes
  // the socket. The destructor would reset them, and their clients may have sent a request. Until
  // then, a SYN is refused, or on a shared port may be dropped.
  void close_after_handshakes();
  // While connections arrive faster than they are accepted, the kernel queues only those that can
  // be accepted within get_max_wait(). It drops further SYNs, which costs the loop nothing.
  void limit_wait(std::function<Duration()> get_max_wait) {
    get_max_wait_ = std::move(get_max_wait);
  }
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }

 private:
  // Returns true if more connections may be waiting.
  bool accept_connections();
  // `has_backlog` is the result of accept_connections.
  void resize_queue(bool has_backlog);
  void check_handshakes();

  EventLoop& loop_;
  Socket socket_;
  AcceptCallback callback_;
  Watcher watcher_;
  Timer resume_timer_;
  // These serve limit_wait. The count is that of the accepts since the time, which is kNever
  // unless each of them has left a connection in the queue.
  std::function<Duration()> get_max_wait_;
  TimePoint backlog_start_time_ = kNever;
  std::int64_t backlog_accept_count_ = 0;
  bool is_queue_limited_ = false;
  // These serve close_after_handshakes.
  Timer close_timer_;
  TimePoint close_start_time_;
  std::optional<HandshakeSet> awaited_handshakes_;
};

}  // namespace tallytree::net
