// The number of nodes of each role.
#pragma once

#include <cstdint>
#include <vector>

#include "admin/plan/plan_options.h"
#include "server/config/cluster_config.h"

namespace tallytree {

inline constexpr std::uint32_t kMaxGatewayCount = 4000;

// Node ids by level: the gateways first and the top-level combiners last.
using Levels = std::vector<std::vector<NodeId>>;

struct Shape {
  std::uint32_t gateway_count = 0;
  // From the gateways' parents upwards. Empty if the cluster has no combiners.
  std::vector<std::uint32_t> combiner_counts;
  std::uint32_t shard_count = 0;
  GroupSizes group_sizes;
};

// Applies the explicit counts of `options` and derives the others. A derived count is at least the
// count in `existing`. Throws ConfigError if a count is out of range or smaller than in `existing`.
[[nodiscard]] Shape derive_shape(const PlanOptions& options, const Shape& existing = {});
// Applies the explicit shard and combiner counts of `options`. Throws ConfigError if a count is out
// of range or larger than in `existing`.
[[nodiscard]] Shape derive_smaller_shape(const PlanOptions& options, const Shape& existing);
// Returns the PlanOptions::combiner_counts that select the combiners of `shape`.
[[nodiscard]] std::vector<std::uint32_t> get_combiner_option(const Shape& shape);
[[nodiscard]] Levels list_levels(const ClusterConfig& cluster);
[[nodiscard]] Shape get_shape(const ClusterConfig& cluster);

}  // namespace tallytree
