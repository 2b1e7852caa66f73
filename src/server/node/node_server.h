#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "io/net/event_loop.h"
#include "io/net/peer_transport.h"
#include "io/storage/disk_probe.h"
#include "protocol/raft/log_store.h"
#include "server/api/gateway_service.h"
#include "server/auth/token_store.h"
#include "server/config/cluster_config.h"
#include "server/http/server.h"
#include "server/node/alarm_meter.h"
#include "server/node/memory_monitor.h"
#include "server/node/node_certificates.h"
#include "server/node/node_driver.h"
#include "server/node/node_snapshot.h"
#include "server/node/restart_settings.h"
#include "server/node/run_node.h"
#include "server/node/sale_ranking.h"
#include "server/node/shared_port_lock.h"
#include "server/node/wakeup_monitor.h"
#include "server/pipeline/client_server.h"

namespace tallytree {

class ReplicaNode;

// One node of any role: its protocol logic, connected to its ports and its data directory. Destroy
// it between iterations of the loop. Not thread-safe.
class NodeServer {
 public:
  // Binds the ports and replays the log. `handle_drained` runs once, when a drain has finished.
  // Throws ConfigError, TokenError, net::NetworkError or storage::StorageError.
  NodeServer(net::EventLoop& loop, const NodeOptions& options, const ClusterConfig& cluster,
             net::Callback handle_drained);

  // Fails the readiness check, and calls begin_drain: on a serving gateway after the configured
  // drain period, and otherwise at once.
  void begin_drain_period();
  // A gateway first answers its clients, and then waits until its receipts are committed. A leader
  // transfers its role. Each step has a timeout. Idempotent.
  void begin_drain();
  // Reloads tokens, certificates, the parents, the shards and the addresses of peers. Each part
  // that fails is reported and keeps its previous value.
  void reload_configuration();
  [[nodiscard]] NodeSnapshot create_snapshot() const;

 private:
  enum class State : std::uint8_t {
    kServing,
    kInDrainPeriod,
    kDrainingClients,
    kDrainingNode,
    kDrained
  };

  void create_gateway();
  void create_replica(const ClusterConfig& cluster);
  void add_operational_routes();
  [[nodiscard]] metrics::UsageSample sample_usage();
  // Listens on the ports that the host's gateways share while this one can serve.
  void update_shared_ports();
  // Ends the connections of the shared ports once another gateway has served those for a while
  // without this one. Redis clients would otherwise retry here for as long as it is cut off.
  void release_shared_connections();
  void advance_drain();
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] const net::TlsContext* get_client_tls() const;
  void reload_cluster_config();
  void apply_tree(TreeConfig tree);
  // Disconnects the former parents once every request that they can hold has expired.
  void check_former_parents();
  // Listens on the http_port and peer_port of `node` beside those of this process's start, because
  // peers and commands use the reloaded ports before this node restarts.
  void open_changed_ports(const NodeConfig& node);
  void reload_certificates();

  net::EventLoop& loop_;
  NodeOptions options_;
  // Without `nodes`, which a gateway should not keep in memory.
  ClusterConfig settings_;
  NodeConfig node_config_;
  // NodeConfig::listen, resolved once: a later lookup would block the event loop, and can fail.
  std::string listen_address_;
  TreeConfig tree_config_;
  net::Callback handle_drained_;
  State state_ = State::kServing;
  RestartSettings restart_settings_;
  // The names of those that the configuration file had changed at the last reload.
  std::vector<std::string> changed_settings_;
  std::vector<std::string> reload_errors_;
  // The changed http_port on which open_changed_ports listens.
  std::optional<std::uint16_t> additional_http_port_;

  NodeCertificates certificates_;
  TokenStore tokens_;
  net::PeerTransport transport_;
  WallTime started_at_;
  // The end of the replay, when the node starts to dial its peers.
  TimePoint start_time_;
  // These five only on a replica.
  ReplicaNode* replica_ = nullptr;
  std::unique_ptr<raft::LogStore> store_;
  std::optional<storage::DiskProbe> disk_probe_;
  std::optional<MemoryMonitor> memory_monitor_;
  std::optional<WakeupMonitor> wakeup_monitor_;
  std::unique_ptr<ProtocolNode> node_;
  SaleRanking sale_ranking_;
  ClientServer clients_;
  http::Server http_server_;
  // Both only on a gateway.
  std::optional<GatewayService> gateway_service_;
  std::optional<AlarmMeter> alarm_meter_;
  std::optional<NodeDriver> driver_;
  std::optional<net::BatchHook> drain_hook_;
  // When this gateway was last ready. Set only while it listens on the shared ports.
  std::optional<TimePoint> shared_port_ready_time_;
  // When release_shared_connections last found no other gateway, or kNever if it has nothing to do.
  TimePoint shared_port_vacant_time_ = kNever;
  std::optional<SharedPortLock> shared_port_lock_;
  net::Timer shared_port_timer_{loop_, [this] { update_shared_ports(); }};
  // When a former parent was last active.
  TimePoint former_parent_time_;
  net::Timer former_parent_timer_{loop_, [this] { check_former_parents(); }};
  net::Timer drain_timer_;
  net::Timer drain_period_timer_{loop_, [this] { begin_drain(); }};
};

}  // namespace tallytree
