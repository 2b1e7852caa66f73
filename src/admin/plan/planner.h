// Computes cluster configurations in memory. Every function throws ConfigError on invalid options.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "admin/plan/plan_options.h"
#include "server/config/cluster_config.h"

namespace tallytree {

// Returns a configuration with a random cluster id and no secrets_directory.
[[nodiscard]] ClusterConfig create_plan(const PlanOptions& options);

// Adds nodes until `cluster` has the shape of `options`. Existing nodes keep their hosts and ports.
// They also keep their parents, unless `options` has a peak_rate or combiner_counts.
// options.routing and options.plaintext_clients are ignored.
void extend_plan(ClusterConfig& cluster, const PlanOptions& options);

// Applies options.shard_count and options.combiner_counts, unless they are 0 and empty. Removes the
// highest shards. Marks the highest combiners as retiring, and gives their children other parents.
void shrink_plan(ClusterConfig& cluster, const PlanOptions& options);

// Removes the gateways and retiring combiners that `targets` name, each by its id or by a host that
// runs only such nodes.
void remove_nodes(ClusterConfig& cluster, std::span<const std::string> targets);

struct NodeMove {
  NodeId id;
  // "host" or "host@zone".
  std::string host_entry;
};

// Moves nodes to other hosts. Each keeps its ports unless its new host already uses one of them or
// `base_port` is set. A node other than a gateway never gets new ports that a gateway has anywhere.
void move_nodes(ClusterConfig& cluster, std::span<const NodeMove> moves,
                std::optional<std::uint16_t> base_port = {});

}  // namespace tallytree
