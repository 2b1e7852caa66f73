#include "admin/plan/planner.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <set>

#include "admin/plan/certificate_authority.h"
#include "admin/plan/parent_assignment.h"
#include "admin/plan/placement.h"
#include "admin/plan/shape.h"
#include "server/config/host.h"

namespace tallytree {
namespace {

constexpr std::size_t kClusterIdByteCount = 8;

NodeConfig& get_mutable_node(ClusterConfig& cluster, NodeId id) {
  const auto index = &get_node_config(cluster, id) - cluster.nodes.data();
  return cluster.nodes[static_cast<std::size_t>(index)];
}

// Extends `levels` to `shape` and returns the ids of all nodes that `cluster` does not have yet.
std::vector<NodeId> allocate_node_ids(const ClusterConfig& cluster, const Shape& shape,
                                      Levels& levels) {
  std::vector<NodeId> ids;
  const auto add_group = [&](Role role, std::uint32_t shard) {
    for (std::uint32_t index = 0; index < shape.group_sizes.get_size(role); ++index) {
      ids.push_back({role, static_cast<std::uint8_t>(shard), static_cast<std::uint16_t>(index)});
    }
  };
  if (cluster.nodes.empty()) {
    add_group(Role::kRoot, 0);
  }
  for (std::uint32_t shard = count_shards(cluster); shard < shape.shard_count; ++shard) {
    add_group(Role::kShard, shard);
  }
  std::map<Role, std::uint16_t> next_indexes;
  for (const NodeConfig& node : cluster.nodes) {
    next_indexes[node.id.role] = node.id.index + 1;
  }
  for (const NodeId id : cluster.removed_nodes) {
    next_indexes[id.role] = std::max<std::uint16_t>(next_indexes[id.role], id.index + 1);
  }
  const auto fill_level = [&](std::vector<NodeId>& level, Role role, std::size_t size) {
    while (level.size() < size) {
      if (next_indexes[role] == UINT16_MAX) {
        throw ConfigError(
            fmt::format("the plan has used all {} {} ids", UINT16_MAX, format_role(role)));
      }
      ids.push_back(level.emplace_back(NodeId{role, 0, next_indexes[role]++}));
    }
  };
  levels.resize(shape.combiner_counts.size() + 1);
  for (std::size_t level = 1; level < levels.size(); ++level) {
    fill_level(levels[level], Role::kCombiner, shape.combiner_counts[level - 1]);
  }
  fill_level(levels.front(), Role::kGateway, shape.gateway_count);
  return ids;
}

void place_nodes(ClusterConfig& cluster, std::vector<NodeId> ids, const PlanOptions& options) {
  std::map<Role, std::vector<Host>> hosts_by_role;
  for (const Role role : {Role::kRoot, Role::kShard, Role::kCombiner, Role::kGateway}) {
    hosts_by_role[role] = parse_hosts(get_role_hosts(options, role));
  }
  // Pinned nodes have fewer choices, so they are placed first.
  std::stable_partition(ids.begin(), ids.end(),
                        [&](NodeId id) { return options.pinned_hosts.contains(id.role); });
  for (const NodeId id : ids) {
    if (hosts_by_role[id.role].empty()) {
      throw ConfigError(fmt::format("no host for {}; expected --hosts or --{}-hosts",
                                    format_node_id(id), format_role(id.role)));
    }
    place_node(cluster.nodes, id, hosts_by_role[id.role]);
  }
  std::sort(cluster.nodes.begin(), cluster.nodes.end(),
            [](const NodeConfig& left, const NodeConfig& right) { return left.id < right.id; });
}

// A `parent_count` of 0 selects the default of the cluster's routing.
void link_levels(ClusterConfig& cluster, const Levels& levels, std::size_t parent_count,
                 bool may_reassign) {
  if (parent_count == 0) {
    parent_count = cluster.routing == Routing::kTree ? 2 : 3;
  }
  std::vector<NodeConfig*> children;
  for (const std::vector<NodeId>& level : levels) {
    std::vector<NodeConfig*> nodes;
    nodes.reserve(level.size());
    for (const NodeId id : level) {
      nodes.push_back(&get_mutable_node(cluster, id));
    }
    if (!children.empty()) {
      assign_parents(children, nodes, parent_count, may_reassign);
    }
    children = std::move(nodes);
  }
  for (NodeConfig* node : children) {
    node->parents.clear();
  }
}

void check_reachability(const ClusterConfig& cluster) {
  const std::string& first_host = cluster.nodes.front().host;
  for (const NodeConfig& node : cluster.nodes) {
    if (is_loopback_host(node.host) != is_loopback_host(first_host)) {
      throw ConfigError(
          fmt::format("hosts {} and {} cannot reach each other: only one is a loopback address",
                      first_host, node.host));
    }
  }
}

NodeConfig& change_host(ClusterConfig& cluster, const NodeMove& move) {
  Host host = parse_hosts(std::array{move.host_entry}).front();
  for (const NodeConfig& other : cluster.nodes) {
    if (other.host == host.name && host.zone.empty()) {
      host.zone = other.zone;
    }
  }
  NodeConfig& node = get_mutable_node(cluster, move.id);
  if (node.host == host.name) {
    throw ConfigError(fmt::format("{} is already on {}", format_node_id(move.id), host.name));
  }
  node.host = node.listen = host.name;
  node.zone = host.zone;
  return node;
}

}  // namespace

ClusterConfig create_plan(const PlanOptions& options) {
  ClusterConfig cluster{.cluster_id = generate_random_hex(kClusterIdByteCount),
                        .plaintext_clients = options.plaintext_clients,
                        .tls_on_loopback = options.tls_on_loopback,
                        .routing = options.routing,
                        .tuning = options.tuning};
  extend_plan(cluster, options);
  return cluster;
}

void extend_plan(ClusterConfig& cluster, const PlanOptions& options) {
  const Shape shape = derive_shape(options, get_shape(cluster));
  Levels levels = list_levels(cluster);
  const std::uint8_t existing_shard_count = count_shards(cluster);
  place_nodes(cluster, allocate_node_ids(cluster, shape, levels), options);
  for (NodeConfig& node : cluster.nodes) {
    if (node.id.role == Role::kShard && node.id.shard >= existing_shard_count) {
      node.generation = cluster.shard_generation;
    }
  }
  check_reachability(cluster);
  assign_ports(cluster.nodes, options.base_port);
  link_levels(cluster, levels, options.parent_count,
              options.peak_rate > 0 || !options.combiner_counts.empty());
}

void shrink_plan(ClusterConfig& cluster, const PlanOptions& options) {
  const Shape shape = derive_smaller_shape(options, get_shape(cluster));
  if (std::erase_if(cluster.nodes, [&shape](const NodeConfig& node) {
        return node.id.role == Role::kShard && node.id.shard >= shape.shard_count;
      }) > 0) {
    ++cluster.shard_generation;
  }
  Levels levels = list_levels(cluster);
  for (std::size_t level = 1; level < levels.size(); ++level) {
    const std::size_t size =
        level <= shape.combiner_counts.size() ? shape.combiner_counts[level - 1] : 0;
    for (; levels[level].size() > size; levels[level].pop_back()) {
      get_mutable_node(cluster, levels[level].back()).is_retiring = true;
    }
  }
  levels.resize(shape.combiner_counts.size() + 1);
  link_levels(cluster, levels, get_node_config(cluster, levels.front().front()).parents.size(),
              false);
}

void remove_nodes(ClusterConfig& cluster, std::span<const std::string> targets) {
  for (const std::string& target : targets) {
    bool is_found = false;
    for (const NodeConfig& node : cluster.nodes) {
      if (node.host != target && format_node_id(node.id) != target) {
        continue;
      }
      if (node.id.role != Role::kGateway && !node.is_retiring) {
        throw ConfigError(
            fmt::format("--remove {} includes {}, which is not a gateway or a retiring combiner; "
                        "retire that node with --shrink, or move it with --move",
                        target, format_node_id(node.id)));
      }
      cluster.removed_nodes.insert(node.id);
      is_found = true;
    }
    if (!is_found) {
      throw ConfigError(
          fmt::format("--remove must be a host or a node of the plan, got '{}'", target));
    }
  }
  std::erase_if(cluster.nodes, [&cluster](const NodeConfig& node) {
    return cluster.removed_nodes.contains(node.id);
  });
  for (NodeConfig& node : cluster.nodes) {
    std::erase_if(node.parents, [&](NodeId id) { return cluster.removed_nodes.contains(id); });
  }
  if (list_nodes(cluster, Role::kGateway).empty()) {
    throw ConfigError("--remove must leave at least one gateway");
  }
}

void move_nodes(ClusterConfig& cluster, std::span<const NodeMove> moves,
                std::optional<std::uint16_t> base_port) {
  const std::uint16_t first_port = base_port.value_or(get_base_port(cluster.nodes));
  std::set<std::uint16_t> gateway_ports;
  for (const NodeConfig& node : cluster.nodes) {
    if (node.id.role == Role::kGateway) {
      gateway_ports.insert({node.http_port, node.resp_port});
    }
  }
  for (const NodeMove& move : moves) {
    NodeConfig& node = change_host(cluster, move);
    if (base_port || has_port_conflict(cluster.nodes, node)) {
      node.http_port = node.peer_port = node.resp_port = 0;
    }
  }
  check_reachability(cluster);
  assign_ports(cluster.nodes, first_port, gateway_ports);
}

}  // namespace tallytree
