#include "admin/plan/shape.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "admin/plan/placement.h"

namespace tallytree {
namespace {

// journal/planner.md and journal/leader-balancing.md explain these constants.
constexpr double kAttemptsPerShard = 500'000;
// Without combiners, each shard adds a link to every gateway; see journal/sizing.md.
constexpr double kAttemptsPerDirectShard = 1'000'000;
constexpr double kAttemptsPerCombiner = 750'000;
constexpr double kGatewaysPerCombiner = 20;
// Nodes on one host share its cores and its disk, so fewer and larger ones are faster; see
// journal/rounds.md.
constexpr double kAttemptsPerLocalShard = 750'000;
constexpr double kGatewaysPerLocalCombiner = 50;
constexpr double kLocalCombinerCount = 16;
constexpr double kCombinersPerCombiner = 8;
constexpr std::uint32_t kMaxTopLevelSize = 50;
constexpr std::uint32_t kMinLevelSize = 2;
constexpr std::uint32_t kMaxLevelSize = 1000;

std::uint32_t divide_rounding_up(double dividend, double divisor, std::uint32_t min_value,
                                 std::uint32_t max_value) {
  return static_cast<std::uint32_t>(
      std::clamp<double>(std::ceil(dividend / divisor), min_value, max_value));
}

bool is_single_host(const PlanOptions& options) {
  std::set<std::string> names;
  for (const Role role : {Role::kRoot, Role::kShard, Role::kCombiner, Role::kGateway}) {
    for (const Host& host : parse_hosts(get_role_hosts(options, role))) {
      names.insert(host.name);
    }
  }
  return names.size() == 1;
}

std::vector<std::uint32_t> derive_combiner_counts(const PlanOptions& options,
                                                  const Shape& existing_shape) {
  const std::vector<std::uint32_t>& existing = existing_shape.combiner_counts;
  const bool has_combiner_option = options.routing == Routing::kPyramid ||
                                   options.parent_count != 0 ||
                                   options.pinned_hosts.contains(Role::kCombiner);
  const bool is_new_plan = existing_shape.gateway_count == 0;
  if (existing.empty() && options.gateway_count <= kMaxTopLevelSize &&
      !(is_new_plan && has_combiner_option)) {
    return {};
  }
  const std::uint32_t count_for_rate =
      divide_rounding_up(options.peak_rate, kAttemptsPerCombiner, kMinLevelSize,
                         std::clamp(options.gateway_count, kMinLevelSize, kMaxTopLevelSize));
  double gateways_per_combiner = kGatewaysPerCombiner;
  if (is_single_host(options)) {
    gateways_per_combiner = std::clamp(options.gateway_count / kLocalCombinerCount,
                                       kGatewaysPerCombiner, kGatewaysPerLocalCombiner);
  }
  std::vector<std::uint32_t> counts = {divide_rounding_up(
      options.gateway_count, gateways_per_combiner, count_for_rate, kMaxLevelSize)};
  while (existing.empty() ? counts.back() > kMaxTopLevelSize : counts.size() < existing.size()) {
    counts.push_back(
        divide_rounding_up(counts.back(), kCombinersPerCombiner, count_for_rate, kMaxLevelSize));
  }
  for (std::size_t level = 0; level < existing.size(); ++level) {
    counts[level] = std::max(counts[level], existing[level]);
  }
  return counts;
}

double select_shard_rate(const PlanOptions& options, const Shape& shape) {
  if (shape.combiner_counts.empty()) {
    return kAttemptsPerDirectShard;
  }
  return is_single_host(options) ? kAttemptsPerLocalShard : kAttemptsPerShard;
}

void check_count(std::string_view option, std::uint32_t count, std::uint32_t existing_count,
                 std::uint32_t min_count, std::uint32_t max_count) {
  if (count < min_count || count > max_count) {
    throw ConfigError(
        fmt::format("{} must be from {} to {}, got {}", option, min_count, max_count, count));
  }
  if (count < existing_count) {
    throw ConfigError(fmt::format("{} is {}, but the plan already has {}; --extend only adds nodes",
                                  option, count, existing_count));
  }
}

std::uint32_t derive_group_size(Role role, std::uint32_t count, const Shape& existing) {
  const std::uint32_t existing_count = existing.group_sizes.get_size(role);
  if (count == 0) {
    return existing_count;
  }
  if (!is_valid_group_size(count)) {
    throw ConfigError(
        fmt::format("--{}-replicas must be 3 or 5, got {}", format_role(role), count));
  }
  if (existing.shard_count > 0 && count != existing_count) {
    throw ConfigError(
        fmt::format("--{}-replicas is {}, but the plan has {}; the size of a group cannot change",
                    format_role(role), count, existing_count));
  }
  return count;
}

// Returns the number of combiners above `node`, following primary parents.
std::size_t get_depth(const ClusterConfig& cluster, const NodeConfig& node) {
  std::size_t depth = 0;
  for (const NodeConfig* ancestor = &node; !ancestor->parents.empty(); ++depth) {
    ancestor = &get_node_config(cluster, ancestor->parents.front());
  }
  return depth;
}

}  // namespace

Shape derive_shape(const PlanOptions& options, const Shape& existing) {
  Shape shape{options.gateway_count,
              options.combiner_counts,
              options.shard_count,
              {derive_group_size(Role::kRoot, options.root_replica_count, existing),
               derive_group_size(Role::kShard, options.shard_replica_count, existing)}};
  check_count("--gateways", shape.gateway_count, existing.gateway_count, 1, kMaxGatewayCount);
  if (shape.combiner_counts.empty()) {
    shape.combiner_counts = derive_combiner_counts(options, existing);
  } else if (shape.combiner_counts == get_combiner_option({})) {
    shape.combiner_counts.clear();
    check_count("--gateways with --combiners 0", shape.gateway_count, 0, 1, kMaxTopLevelSize);
  }
  const std::size_t level_count = shape.combiner_counts.size();
  const bool is_extension = !existing.combiner_counts.empty();
  if (is_extension && level_count != existing.combiner_counts.size()) {
    throw ConfigError(fmt::format("--combiners has {} levels, but the plan has {}", level_count,
                                  existing.combiner_counts.size()));
  }
  if (level_count > kMaxCombinerLevelCount) {
    throw ConfigError(fmt::format("--combiners has {} levels, but the limit is {}", level_count,
                                  kMaxCombinerLevelCount));
  }
  for (std::size_t level = 0; level < level_count; ++level) {
    check_count("--combiners", shape.combiner_counts[level],
                is_extension ? existing.combiner_counts[level] : 0, kMinLevelSize, kMaxLevelSize);
  }
  if (shape.shard_count == 0) {
    shape.shard_count = divide_rounding_up(options.peak_rate, select_shard_rate(options, shape),
                                           std::max(existing.shard_count, 1U), kMaxShardCount);
  }
  check_count("--shards", shape.shard_count, existing.shard_count, 1, kMaxShardCount);
  return shape;
}

Shape derive_smaller_shape(const PlanOptions& options, const Shape& existing) {
  Shape shape = existing;
  if (options.shard_count != 0) {
    check_count("--shards with --shrink", options.shard_count, 0, 1, existing.shard_count);
    shape.shard_count = options.shard_count;
  }
  if (options.combiner_counts.empty()) {
    return shape;
  }
  shape.combiner_counts = options.combiner_counts;
  if (shape.combiner_counts == get_combiner_option({})) {
    shape.combiner_counts.clear();
  }
  if (shape.combiner_counts.size() > existing.combiner_counts.size()) {
    throw ConfigError(fmt::format("--combiners has {} levels, but the plan has {}",
                                  shape.combiner_counts.size(), existing.combiner_counts.size()));
  }
  for (std::size_t level = 0; level < shape.combiner_counts.size(); ++level) {
    check_count("--combiners with --shrink", shape.combiner_counts[level], 0, kMinLevelSize,
                existing.combiner_counts[level]);
  }
  const std::uint32_t top_size =
      shape.combiner_counts.empty() ? shape.gateway_count : shape.combiner_counts.back();
  if (shape.combiner_counts.size() < existing.combiner_counts.size() &&
      top_size > kMaxTopLevelSize) {
    throw ConfigError(
        fmt::format("--combiners leaves {} nodes without a parent, but the limit is {}", top_size,
                    kMaxTopLevelSize));
  }
  return shape;
}

std::vector<std::uint32_t> get_combiner_option(const Shape& shape) {
  return shape.combiner_counts.empty() ? std::vector<std::uint32_t>{0} : shape.combiner_counts;
}

Levels list_levels(const ClusterConfig& cluster) {
  Levels levels;
  for (const NodeConfig& node : cluster.nodes) {
    if (node.id.role == Role::kCombiner && !node.is_retiring) {
      const std::size_t depth = get_depth(cluster, node);
      levels.resize(std::max(levels.size(), depth + 1));
      levels[depth].push_back(node.id);
    }
  }
  levels.push_back(list_nodes(cluster, Role::kGateway));
  std::reverse(levels.begin(), levels.end());
  return levels;
}

Shape get_shape(const ClusterConfig& cluster) {
  const Levels levels = list_levels(cluster);
  Shape shape{.gateway_count = static_cast<std::uint32_t>(levels.front().size()),
              .shard_count = count_shards(cluster),
              .group_sizes = get_group_sizes(cluster)};
  for (std::size_t level = 1; level < levels.size(); ++level) {
    shape.combiner_counts.push_back(static_cast<std::uint32_t>(levels[level].size()));
  }
  return shape;
}

}  // namespace tallytree
