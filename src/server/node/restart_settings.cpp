#include "server/node/restart_settings.h"

#include <fmt/format.h>

namespace tallytree {

RestartSettings get_restart_settings(const ClusterConfig& cluster, NodeId id) {
  const NodeConfig& node = get_node_config(cluster, id);
  const GroupSizes sizes = get_group_sizes(cluster);
  return {{"listen", node.listen},
          {"http_port", fmt::to_string(node.http_port)},
          {"peer_port", fmt::to_string(node.peer_port)},
          {"resp_port", fmt::to_string(node.resp_port)},
          {"client_port", fmt::to_string(id.role == Role::kGateway ? cluster.client_port : 0)},
          {"generation", fmt::to_string(node.generation)},
          {"group_sizes", fmt::format("{} {}", sizes.root, sizes.shard)},
          {"routing", std::string(format_routing(cluster.routing))},
          {"commit_interval_us", fmt::to_string(cluster.tuning.commit_interval.count())},
          {"hedge_delay_ms", fmt::to_string(cluster.tuning.hedge_delay.count())},
          {"plaintext_clients", fmt::to_string(cluster.plaintext_clients)},
          {"secrets_directory", cluster.secrets_directory.string()}};
}

std::vector<std::string> list_changed_settings(const RestartSettings& current,
                                               const RestartSettings& next) {
  std::vector<std::string> names;
  for (const auto& [name, value] : current) {
    if (next.at(name) != value) {
      names.emplace_back(name);
    }
  }
  return names;
}

}  // namespace tallytree
