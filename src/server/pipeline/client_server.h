#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "io/net/listener.h"
#include "io/net/tls_context.h"
#include "io/net/unauthenticated_pool.h"
#include "server/pipeline/client_context.h"
#include "server/pipeline/connection_memory.h"
#include "server/pipeline/load_shedder.h"
#include "server/pipeline/parse_budget.h"

namespace tallytree {

class ClientConnection;
class ClientServer;

// The arguments of ClientConnection's constructor.
struct AcceptedConnection {
  ClientServer& server;
  ConnectionId id;
  net::Socket socket;
  const net::TlsContext* tls;
  net::PortSharing sharing;
};

// Owns a node's HTTP and RESP listeners and connections, and routes each completion to its
// connection. Destroy it after the last iteration of the event loop. Not thread-safe.
class ClientServer {
 public:
  using ConnectionFactory = std::function<std::unique_ptr<ClientConnection>(AcceptedConnection)>;

  explicit ClientServer(net::EventLoop& loop, const ClientLimits& limits = create_operator_limits(
                                                  net::read_resource_limits()));
  ClientServer(const ClientServer&) = delete;
  ClientServer& operator=(const ClientServer&) = delete;
  ~ClientServer();

  // `tls` is null for plaintext; it must outlive this object and may be reassigned. Returns the
  // bound port. Throws net::NetworkError.
  std::uint16_t listen(const net::Endpoint& endpoint, const net::TlsContext* tls,
                       ConnectionFactory factory,
                       net::PortSharing sharing = net::PortSharing::kExclusive);
  // Closes the exclusive listener of `port`, and keeps the connections that it has accepted.
  void close_listener(std::uint16_t port);
  // Leaves new connections to the other processes of each shared port.
  void close_shared_listeners();
  // Ends the connections that the shared ports have accepted, as begin_drain does.
  void drain_shared_connections();
  // Closes the listeners, stops reading requests, and closes each connection after its replies. An
  // HTTP connection without a pending reply first serves one more request, unless it stays idle.
  void begin_drain();
  // Returns true once every reply is written and its delivery is reported.
  [[nodiscard]] bool is_drained() const;
  // Ends the RESP connections and event streams of revoked tokens. Call after TokenStore::reload.
  void close_revoked_connections();

  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }
  [[nodiscard]] std::size_t get_in_flight_count() const { return context_.in_flight_count; }
  [[nodiscard]] ClientStatistics get_statistics() const;
  // See ClientHandler::is_throttling_clients.
  [[nodiscard]] bool is_throttling_clients() const {
    return context_.loop.get_now() < context_.throttle_end_time;
  }
  [[nodiscard]] net::EventLoop& get_loop() const { return context_.loop; }

  // On a gateway, set before the first request. `port` must outlive the event loop's last run.
  void set_port(ClientPort& port) { context_.port = &port; }
  [[nodiscard]] ClientPort& get_port() const { return *context_.port; }
  void complete_claims(RequestToken token, ElementMask elements,
                       std::span<const ClaimResult> results);
  void complete_confirmations(RequestToken token, ElementMask elements,
                              std::span<const ClaimResult> results);
  // Precondition: the port has not completed the claim.
  [[nodiscard]] bool is_claim_awaited(RequestToken token) const;
  void complete_operation(RequestToken token, const OperationResult& result);

 private:
  friend class ClientConnection;

  // For ClientConnection.
  // Counts a connection as authenticated, or returns false if its limit is reached.
  [[nodiscard]] bool admit_connection(bool is_operator);
  // Returns the number of connections that customer_pool_ may have now.
  [[nodiscard]] std::size_t get_customer_quota() const;
  [[nodiscard]] LoadShedder::Load get_load() const;
  void replace_memory(const ConnectionMemory& old_memory, const ConnectionMemory& new_memory);
  // Enforces ClientLimits::max_total_buffered_size. May close the calling connection.
  void evict_connections();
  // Precondition: memory_ still includes the connection.
  void schedule_destruction(ConnectionId id);

  void accept_connection(net::Socket socket, const net::TlsContext* tls, net::PortSharing sharing,
                         const ConnectionFactory& factory);
  [[nodiscard]] ClientConnection* find_connection(RequestToken token) const;
  void close_listeners(std::vector<std::unique_ptr<net::Listener>>& listeners);
  void check_connections();
  // Returns an estimate for all connections, including their idle state.
  [[nodiscard]] std::size_t get_memory_size() const;
  void release_heap();
  void destroy_closed_connections();

  ClientContext context_;
  net::UnauthenticatedPool unauthenticated_pool_;
  // The connections that have presented only customer tokens. Their source is the customer, so one
  // with many connections loses its own first.
  net::UnauthenticatedPool customer_pool_;
  LoadShedder shedder_;
  ParseBudget parse_budget_{context_.loop};
  std::size_t authenticated_count_ = 0;
  ConnectionMemory memory_;
  // The largest get_memory_size at a close, since the last release_heap that had an effect.
  std::size_t peak_memory_size_ = 0;
  ConnectionId last_connection_id_ = 0;
  std::vector<std::unique_ptr<net::Listener>> listeners_;
  std::vector<std::unique_ptr<net::Listener>> shared_listeners_;
  // After their close_after_handshakes.
  std::vector<std::unique_ptr<net::Listener>> closing_listeners_;
  bool is_draining_ = false;
  boost::unordered_flat_map<ConnectionId, std::unique_ptr<ClientConnection>> connections_;
  // The last result of find_connection, because one connection's claims come in runs.
  mutable ClientConnection* last_connection_ = nullptr;
  std::vector<ConnectionId> closed_connection_ids_;
  net::DeferredTask destruction_task_;
  net::Timer timeout_timer_;
  net::Timer eviction_timer_;
};

}  // namespace tallytree
