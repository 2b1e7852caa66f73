#include "io/net/listener.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "io/net/address.h"
#include "io/net/socket_input.h"
#include "io/net/system_call.h"

namespace tallytree::net {
namespace {

// The kernel lowers this to net.core.somaxconn.
constexpr int kBacklogSize = 65535;
// Bounds the length of an iteration. The next one accepts the rest, without a wait.
constexpr int kMaxAcceptCount = 32;
// The least time over which resize_queue measures the rate of accepts.
constexpr Duration kRateInterval = 20ms;
constexpr Duration kExhaustionDelay = 100ms;
// Exceeds a round trip between any two regions.
constexpr Duration kHandshakeTimeout = 500ms;
// The kernel can be processing a SYN on another core during close_after_handshakes.
constexpr Duration kFirstHandshakeCheckDelay = 1ms;

// Accepted sockets inherit TCP_NODELAY from the returned socket.
Socket create_listening_socket(const Endpoint& endpoint, PortSharing sharing) {
  const SocketAddress address = resolve_endpoint(endpoint).front();
  Socket socket = create_tcp_socket(address.get_family());
  if (socket.is_open()) {
    set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT, sharing == PortSharing::kShared ? 1 : 0);
    enable_input_information(socket);
    if (bind(socket.get_descriptor(), address.get_data(), address.get_size()) == 0 &&
        listen(socket.get_descriptor(), kBacklogSize) == 0) {
      return socket;
    }
  }
  const std::string cause = describe_error(errno);
  throw NetworkError(fmt::format("cannot listen on {}: {}", format_endpoint(endpoint), cause));
}

}  // namespace

bool has_listener(const Endpoint& endpoint) {
  const SocketAddress address = resolve_endpoint(endpoint).front();
  const Socket socket = create_tcp_socket(address.get_family());
  // With this option, the bind conflicts only with a listener, and does not obstruct a new one.
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  return bind(socket.get_descriptor(), address.get_data(), address.get_size()) != 0 &&
         errno == EADDRINUSE;
}

Listener::Listener(EventLoop& loop, const Endpoint& endpoint, AcceptCallback callback,
                   PortSharing sharing)
    : loop_(loop),
      socket_(create_listening_socket(endpoint, sharing)),
      callback_(std::move(callback)),
      watcher_(loop, [this](std::uint32_t /*events*/) { resize_queue(accept_connections()); }),
      resume_timer_(loop, [this] { watcher_.watch(socket_.get_descriptor(), EPOLLIN); }),
      close_timer_(loop, [this] { check_handshakes(); }) {
  watcher_.watch(socket_.get_descriptor(), EPOLLIN);
}

std::uint16_t Listener::get_port() const {
  return SocketAddress::get_local(socket_).get_endpoint().port;
}

// No SYN matches a socket that is bound to a missing interface, but a handshake in progress keeps
// the interface with which it started. Unlike a socket filter, this needs no capability.
void Listener::close_after_handshakes() {
  constexpr int kMissingInterfaceIndex = INT_MAX;
  if (setsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_BINDTOIFINDEX, &kMissingInterfaceIndex,
                 sizeof(kMissingInterfaceIndex)) != 0) {
    const std::string cause = describe_error(errno);
    spdlog::warn("closing port {} can reset new connections: SO_BINDTOIFINDEX failed: {}",
                 get_port(), cause);
  }
  close_start_time_ = loop_.update_now();
  close_timer_.set_timeout(kFirstHandshakeCheckDelay);
}

// On a shared port, the other processes keep starting handshakes, so only the first list counts.
void Listener::check_handshakes() {
  const std::optional<HandshakeSet> handshakes = list_pending_handshakes(get_port());
  if (!awaited_handshakes_) {
    awaited_handshakes_ = handshakes;
  }
  const bool has_pending_handshake =
      !handshakes || std::ranges::any_of(*awaited_handshakes_, [&](std::uint64_t cookie) {
        return handshakes->contains(cookie);
      });
  if (const Duration elapsed_time = loop_.get_now() - close_start_time_;
      has_pending_handshake && elapsed_time < kHandshakeTimeout) {
    close_timer_.set_timeout(std::min(elapsed_time, kHandshakeTimeout - elapsed_time));
    return;
  }
  for (int count = 0; count < kBacklogSize && accept_connections();) {
    count += kMaxAcceptCount;
  }
  watcher_.stop();
  resume_timer_.set_deadline(kNever);
  socket_.close();
}

// A lower limit keeps the connections that are already queued.
void Listener::resize_queue(bool has_backlog) {
  const TimePoint now = loop_.get_now();
  if (!has_backlog || !get_max_wait_) {
    backlog_start_time_ = kNever;
    if (std::exchange(is_queue_limited_, false)) {
      listen(socket_.get_descriptor(), kBacklogSize);
    }
    return;
  }
  backlog_accept_count_ += kMaxAcceptCount;
  if (backlog_start_time_ == kNever) {
    backlog_start_time_ = now;
    backlog_accept_count_ = 0;
  } else if (const Duration elapsed_time = now - backlog_start_time_;
             elapsed_time >= kRateInterval) {
    const std::int64_t size =
        std::exchange(backlog_accept_count_, 0) * get_max_wait_() / elapsed_time;
    // A queue that one call of accept_connections empties would end the limit.
    listen(socket_.get_descriptor(),
           static_cast<int>(std::clamp<std::int64_t>(size, kMaxAcceptCount + 1, kBacklogSize)));
    is_queue_limited_ = true;
    backlog_start_time_ = now;
  }
}

bool Listener::accept_connections() {
  for (int count = 0; count < kMaxAcceptCount; ++count) {
    Socket socket(
        accept4(socket_.get_descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) {
      // The connection stays in the backlog, so retrying at once would spin.
      if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) {
        watcher_.stop();
        resume_timer_.set_timeout(kExhaustionDelay);
      }
      return false;
    }
    callback_(std::move(socket));
  }
  loop_.skip_deferral();
  return true;
}

}  // namespace tallytree::net
