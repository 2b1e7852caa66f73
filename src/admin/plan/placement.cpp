#include "admin/plan/placement.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>
#include <tuple>

#include "server/config/host.h"

namespace tallytree {
namespace {

struct NodeCounts {
  // Replicas of the same group, or combiners or gateways like the node being placed.
  std::size_t sibling_count = 0;
  std::size_t role_count = 0;
  std::size_t total_count = 0;
};

// Returns true if a majority of `group` has the same `field`.
bool has_majority_in_one(const ClusterConfig& cluster, const std::vector<NodeId>& group,
                         std::string NodeConfig::*field) {
  std::map<std::string_view, std::size_t> counts;
  return std::ranges::any_of(group, [&](NodeId id) {
    return ++counts[get_node_config(cluster, id).*field] > group.size() / 2;
  });
}

bool shares_any_host(const ClusterConfig& cluster, const std::vector<NodeId>& group) {
  std::set<std::string_view> hosts;
  return std::ranges::any_of(
      group, [&](NodeId id) { return !hosts.insert(get_node_config(cluster, id).host).second; });
}

}  // namespace

std::vector<Host> parse_hosts(std::span<const std::string> entries) {
  std::vector<Host> hosts;
  std::set<std::string> names;
  for (const std::string& entry : entries) {
    const std::size_t separator = entry.find('@');
    const bool has_zone = separator != std::string::npos;
    Host host{entry.substr(0, separator), has_zone ? entry.substr(separator + 1) : ""};
    if (!is_valid_host(host.name) || (has_zone && host.zone.empty())) {
      throw ConfigError(fmt::format(
          "invalid host '{}'; expected an IP address or a DNS name, optionally with @zone", entry));
    }
    if (host.name == "0.0.0.0" || host.name == "::") {
      throw ConfigError(fmt::format(
          "invalid host '{}'; expected the address at which other nodes reach the host", entry));
    }
    if (!names.insert(host.name).second) {
      throw ConfigError(fmt::format("duplicate host '{}'", host.name));
    }
    hosts.push_back(std::move(host));
  }
  return hosts;
}

void place_node(std::vector<NodeConfig>& nodes, NodeId id, std::span<const Host> hosts) {
  boost::unordered_flat_map<std::string_view, NodeCounts> host_counts;
  boost::unordered_flat_map<std::string_view, NodeCounts> zone_counts;
  for (const NodeConfig& node : nodes) {
    for (NodeCounts* counts : {&host_counts[node.host], &zone_counts[node.zone]}) {
      const bool has_same_role = node.id.role == id.role;
      counts->sibling_count += has_same_role && node.id.shard == id.shard ? 1 : 0;
      counts->role_count += has_same_role ? 1 : 0;
      ++counts->total_count;
    }
  }
  const auto get_cost = [&](const Host& host) {
    const NodeCounts on_host = host_counts[host.name];
    const NodeCounts in_zone = zone_counts[host.zone];
    return std::tuple(on_host.sibling_count, is_replica(id) ? in_zone.sibling_count : 0,
                      on_host.total_count, in_zone.role_count);
  };
  const Host& host = *std::min_element(
      hosts.begin(), hosts.end(),
      [&](const Host& left, const Host& right) { return get_cost(left) < get_cost(right); });
  nodes.push_back({.id = id, .host = host.name, .listen = host.name, .zone = host.zone});
}

void assign_ports(std::vector<NodeConfig>& nodes, std::uint16_t base_port,
                  const std::set<std::uint16_t>& gateway_ports) {
  struct HostPorts {
    std::set<std::uint32_t> used_ports;
    std::uint32_t next_port = 0;
  };
  std::map<std::string, HostPorts> host_ports;
  for (const NodeConfig& node : nodes) {
    HostPorts& ports = host_ports[node.host];
    ports.used_ports.insert({node.http_port, node.peer_port, node.resp_port});
    ports.next_port = base_port;
  }
  const auto allocate_port = [&](const std::string& host) {
    HostPorts& ports = host_ports[host];
    while (ports.used_ports.contains(ports.next_port)) {
      ++ports.next_port;
    }
    if (ports.next_port > UINT16_MAX) {
      throw ConfigError(
          fmt::format("--base-port {} leaves too few ports for the nodes on {}", base_port, host));
    }
    return static_cast<std::uint16_t>(ports.next_port++);
  };
  for (const bool is_gateway : {true, false}) {
    for (NodeConfig& node : nodes) {
      if (node.http_port == 0 && (node.id.role == Role::kGateway) == is_gateway) {
        node.http_port = allocate_port(node.host);
        (is_gateway ? node.resp_port : node.peer_port) = allocate_port(node.host);
      }
    }
    for (auto& [host, ports] : host_ports) {
      ports.used_ports.insert(gateway_ports.begin(), gateway_ports.end());
    }
  }
}

std::uint16_t get_base_port(std::span<const NodeConfig> nodes) {
  std::uint16_t base_port = UINT16_MAX;
  for (const NodeConfig& node : nodes) {
    base_port = std::min(base_port, node.http_port);
  }
  return base_port;
}

bool has_port_conflict(std::span<const NodeConfig> nodes, const NodeConfig& node) {
  std::set<std::uint16_t> used_ports;
  for (const NodeConfig& other : nodes) {
    if (other.host == node.host && other.id != node.id) {
      used_ports.insert({other.http_port, other.peer_port, other.resp_port});
    }
  }
  const std::vector<NamedPort> ports = list_ports(node);
  return std::any_of(ports.begin(), ports.end(),
                     [&](const NamedPort& port) { return used_ports.contains(port.number); });
}

std::vector<std::string> list_placement_warnings(const ClusterConfig& cluster) {
  std::vector<std::string> warnings;
  if (is_loopback_host(cluster.nodes.front().host)) {
    return warnings;
  }
  const bool has_zones = std::ranges::any_of(cluster.nodes, [&](const NodeConfig& node) {
    return node.zone != cluster.nodes.front().zone;
  });
  for (const std::vector<NodeId>& group : list_groups(cluster)) {
    const bool shares_host = has_majority_in_one(cluster, group, &NodeConfig::host);
    if (shares_host || (has_zones && has_majority_in_one(cluster, group, &NodeConfig::zone))) {
      warnings.push_back(fmt::format("replicas of {0} share a {1}; losing that {1} stops the group",
                                     format_group(group.front()), shares_host ? "host" : "zone"));
    } else if (shares_any_host(cluster, group)) {
      warnings.push_back(fmt::format(
          "two replicas of {} share a host; losing its disk can lose commits, and no other replica "
          "can restart while it is down",
          format_group(group.front())));
    }
  }
  return warnings;
}

}  // namespace tallytree
