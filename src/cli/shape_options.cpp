#include "cli/shape_options.h"

#include <fmt/core.h>

#include "admin/plan/shape.h"

namespace tallytree {
namespace {

constexpr double kMaxPeakRate = 1e9;
constexpr double kMaxParentCount = 16;

template <typename T>
void apply_option(const T& value, T& target) {
  if (value != T{}) {
    target = value;
  }
}

}  // namespace

void add_shape_options(Command& command, ShapeOptions& options) {
  command.add_option("--gateways", options.gateway_count, "The number of gateways")
      .set_range(1, kMaxGatewayCount);
  command.add_option("--peak-rate", options.peak_rate, "Claims and hold changes per second at peak")
      .set_range(1, kMaxPeakRate);
  command.add_option("--hosts", options.hosts, "Comma-separated HOST or HOST@ZONE entries");
  command.add_option("--shards", options.shard_count, "The number of shards; derived by default")
      .set_range(1, kMaxShardCount);
  command.add_option("--root-replicas", options.root_replica_count, "3 (default) or 5")
      .set_range(kDefaultReplicaCount, kMaxReplicaCount);
  command.add_option("--shard-replicas", options.shard_replica_count, "3 (default) or 5")
      .set_range(kDefaultReplicaCount, kMaxReplicaCount);
  command.add_option("--combiners", options.combiner_counts,
                     "Combiners per level, lowest first, such as 100,13, or 0; derived by default");
  command.add_option("--routing", options.routing, "tree (default) or pyramid");
  command
      .add_option("--parents", options.parent_count,
                  "Parents per child; by default 2, or 3 with pyramid routing")
      .set_range(2, kMaxParentCount);
  command
      .add_option("--base-port", options.base_port,
                  fmt::format("Each host's first port; by default {}", kDefaultBasePort))
      .set_range(1, UINT16_MAX);
  command.add_flag("--plaintext-clients", options.plaintext_clients,
                   "Serve HTTP and RESP without TLS, for use behind a proxy");
}

PlanOptions apply_shape_options(const ShapeOptions& options, PlanOptions defaults) {
  apply_option(options.gateway_count, defaults.gateway_count);
  apply_option(options.peak_rate, defaults.peak_rate);
  apply_option(options.shard_count, defaults.shard_count);
  apply_option(options.root_replica_count, defaults.root_replica_count);
  apply_option(options.shard_replica_count, defaults.shard_replica_count);
  apply_option(options.combiner_counts, defaults.combiner_counts);
  apply_option(options.parent_count, defaults.parent_count);
  apply_option(options.base_port, defaults.base_port);
  apply_option(options.hosts, defaults.hosts);
  apply_option(options.plaintext_clients, defaults.plaintext_clients);
  if (!options.routing.empty()) {
    const std::optional<Routing> routing = parse_routing(options.routing);
    if (!routing) {
      throw ConfigError(
          fmt::format("--routing must be tree or pyramid, got '{}'", options.routing));
    }
    defaults.routing = *routing;
  }
  return defaults;
}

}  // namespace tallytree
