// Implements load_cluster_config.
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <regex>
#include <set>

#include "server/config/cluster_config.h"
#include "server/config/host.h"
#include "server/config/leader_placement.h"
#include "server/config/toml_reader.h"

namespace tallytree {
namespace {

constexpr std::size_t kMaxClusterIdSize = 64;

struct ParsedNode {
  NodeConfig config;
  TomlReader table;
};
using ParsedNodes = std::map<NodeId, ParsedNode>;

NodeId read_node_id(const TomlReader& table, std::string_view key, const std::string& text) {
  const std::optional<NodeId> id = parse_node_id(text);
  if (!id) {
    table.throw_error(key, fmt::format("invalid node id '{}' in '{}'; expected root-R, shard-S-R, "
                                       "combiner-N or gateway-N, with R from 0 to 2",
                                       text, key));
  }
  return *id;
}

std::string read_host(const TomlReader& table, std::string_view key,
                      std::optional<std::string> default_value = {}) {
  std::string host = table.get_string(key, std::move(default_value));
  if (!is_valid_host(host)) {
    table.throw_error(key,
                      fmt::format("'{}' must be an IP address or a DNS name, got '{}'", key, host));
  }
  return host;
}

std::uint16_t read_port(const TomlReader& table, std::string_view key) {
  return static_cast<std::uint16_t>(table.get_integer(key, 1, UINT16_MAX));
}

// Fails if the table has `key` although `is_applicable` is false. Returns `is_applicable`.
bool check_applicable(const TomlReader& table, std::string_view key, bool is_applicable) {
  if (!is_applicable && table.has_key(key)) {
    table.throw_error(
        key, fmt::format("'{}' does not apply to the role '{}'", key, table.get_string("role")));
  }
  return is_applicable;
}

NodeConfig read_node(const TomlReader& table) {
  table.check_keys({"id", "role", "shard", "host", "listen", "zone", "http_port", "peer_port",
                    "resp_port", "parents", "generation", "retiring"});
  NodeConfig node;
  const std::string id = table.get_string("id");
  node.id = read_node_id(table, "id", id);
  const Role role = node.id.role;
  if (const std::string text = table.get_string("role"); text != format_role(role)) {
    table.throw_error(
        "role", fmt::format("'role' of {} must be '{}', got '{}'", id, format_role(role), text));
  }
  if (check_applicable(table, "shard", role == Role::kShard) &&
      table.get_integer("shard", 0, kMaxShardCount - 1) != node.id.shard) {
    table.throw_error("shard", fmt::format("'shard' of {} must be {}", id, node.id.shard));
  }
  node.host = read_host(table, "host");
  node.listen = read_host(table, "listen", node.host);
  node.zone = table.get_string("zone", "");
  node.http_port = read_port(table, "http_port");
  if (check_applicable(table, "peer_port", role != Role::kGateway)) {
    node.peer_port = read_port(table, "peer_port");
  }
  if (check_applicable(table, "resp_port", role == Role::kGateway)) {
    node.resp_port = read_port(table, "resp_port");
  }
  check_applicable(table, "generation", role == Role::kShard);
  node.generation = static_cast<std::uint32_t>(table.get_integer("generation", 0, INT32_MAX, 0));
  check_applicable(table, "retiring", role == Role::kCombiner);
  node.is_retiring = table.get_boolean("retiring", false);
  check_applicable(table, "parents", !is_replica(node.id));
  for (const std::string& parent : table.get_strings("parents")) {
    node.parents.push_back(read_node_id(table, "parents", parent));
  }
  return node;
}

void check_ports(const ParsedNodes& nodes) {
  std::map<std::pair<std::string_view, std::uint16_t>, NodeId> port_users;
  for (const auto& [id, node] : nodes) {
    const NodeConfig& config = node.config;
    for (const auto& [key, port] : list_ports(config)) {
      const auto [user, is_new] = port_users.try_emplace({config.host, port}, id);
      if (!is_new) {
        node.table.throw_error(key, fmt::format("port {} on {} is already used by {}", port,
                                                config.host, format_node_id(user->second)));
      }
    }
  }
}

void check_groups(const TomlReader& document, const ParsedNodes& nodes) {
  std::uint8_t last_shard = 0;
  bool has_gateway = false;
  for (const auto& [id, node] : nodes) {
    last_shard = std::max(last_shard, id.shard);
    has_gateway = has_gateway || id.role == Role::kGateway;
  }
  const auto check_group = [&](Role role, std::uint8_t shard) {
    const bool has_five = std::ranges::any_of(nodes, [role](const auto& node) {
      return node.first.role == role && node.first.index >= kDefaultReplicaCount;
    });
    for (std::uint16_t index = 0; index < (has_five ? kMaxReplicaCount : kDefaultReplicaCount);
         ++index) {
      if (const NodeId id{role, shard, index}; !nodes.contains(id)) {
        const auto next = nodes.lower_bound({role, shard, 0});
        (next == nodes.end() ? document : next->second.table)
            .throw_error("id",
                         fmt::format("missing [[node]] with id '{}'; the root and each shard "
                                     "from 0 to {} need 3 replicas, or 5, the same in every shard",
                                     format_node_id(id), last_shard));
      } else if (const NodeConfig& first = nodes.at({role, shard, 0}).config;
                 nodes.at(id).config.generation != first.generation) {
        nodes.at(id).table.throw_error(
            "id", fmt::format("'generation' of {} must be {}, like that of {}", format_node_id(id),
                              first.generation, format_node_id(first.id)));
      }
    }
  };
  check_group(Role::kRoot, 0);
  for (std::uint8_t shard = 0; shard <= last_shard; ++shard) {
    check_group(Role::kShard, shard);
  }
  if (!has_gateway) {
    document.throw_error("node", "missing [[node]] with role 'gateway'");
  }
}

void check_parents(const ParsedNodes& nodes, const ParsedNode& node) {
  if (node.config.id.role == Role::kGateway && node.config.parents.empty() &&
      std::ranges::any_of(nodes, [](const auto& other) {
        return other.first.role == Role::kCombiner && !other.second.config.is_retiring;
      })) {
    node.table.throw_error(
        "parents", fmt::format("'parents' of {} must list a combiner, since the cluster has some",
                               format_node_id(node.config.id)));
  }
  std::set<NodeId> seen_parents;
  for (const NodeId parent : node.config.parents) {
    if (parent.role != Role::kCombiner || !nodes.contains(parent)) {
      node.table.throw_error("parents", fmt::format("parent '{}' is not a combiner in this file",
                                                    format_node_id(parent)));
    }
    if (nodes.at(parent).config.is_retiring && !node.config.is_retiring) {
      node.table.throw_error("parents",
                             fmt::format("parent '{}' is retiring", format_node_id(parent)));
    }
    if (!seen_parents.insert(parent).second) {
      node.table.throw_error("parents",
                             fmt::format("duplicate parent '{}'", format_node_id(parent)));
    }
  }
}

// Fails on a cycle too, because a cycle makes the number of levels unbounded.
void check_level_count(const ParsedNodes& nodes) {
  std::set<NodeId> ancestors;
  for (const auto& [id, node] : nodes) {
    if (id.role == Role::kCombiner) {
      ancestors.insert(id);
    }
  }
  for (std::size_t level = 0; level < kMaxCombinerLevelCount; ++level) {
    std::set<NodeId> parents;
    for (const NodeId id : ancestors) {
      const std::vector<NodeId>& node_parents = nodes.at(id).config.parents;
      parents.insert(node_parents.begin(), node_parents.end());
    }
    ancestors = std::move(parents);
  }
  // The first one with parents is on or below the cycle; the others are top-level combiners.
  for (const bool needs_parents : {true, false}) {
    for (const NodeId id : ancestors) {
      if (const ParsedNode& node = nodes.at(id); !needs_parents || !node.config.parents.empty()) {
        node.table.throw_error(
            "parents", fmt::format("'parents' form a cycle or more than {} combiner levels at {}",
                                   kMaxCombinerLevelCount, format_node_id(id)));
      }
    }
  }
}

std::vector<NodeConfig> read_nodes(const TomlReader& document) {
  ParsedNodes nodes;
  for (const TomlReader& table : document.get_tables("node")) {
    NodeConfig config = read_node(table);
    const NodeId id = config.id;
    if (!nodes.try_emplace(id, ParsedNode{std::move(config), table}).second) {
      table.throw_error("id", fmt::format("duplicate node id '{}'", format_node_id(id)));
    }
  }
  check_groups(document, nodes);
  check_ports(nodes);
  for (const auto& [id, node] : nodes) {
    check_parents(nodes, node);
  }
  check_level_count(nodes);

  std::vector<NodeConfig> configs;
  configs.reserve(nodes.size());
  for (const auto& [id, node] : nodes) {
    configs.push_back(node.config);
  }
  return configs;
}

void read_removed_nodes(const TomlReader& document, Role role, ClusterConfig& cluster) {
  const std::string key = fmt::format("removed_{}s", format_role(role));
  const std::vector<NodeId> existing_ids = list_nodes(cluster, role);
  for (const std::string& text : document.get_strings(key)) {
    const NodeId id = read_node_id(document, key, text);
    if (id.role != role || std::ranges::binary_search(existing_ids, id)) {
      document.throw_error(key, fmt::format("'{}' must list {}s without a [[node]], got '{}'", key,
                                            format_role(role), text));
    }
    cluster.removed_nodes.insert(id);
  }
}

// A gateway compares the Origin header exactly, so no other spelling of an origin would match.
std::vector<std::string> read_allowed_origins(const TomlReader& document) {
  constexpr std::string_view kKey = "allowed_origins";
  constexpr std::size_t kMaxOriginCount = 1000;
  constexpr std::size_t kMaxOriginSize = 300;
  std::vector<std::string> origins = document.get_strings(kKey);
  if (origins.size() > kMaxOriginCount) {
    document.throw_error(kKey, fmt::format("'{}' has more than {} origins", kKey, kMaxOriginCount));
  }
  const std::regex pattern(R"((?!http://.*:80$|https://.*:443$))"
                           R"([a-z][a-z0-9+.-]*://([a-z0-9._-]+|\[[0-9a-f:]+\])(:[1-9]\d{0,4})?)");
  for (const std::string& origin : origins) {
    if (origin.size() > kMaxOriginSize || !std::regex_match(origin, pattern)) {
      document.throw_error(
          kKey,
          fmt::format("'{}' must list origins such as \"https://shop.example\", in lower case "
                      "and without a path, a wildcard or a default port, got {:?}",
                      kKey, origin));
    }
  }
  return origins;
}

}  // namespace

ClusterConfig load_cluster_config(const std::filesystem::path& path) {
  const TomlReader document = TomlReader::parse_file(path);
  document.check_keys(
      {"cluster_id",        "secrets_directory", "plaintext_clients",  "tls_on_loopback",
       "routing",           "hedge_delay_ms",    "commit_interval_us", "client_certificate_file",
       "client_key_file",   "client_tls_name",   "client_ca_file",     "memory_budget_mib",
       "client_port",       "allowed_origins",   "drain_period_ms",    "removed_gateways",
       "removed_combiners", "shard_generation",  "leader_zones",       "node"});
  const auto read_path = [&](std::string_view key, const char* default_value) {
    const std::string text = document.get_string(key, default_value);
    std::filesystem::path result = std::filesystem::absolute(path).parent_path();
    // Paths are compared by component, so "./secrets/" must equal "secrets". Unlike
    // lexically_normal, this keeps "..", whose meaning depends on symbolic links.
    for (const std::filesystem::path& component : std::filesystem::path(text)) {
      if (!component.empty() && component != ".") {
        result /= component;
      }
    }
    return text.empty() ? std::filesystem::path() : result;
  };

  ClusterConfig cluster;
  cluster.cluster_id = document.get_string("cluster_id");
  if (cluster.cluster_id.empty() || cluster.cluster_id.size() > kMaxClusterIdSize) {
    document.throw_error("cluster_id",
                         fmt::format("'cluster_id' must have 1 to {} bytes", kMaxClusterIdSize));
  }
  cluster.secrets_directory = read_path("secrets_directory", "secrets");
  if (cluster.secrets_directory.empty()) {
    document.throw_error("secrets_directory", "'secrets_directory' must not be empty");
  }
  cluster.plaintext_clients = document.get_boolean("plaintext_clients", false);
  cluster.tls_on_loopback = document.get_boolean("tls_on_loopback", false);
  const std::string routing_name = document.get_string("routing", "tree");
  const std::optional<Routing> routing = parse_routing(routing_name);
  if (!routing) {
    document.throw_error(
        "routing", fmt::format("'routing' must be 'tree' or 'pyramid', got '{}'", routing_name));
  }
  cluster.routing = *routing;
  cluster.tuning = read_tree_tuning(document);
  cluster.client_certificate_file = read_path("client_certificate_file", "");
  cluster.client_key_file = read_path("client_key_file", "");
  if (cluster.client_certificate_file.empty() != cluster.client_key_file.empty()) {
    document.throw_error(
        cluster.client_key_file.empty() ? "client_certificate_file" : "client_key_file",
        "'client_certificate_file' and 'client_key_file' must be set together");
  }
  cluster.client_tls_name = document.get_string("client_tls_name", "");
  cluster.client_ca_file = read_path("client_ca_file", "");
  cluster.memory_budget =
      static_cast<std::uint64_t>(document.get_integer("memory_budget_mib", 0, INT32_MAX, 0)) << 20U;
  cluster.drain_period =
      document.get_integer("drain_period_ms", 0, kMaxDrainPeriod / 1ms, kDefaultDrainPeriod / 1ms) *
      1ms;
  cluster.allowed_origins = read_allowed_origins(document);
  cluster.nodes = read_nodes(document);
  read_removed_nodes(document, Role::kGateway, cluster);
  read_removed_nodes(document, Role::kCombiner, cluster);
  cluster.shard_generation =
      static_cast<std::uint32_t>(document.get_integer("shard_generation", 0, INT32_MAX, 0));
  cluster.leader_zones = document.get_strings("leader_zones");
  if (const auto error = find_leader_zone_error(cluster)) {
    document.throw_error("leader_zones", *error);
  }
  cluster.client_port =
      static_cast<std::uint16_t>(document.get_integer("client_port", 0, UINT16_MAX - 1, 0));
  if (const auto conflict = find_shared_port_conflict(cluster)) {
    document.throw_error("client_port", *conflict);
  }
  return cluster;
}

TreeTuning read_tree_tuning(const TomlReader& table) {
  return {table.get_integer("hedge_delay_ms", 0, 1000, TreeTuning().hedge_delay / 1ms) * 1ms,
          table.get_integer("commit_interval_us", kRaftInterval / 1us, 6000, kRaftInterval / 1us) *
              1us};
}

}  // namespace tallytree
