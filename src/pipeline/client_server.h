#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "gateway/client_port.h"
#include "metrics/histogram.h"
#include "net/event_loop.h"
#include "net/listener.h"
#include "net/tls_context.h"

namespace tallytree {

class ClientConnection;
class ClientServer;

using ConnectionId = std::uint32_t;

// docs/api.md states the defaults.
struct ClientLimits {
  std::size_t max_connection_count = 20'000;
  std::size_t max_in_flight_count = 16'384;
  // While all connections together exceed max_total_in_flight_count, each may have only
  // reduced_in_flight_count requests in flight.
  std::size_t max_total_in_flight_count = 262'144;
  std::size_t reduced_in_flight_count = 16;
  // Bounds one connection's unwritten output, and separately its queued replies.
  std::size_t max_output_size = std::size_t{128} << 10U;
  // When the unparsed input and unwritten replies of all connections exceed this, the connections
  // that hold the most are closed.
  std::size_t max_total_buffered_size = std::size_t{256} << 20U;
  // The idle timeout before the first request with a valid token.
  Duration authentication_timeout = 60s;
  // Without a request in flight or a subscription.
  Duration idle_timeout = 1h;
  // For an incomplete request, and for output that the client does not read.
  Duration stall_timeout = 10s;
  // From the arrival of a claim that is held behind a read.
  Duration request_timeout = 2s;
  Duration timeout_check_interval = 1s;
};

// Totals since the process started.
struct ClientStatistics {
  std::uint64_t accepted_connection_count = 0;
  std::uint64_t refused_connection_count = 0;
  // Indexed by Status.
  std::array<std::uint64_t, static_cast<std::size_t>(Status::kUnavailable) + 1> claim_counts{};
  // From the arrival of a claim to its completion.
  metrics::Histogram claim_latency;
};

// The arguments of ClientConnection's constructor.
struct AcceptedConnection {
  ClientServer& server;
  ConnectionId id;
  net::Socket socket;
  const net::TlsContext* tls;
};

// Owns a node's HTTP and RESP listeners and connections, and routes each completion to its
// connection. Destroy it after the last iteration of the event loop. Not thread-safe.
class ClientServer {
 public:
  using ConnectionFactory = std::function<std::unique_ptr<ClientConnection>(AcceptedConnection)>;

  explicit ClientServer(net::EventLoop& loop, const ClientLimits& limits = {});
  ClientServer(const ClientServer&) = delete;
  ClientServer& operator=(const ClientServer&) = delete;
  ~ClientServer();

  // `tls` is null for plaintext; it must outlive this object and may be reassigned. Returns the
  // bound port. Throws net::NetworkError.
  std::uint16_t listen(const net::Endpoint& endpoint, const net::TlsContext* tls,
                       ConnectionFactory factory);
  // Closes the listeners, stops reading requests, and closes each connection after its replies.
  void begin_drain();
  // Returns true once every reply is written and its delivery is reported.
  [[nodiscard]] bool is_drained() const;
  // Ends the RESP connections and event streams of revoked tokens. Call after TokenStore::reload.
  void close_revoked_connections();

  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }
  [[nodiscard]] std::size_t get_in_flight_count() const { return in_flight_count_; }
  [[nodiscard]] const ClientStatistics& get_statistics() const { return statistics_; }
  [[nodiscard]] net::EventLoop& get_loop() const { return loop_; }

  // On a gateway, set before the first request. `port` must outlive the event loop's last run.
  void set_port(ClientPort& port) { port_ = &port; }
  [[nodiscard]] ClientPort& get_port() const { return *port_; }
  void complete_claim(RequestToken token, const ClaimResult& result);
  void complete_operation(RequestToken token, const OperationResult& result);

 private:
  friend class ClientConnection;

  void accept_connection(net::Socket socket, const net::TlsContext* tls,
                         const ConnectionFactory& factory);
  [[nodiscard]] ClientConnection* find_connection(RequestToken token) const;
  void check_connections();
  void evict_connections();
  void destroy_closed_connections();

  net::EventLoop& loop_;
  ClientLimits limits_;
  ClientPort* port_ = nullptr;
  ClientStatistics statistics_;
  std::size_t in_flight_count_ = 0;
  std::size_t buffered_size_ = 0;
  ConnectionId last_connection_id_ = 0;
  std::vector<std::unique_ptr<net::Listener>> listeners_;
  boost::unordered_flat_map<ConnectionId, std::unique_ptr<ClientConnection>> connections_;
  std::vector<ConnectionId> closed_connection_ids_;
  net::DeferredTask destruction_task_;
  net::Timer timeout_timer_;
  net::Timer eviction_timer_;
};

}  // namespace tallytree
