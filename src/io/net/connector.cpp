#include "io/net/connector.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/epoll.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <thread>

#include "base/ip_address.h"
#include "io/net/address.h"
#include "io/net/mailbox.h"
#include "io/net/system_call.h"

namespace tallytree::net {
namespace {

struct Route {
  SocketAddress destination;
  std::optional<SocketAddress> source;
};

bool has_source_host(const ConnectOptions& options) {
  const std::string& host = options.source_host;
  return !host.empty() && host != "0.0.0.0" && host != "::";
}

std::vector<SocketAddress> list_destinations(const ConnectOptions& options) {
  if (options.addresses.empty()) {
    return resolve_endpoint(options.endpoint);
  }
  std::vector<SocketAddress> destinations;
  destinations.reserve(options.addresses.size());
  for (const std::string& address : options.addresses) {
    destinations.push_back(resolve_endpoint({address, options.endpoint.port}).front());
  }
  return destinations;
}

// Returns 0 or an errno value.
int start_connection(const Route& route, Socket& socket) {
  socket = create_tcp_socket(route.destination.get_family());
  if (!socket.is_open()) {
    return errno;
  }
  const int descriptor = socket.get_descriptor();
  if (route.source) {
    // Defers the choice of port to connect, which can share a port among destinations.
    set_socket_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (bind(descriptor, route.source->get_data(), route.source->get_size()) != 0) {
      return errno;
    }
  }
  const int result =
      connect(descriptor, route.destination.get_data(), route.destination.get_size());
  return result == 0 || errno == EINPROGRESS ? 0 : errno;
}

}  // namespace

struct Connector::Routes {
  std::deque<Route> untried;
  std::string last_error;
  // Used only on the loop's thread.
  bool is_canceled = false;
};

Connector::Connector(EventLoop& loop, const ConnectOptions& options, ResultCallback callback)
    : timeout_(options.timeout),
      callback_(std::move(callback)),
      routes_(std::make_shared<Routes>()),
      watcher_(loop,
               [this](std::uint32_t /*events*/) { finish_attempt(get_pending_error(socket_)); }),
      timer_(loop, [this] { finish_attempt(ETIMEDOUT); }),
      start_task_(loop, [this] { start_next_attempt(); }) {
  if ((!options.addresses.empty() || is_ip_address(options.endpoint.host)) &&
      (!has_source_host(options) || is_ip_address(options.source_host))) {
    resolve_routes(options, *routes_);
    start_task_.schedule();
    return;
  }
  try {
    std::thread([this, options, routes = routes_, mailbox = loop.get_mailbox()] {
      resolve_routes(options, *routes);
      mailbox->post([this, routes] {
        if (!routes->is_canceled) {
          start_next_attempt();
        }
      });
    }).detach();
  } catch (const std::system_error& error) {
    routes_->last_error = fmt::format("cannot start the resolver thread: {}", error.what());
    start_task_.schedule();
  }
}

Connector::~Connector() { routes_->is_canceled = true; }

void Connector::resolve_routes(const ConnectOptions& options, Routes& routes) {
  try {
    const std::vector<SocketAddress> sources = has_source_host(options)
                                                   ? resolve_endpoint({options.source_host, 0})
                                                   : std::vector<SocketAddress>();
    for (const SocketAddress& destination : list_destinations(options)) {
      // Without a source address of the destination's family, the kernel chooses one.
      const auto source = std::find_if(sources.begin(), sources.end(), [&](const auto& address) {
        return address.get_family() == destination.get_family();
      });
      routes.untried.push_back(
          {destination, source == sources.end() ? std::nullopt : std::optional(*source)});
    }
  } catch (const NetworkError& error) {
    routes.last_error = error.what();
  }
}

void Connector::start_next_attempt() {
  while (!routes_->untried.empty()) {
    const int error_number = start_connection(routes_->untried.front(), socket_);
    routes_->untried.pop_front();
    if (error_number == 0) {
      watcher_.watch(socket_.get_descriptor(), EPOLLOUT);
      timer_.set_timeout(timeout_);
      return;
    }
    routes_->last_error = describe_error(error_number);
  }
  socket_.close();
  report_result();
}

void Connector::finish_attempt(int error_number) {
  watcher_.stop();
  timer_.cancel();
  if (error_number == 0) {
    report_result();
    return;
  }
  routes_->last_error = describe_error(error_number);
  start_next_attempt();
}

void Connector::report_result() {
  const ResultCallback callback = std::move(callback_);
  const std::string error = std::move(routes_->last_error);
  callback(std::move(socket_), error);
}

}  // namespace tallytree::net
