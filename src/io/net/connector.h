#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/net/event_loop.h"
#include "io/net/socket.h"
#include "io/net/tls_context.h"

namespace tallytree::net {

struct ConnectOptions {
  // A DNS name is resolved on another thread.
  Endpoint endpoint;
  // The local address to connect from; empty lets the kernel choose.
  std::string source_host;
  // The time limit for the TCP handshake with each address of the endpoint.
  Duration timeout = 10s;
  // For Stream: the name that the server's certificate must be valid for; endpoint.host if empty.
  std::string tls_name;
  // For Stream: the session to resume.
  TlsTicket tls_ticket;
  // For Stream. An urgent socket is in two epoll instances, which its peer pays for with each
  // write.
  Urgency urgency = Urgency::kUrgent;
  // The IP addresses of endpoint.host. If empty, they are looked up.
  std::vector<std::string> addresses;
};

// Resolves an endpoint and opens a TCP connection to the first of its addresses that accepts.
// Destruction cancels the attempt. Not thread-safe.
class Connector {
 public:
  // Receives a connected socket, or a closed one and the cause. Runs once, from the event loop,
  // and may destroy the connector.
  using ResultCallback = std::function<void(Socket socket, const std::string& error)>;

  Connector(EventLoop& loop, const ConnectOptions& options, ResultCallback callback);
  Connector(const Connector&) = delete;
  Connector& operator=(const Connector&) = delete;
  ~Connector();

 private:
  struct Routes;

  static void resolve_routes(const ConnectOptions& options, Routes& routes);
  void start_next_attempt();
  void finish_attempt(int error_number);
  void report_result();

  Duration timeout_;
  ResultCallback callback_;
  // Shared with the resolver thread, which writes to it before the first attempt starts.
  std::shared_ptr<Routes> routes_;
  Socket socket_;
  Watcher watcher_;
  Timer timer_;
  DeferredTask start_task_;
};

}  // namespace tallytree::net
