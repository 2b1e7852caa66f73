#include "io/net/listener.h"

#include <fmt/format.h>
#include <linux/filter.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <array>
#include <cstddef>

#include "io/net/address.h"
#include "io/net/system_call.h"

namespace tallytree::net {
namespace {

// The kernel lowers this to net.core.somaxconn.
constexpr int kBacklogSize = 65535;
// Bounds the length of an iteration. The next one accepts the rest, without a wait.
constexpr int kMaxAcceptCount = 32;
constexpr Duration kExhaustionDelay = 100ms;

// Accepted sockets inherit TCP_NODELAY from the returned socket.
Socket create_listening_socket(const Endpoint& endpoint, PortSharing sharing) {
  const SocketAddress address = resolve_endpoint(endpoint).front();
  Socket socket = create_tcp_socket(address.get_family());
  if (socket.is_open()) {
    set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT, sharing == PortSharing::kShared ? 1 : 0);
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
      watcher_(loop, [this](std::uint32_t /*events*/) { accept_connections(); }),
      resume_timer_(loop, [this] { watcher_.watch(socket_.get_descriptor(), EPOLLIN); }) {
  watcher_.watch(socket_.get_descriptor(), EPOLLIN);
}

std::uint16_t Listener::get_port() const {
  return SocketAddress::get_local(socket_).get_endpoint().port;
}

void Listener::accept_backlog() {
  for (int count = 0; count < kBacklogSize && accept_connections();) {
    count += kMaxAcceptCount;
  }
}

void Listener::drop_new_connections() {
  // A TCP socket's filter sees the TCP header at offset 0, and returns the size to keep.
  std::array<sock_filter, 4> instructions = {{
      {.code = BPF_LD | BPF_B | BPF_ABS, .k = offsetof(tcphdr, th_flags)},
      {.code = BPF_JMP | BPF_JSET | BPF_K, .jt = 0, .jf = 1, .k = TH_SYN},
      {.code = BPF_RET | BPF_K, .k = 0},
      {.code = BPF_RET | BPF_K, .k = UINT32_MAX},
  }};
  const sock_fprog program{.len = instructions.size(), .filter = instructions.data()};
  // After a failure, the close only resets a few more handshakes.
  setsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program));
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
