#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "protocol/tree/tree_config.h"

namespace tallytree {

inline constexpr std::uint16_t kDefaultBasePort = 7400;

// The inputs of create_plan.
struct PlanOptions {
  std::uint32_t gateway_count = 4;
  // Claim attempts per second over all gateways.
  double peak_rate = 100'000;
  // 0 derives the count from peak_rate.
  std::uint32_t shard_count = 0;
  // 3 or 5. 0 keeps the size of an existing plan, and otherwise means 3.
  std::uint32_t root_replica_count = 0;
  std::uint32_t shard_replica_count = 0;
  // The size of each combiner level, from the gateways' parents upwards. Derived if empty.
  // {0} makes the gateways children of the root and the shards.
  std::vector<std::uint32_t> combiner_counts;
  Routing routing = Routing::kTree;
  TreeTuning tuning;
  // The length of each `parents` list. 0 means 2 with tree routing and 3 with pyramid routing.
  std::uint32_t parent_count = 0;
  // Each entry is "host" or "host@zone".
  std::vector<std::string> hosts = {"127.0.0.1"};
  // Replaces `hosts` for the nodes of a role.
  std::map<Role, std::vector<std::string>> pinned_hosts;
  // Each host's ports are consecutive from this one: 2 per node.
  std::uint16_t base_port = kDefaultBasePort;
  bool plaintext_clients = false;
  bool tls_on_loopback = false;
};

// Returns the host entries on which nodes of `role` are placed.
[[nodiscard]] inline const std::vector<std::string>& get_role_hosts(const PlanOptions& options,
                                                                    Role role) {
  const auto pinned = options.pinned_hosts.find(role);
  return pinned == options.pinned_hosts.end() ? options.hosts : pinned->second;
}

}  // namespace tallytree
