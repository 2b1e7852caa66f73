#include "server/config/cluster_config.h"

#include <fmt/core.h>

#include <algorithm>

#include "server/config/host.h"

namespace tallytree {

const NodeConfig& get_node_config(const ClusterConfig& cluster, NodeId id) {
  const auto node = std::find_if(cluster.nodes.begin(), cluster.nodes.end(),
                                 [id](const NodeConfig& candidate) { return candidate.id == id; });
  if (node == cluster.nodes.end()) {
    throw ConfigError(
        fmt::format("the configuration has no [[node]] with id '{}'", format_node_id(id)));
  }
  return *node;
}

TreeConfig create_tree_config(const ClusterConfig& cluster, NodeId id) {
  return {.id = id,
          .parents = get_node_config(cluster, id).parents,
          .shard_count = count_shards(cluster),
          .routing = cluster.routing,
          .tuning = cluster.tuning,
          .group_sizes = get_group_sizes(cluster)};
}

bool uses_client_tls(const ClusterConfig& cluster, const NodeConfig& node) {
  return !cluster.plaintext_clients && (cluster.tls_on_loopback || !is_loopback_host(node.listen));
}

std::vector<NamedPort> list_ports(const NodeConfig& node) {
  std::vector<NamedPort> ports = {
      {"http_port", node.http_port}, {"peer_port", node.peer_port}, {"resp_port", node.resp_port}};
  std::erase_if(ports, [](const NamedPort& port) { return port.number == 0; });
  return ports;
}

std::optional<std::string> find_shared_port_conflict(const ClusterConfig& cluster) {
  const auto [http_port, resp_port] = get_shared_ports(cluster.client_port);
  for (const NodeConfig& node : cluster.nodes) {
    for (const auto& [key, number] : list_ports(node)) {
      if (cluster.client_port != 0 && (number == http_port || number == resp_port)) {
        return fmt::format("the client ports {} and {} include the {} of {}", http_port, resp_port,
                           key, format_node_id(node.id));
      }
    }
  }
  return std::nullopt;
}

GroupSizes get_group_sizes(const ClusterConfig& cluster) {
  GroupSizes sizes;
  for (const NodeConfig& node : cluster.nodes) {
    if (is_replica(node.id) && node.id.index >= kDefaultReplicaCount) {
      (node.id.role == Role::kRoot ? sizes.root : sizes.shard) = kMaxReplicaCount;
    }
  }
  return sizes;
}

std::vector<std::vector<NodeId>> list_groups(const ClusterConfig& cluster) {
  std::vector<std::vector<NodeId>> groups;
  for (const NodeConfig& node : cluster.nodes) {
    if (is_replica(node.id)) {
      (node.id.index == 0 ? groups.emplace_back() : groups.back()).push_back(node.id);
    }
  }
  return groups;
}

std::uint8_t count_shards(const ClusterConfig& cluster) {
  return static_cast<std::uint8_t>(list_nodes(cluster, Role::kShard).size() /
                                   get_group_sizes(cluster).shard);
}

std::vector<NodeId> list_removed_nodes(const ClusterConfig& cluster, Role role) {
  std::vector<NodeId> ids;
  std::ranges::copy_if(cluster.removed_nodes, std::back_inserter(ids),
                       [role](NodeId id) { return id.role == role; });
  return ids;
}

std::vector<NodeId> list_nodes(const ClusterConfig& cluster, std::optional<Role> role) {
  std::vector<NodeId> ids;
  for (const NodeConfig& node : cluster.nodes) {
    if (!role || node.id.role == *role) {
      ids.push_back(node.id);
    }
  }
  return ids;
}

std::string format_storage_id(const ClusterConfig& cluster, NodeId replica) {
  const std::uint32_t generation = get_node_config(cluster, replica).generation;
  return generation == 0 ? cluster.cluster_id
                         : fmt::format("{} generation {}", cluster.cluster_id, generation);
}

std::string format_group(NodeId replica) {
  return replica.role == Role::kRoot ? "root" : fmt::format("shard-{}", replica.shard);
}

std::string_view format_routing(Routing routing) {
  return routing == Routing::kTree ? "tree" : "pyramid";
}

std::optional<Routing> parse_routing(std::string_view text) {
  for (const Routing routing : {Routing::kTree, Routing::kPyramid}) {
    if (text == format_routing(routing)) {
      return routing;
    }
  }
  return std::nullopt;
}

}  // namespace tallytree
