#pragma once

#include <array>
#include <bit>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "io/net/address_cache.h"
#include "io/net/background_worker.h"
#include "io/net/cpu_usage_reader.h"
#include "io/net/listener.h"
#include "io/net/log_limiter.h"
#include "io/net/peer_connection.h"
#include "io/net/shared_memory.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree::net {

struct NodeIdHash {
  std::size_t operator()(NodeId id) const { return std::bit_cast<std::uint32_t>(id); }
};
template <class T>
using NodeMap = boost::unordered_flat_map<NodeId, T, NodeIdHash>;
using PeerEndpoints = NodeMap<Endpoint>;

struct TransportConfig {
  NodeId id;
  std::string cluster_id;
  // The IP address to listen on and to connect from.
  std::string listen_host;
  // Not set on a node that accepts no peers. Port 0 selects a free port.
  std::optional<std::uint16_t> listen_port;
  // The peers to keep a connection open to. Any other node with a valid certificate may connect
  // if its role allows it, so children can be added without changing their parents' configuration.
  std::vector<NodeId> dialed_peers;
  // Has an entry for each dialed peer. A node with an entry needs a certificate for that host, so
  // that its previous host cannot also act as the node after a move.
  PeerEndpoints endpoints;
  // Refused, although their certificates are valid.
  std::set<NodeId> removed_peers;
  WriterMode writer_mode = WriterMode::kNever;
};

// Totals since construction.
struct ConnectionCounts {
  std::uint64_t lost_count = 0;
  // Accepted connections that failed before authentication.
  std::uint64_t refused_count = 0;
  std::uint64_t protocol_error_count = 0;
};

// An older process with the id of a connected peer.
struct DuplicatePeer {
  NodeId id;
  std::string address;
};

// The server's Environment: keeps one authenticated connection per peer, and passes its events to
// a ProtocolNode. Not thread-safe.
class PeerTransport final : public Environment, private PeerObserver {
 public:
  // `tls` has TlsRole::kPeer. Throws NetworkError if the port cannot be bound.
  PeerTransport(EventLoop& loop, const TransportConfig& config, TlsContext tls);
  ~PeerTransport() override;

  // Starts dialing. Call once, before the loop runs; `node` must outlive the loop's last iteration.
  void start(ProtocolNode& node);
  // Replaces config.dialed_peers. Closes the connections of the peers that enter or leave the list
  // before it returns, and dials from the event loop. Precondition: each has an endpoint by then.
  void set_dialed_peers(std::span<const NodeId> peers);
  // Adds or replaces entries of config.endpoints, and closes the connections of moved nodes.
  void update_endpoints(const PeerEndpoints& endpoints);
  // Accepts peers on `port` beside config.listen_port, and no longer on the port of an earlier
  // call. Throws NetworkError. Precondition: config.listen_port was set.
  void set_additional_port(std::uint16_t port);
  // Replaces config.removed_peers, and closes their connections.
  void set_removed_peers(std::set<NodeId> peers);
  // Also closes the connections whose certificates the CAs of `tls` do not accept.
  void update_tls(TlsContext tls);

  void send_frame(NodeId peer, ByteView frame) override;
  void send_deferred_frame(NodeId peer, DeferredFrame frame) override;
  [[nodiscard]] bool is_writable(NodeId peer) const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  [[nodiscard]] CpuUsage read_cpu_usage() override { return cpu_usage_.read_usage(); }
  [[nodiscard]] SharedSegment map_shared_memory(std::uint64_t id, std::size_t size) override {
    return shared_memory_.map_segment(id, size);
  }
  void run_in_background(Callback task) override { worker_.submit_task(std::move(task)); }
  [[nodiscard]] std::uint64_t generate_random() override;
  void close_connections() override;

  // Precondition: config.listen_port was set.
  [[nodiscard]] std::uint16_t get_port() const { return listener_->get_port(); }
  [[nodiscard]] std::size_t get_peer_count() const { return peers_.size(); }
  [[nodiscard]] const TrafficMeter& get_traffic() const { return context_.traffic; }
  [[nodiscard]] const ConnectionCounts& get_connection_counts() const { return counts_; }
  // Returns the dialed peers that have no authenticated connection, in order.
  [[nodiscard]] std::vector<NodeId> list_disconnected_peers() const;
  // Returns those that were refused within the last second, and so are still running.
  [[nodiscard]] std::vector<DuplicatePeer> list_duplicate_peers() const;

 private:
  struct Dialer;
  struct DuplicateRefusal {
    std::string address;
    TimePoint time;
  };

  [[nodiscard]] std::optional<std::string> check_peer(
      const PeerConnection& connection) const override;
  [[nodiscard]] PeerHello create_hello(NodeId peer) const override;
  [[nodiscard]] std::optional<std::string> admit_process(const PeerConnection& connection,
                                                         const PeerHello& hello) override;
  void handle_authentication(PeerConnection& connection) override;
  void handle_frame(NodeId peer, ByteView frame) override;
  void handle_failure(PeerConnection& connection, const std::string& cause,
                      bool is_protocol_error) override;

  void accept_connection(Socket socket);
  void dial_peer(NodeId peer);
  void add_handshake(std::unique_ptr<PeerConnection> connection);
  void log_dial_failure(NodeId peer, const std::string& address, const std::string& cause,
                        bool is_protocol_error);
  [[nodiscard]] std::unique_ptr<Listener> create_listener(std::uint16_t port);
  void schedule_redial(Dialer& dialer);
  void close_outdated_connections();
  [[nodiscard]] bool is_inbound_allowed(NodeId peer) const;

  PeerContext context_;
  std::string listen_host_;
  PeerEndpoints endpoints_;
  AddressCache address_cache_{context_.loop};
  std::set<NodeId> removed_peers_;
  ProtocolNode* node_ = nullptr;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Listener> additional_listener_;
  NodeMap<std::unique_ptr<Dialer>> dialers_;
  // Each connection is in exactly one of these two maps.
  std::map<const PeerConnection*, std::unique_ptr<PeerConnection>> handshakes_;
  NodeMap<std::unique_ptr<PeerConnection>> peers_;
  ConnectionCounts counts_;
  CpuUsageReader cpu_usage_;
  SharedMemoryDirectory shared_memory_{context_.loop};
  BackgroundWorker worker_{context_.loop};
  // Separate, so that unauthenticated connections cannot suppress the messages about peers.
  LogLimiter peer_log_{300};
  LogLimiter refusal_log_{10};
  std::array<std::uint64_t, 32> random_values_{};
  std::size_t random_value_count_ = 0;
  ProcessId process_{get_wall_time(), generate_random()};
  std::map<NodeId, DuplicateRefusal> duplicate_refusals_;
  bool is_fenced_ = false;
  Timer fence_timer_{context_.loop, [this] { close_outdated_connections(); }};
};

}  // namespace tallytree::net
