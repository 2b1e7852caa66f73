#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/node_id.h"
#include "protocol/tree/tree_config.h"
#include "server/config/config_error.h"

namespace tallytree {

class TomlReader;

inline constexpr std::size_t kMaxCombinerLevelCount = 4;
// Twice the time in which the health check of examples/haproxy.cfg removes a gateway.
inline constexpr Duration kDefaultDrainPeriod = 2s;
// With the other steps of a stop, below TimeoutStopSec of the systemd unit.
inline constexpr Duration kMaxDrainPeriod = 60s;

// One [[node]] table. A port that does not apply to the role is 0.
struct NodeConfig {
  NodeId id;
  std::string host;
  // The address to listen on and to open peer connections from; equals `host` unless overridden.
  std::string listen;
  std::string zone;
  std::uint16_t http_port = 0;
  std::uint16_t peer_port = 0;
  std::uint16_t resp_port = 0;
  std::vector<NodeId> parents;
  // Of a shard replica: the cluster's shard_generation when its shard was added.
  std::uint32_t generation = 0;
  // Of a combiner: its children are leaving it, and it can then be removed.
  bool is_retiring = false;
};

// The contents of cluster.toml.
struct ClusterConfig {
  std::string cluster_id;
  // Holds ca.crt, <node id>.crt, <node id>.key, the *.token or *.token-hash files, and the
  // *.signing-key files.
  std::filesystem::path secrets_directory;
  bool plaintext_clients = false;
  bool tls_on_loopback = false;
  // The operator's own certificate chain and key for the http_port and resp_port of gateways. Both
  // are empty if gateways present their node certificates.
  std::filesystem::path client_certificate_file;
  std::filesystem::path client_key_file;
  // For commands that connect to gateways with that certificate: the name that it is valid for
  // (each gateway's host if empty) and its issuer (the system's certificates if empty).
  std::string client_tls_name;
  std::filesystem::path client_ca_file;
  // Unless 0, the first of the ports that the gateways of each host share; see get_shared_ports.
  std::uint16_t client_port = 0;
  // The origins whose pages may read the responses of gateways. If it is empty, CORS is off.
  std::vector<std::string> allowed_origins;
  Routing routing = Routing::kTree;
  TreeTuning tuning;
  // Of each replica, in bytes. 0 selects the default of MemoryMonitor.
  std::uint64_t memory_budget = 0;
  // How long a gateway keeps serving after SIGTERM, while it fails its readiness check.
  Duration drain_period = kDefaultDrainPeriod;
  // The leaders of all groups gather in the first of these zones that has a healthy replica.
  std::vector<std::string> leader_zones;
  // Sorted by id.
  std::vector<NodeConfig> nodes;
  // Their certificates stay valid, so nodes refuse them by id, and no new node gets such an id.
  // Only gateways and combiners.
  std::set<NodeId> removed_nodes;
  // Counts the retirements of shards. A shard that is added again has the same node ids, but must
  // not mix its log with that of the retired one.
  std::uint32_t shard_generation = 0;
};

struct NamedPort {
  // The key in cluster.toml.
  std::string_view key;
  std::uint16_t number = 0;

  friend bool operator==(const NamedPort&, const NamedPort&) = default;
};

// Throws ConfigError.
[[nodiscard]] ClusterConfig load_cluster_config(const std::filesystem::path& path);
// Throws ConfigError if `id` is not in `cluster`.
[[nodiscard]] const NodeConfig& get_node_config(const ClusterConfig& cluster, NodeId id);
[[nodiscard]] TreeConfig create_tree_config(const ClusterConfig& cluster, NodeId id);
// Returns whether the node's http_port and resp_port use TLS.
[[nodiscard]] bool uses_client_tls(const ClusterConfig& cluster, const NodeConfig& node);
// Returns the ports that apply to the role of `node`.
[[nodiscard]] std::vector<NamedPort> list_ports(const NodeConfig& node);
// Returns the ports for HTTP and for RESP.
[[nodiscard]] inline std::array<std::uint16_t, 2> get_shared_ports(std::uint16_t client_port) {
  return {client_port, static_cast<std::uint16_t>(client_port + 1)};
}
// Returns a description of the first node that has a shared port as one of its own, or nullopt.
[[nodiscard]] std::optional<std::string> find_shared_port_conflict(const ClusterConfig& cluster);
// Returns the default sizes for a cluster without nodes.
[[nodiscard]] GroupSizes get_group_sizes(const ClusterConfig& cluster);
// Returns the replicas of the root, and then those of each shard.
[[nodiscard]] std::vector<std::vector<NodeId>> list_groups(const ClusterConfig& cluster);
[[nodiscard]] std::uint8_t count_shards(const ClusterConfig& cluster);
// Returns the removed_nodes with `role`.
[[nodiscard]] std::vector<NodeId> list_removed_nodes(const ClusterConfig& cluster, Role role);
// Returns the ids of the nodes with `role`, or of all nodes.
[[nodiscard]] std::vector<NodeId> list_nodes(const ClusterConfig& cluster,
                                             std::optional<Role> role = {});

// Returns what the data directory of `replica` stores as its cluster id. It includes the
// generation.
[[nodiscard]] std::string format_storage_id(const ClusterConfig& cluster, NodeId replica);
// Returns "root" or "shard-S" for the Raft group of `replica`.
[[nodiscard]] std::string format_group(NodeId replica);
[[nodiscard]] std::string_view format_routing(Routing routing);
[[nodiscard]] std::optional<Routing> parse_routing(std::string_view text);
// Reads the optional keys `hedge_delay_ms` and `commit_interval_us`. Throws ConfigError.
[[nodiscard]] TreeTuning read_tree_tuning(const TomlReader& table);

}  // namespace tallytree
