#pragma once

#include <cstdint>
#include <filesystem>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/node_id.h"
#include "tree/tree_config.h"

namespace tallytree {

// Invalid user input. The message names the file, the line and the cause.
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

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
};

// The contents of cluster.toml.
struct ClusterConfig {
  std::string cluster_id;
  // Holds ca.crt, <node id>.crt, <node id>.key and the *.token files.
  std::filesystem::path secrets_directory;
  bool plaintext_clients = false;
  Routing routing = Routing::kTree;
  std::vector<NodeConfig> nodes;
};

// Throws ConfigError.
[[nodiscard]] ClusterConfig load_cluster_config(const std::filesystem::path& path);
// Throws ConfigError if `id` is not in `cluster`.
[[nodiscard]] const NodeConfig& get_node_config(const ClusterConfig& cluster, NodeId id);
[[nodiscard]] TreeConfig create_tree_config(const ClusterConfig& cluster, NodeId id);
// Returns whether the node's http_port and resp_port use TLS.
[[nodiscard]] bool uses_client_tls(const ClusterConfig& cluster, const NodeConfig& node);

}  // namespace tallytree
