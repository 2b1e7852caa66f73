#include "admin/plan/capacity.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <string_view>
#include <vector>

#include "admin/plan/shape.h"
#include "protocol/shard/state/ledger_memory.h"
#include "protocol/tree/quota.h"

namespace tallytree {
namespace {

constexpr double kMicrosecond = 1e-6;
constexpr double kMebibyte = 1 << 20U;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

// The CPU seconds per attempt, in the node's process.
constexpr double kGatewayCost = 0.5 * kMicrosecond;
constexpr double kManySalesGatewayCost = 2 * kMicrosecond;
constexpr double kCombinerCost = 0.3 * kMicrosecond;
constexpr double kLeaderCost = 0.7 * kMicrosecond;
// The part of kLeaderCost on the event loop.
constexpr double kLeaderLoopCost = 0.55 * kMicrosecond;
constexpr double kFollowerCost = 0.5 * kMicrosecond;
// The CPU seconds per connection: on a gateway's event loop without and with TLS, and on its
// handshake threads. See journal/one-connection-per-fan.md.
constexpr double kPlaintextConnectionCost = 60 * kMicrosecond;
constexpr double kTlsConnectionCost = 100 * kMicrosecond;
constexpr double kHandshakeThreadCost = 290 * kMicrosecond;
// The share of a host's cores that its nodes can use. The kernel's network and disk work takes
// some of the rest, and queues grow quickly above it.
constexpr double kMaxHostUtilization = 0.5;
constexpr double kMaxThreadUtilization = 0.8;
constexpr double kAttemptsPerGateway = 1'500'000;

// A key of 36 bytes and its void in one shard replica, and the share of a host's memory that its
// replicas' budgets allow together.
constexpr double kKeySize = 36 + 25 + kVoidMemorySize;
constexpr double kKeyMemoryFraction = 0.4;

// What a node uses under load, whatever the rate.
struct BaseUsage {
  double core_count = 0;
  double memory_size = 0;
};

BaseUsage get_base_usage(Role role) {
  if (role == Role::kGateway) {
    return {0.015, 24 * kMebibyte};
  }
  return {0.1, (role == Role::kShard ? 64 : 24) * kMebibyte};
}

// Nodes that divide `share` of all attempts among those of them that are alive. One of them, which
// can be any, pays `active_cost` for an attempt, and each other one `passive_cost`.
struct NodePool {
  std::vector<std::string_view> hosts;
  double share = 1;
  double active_cost = 0;
  double passive_cost = 0;
  bool is_raft_group = false;
  // On other threads than the event loop.
  double background_cost = 0;
};

double get_gateway_cost(const Workload& workload) {
  return (workload.sales == BusySales::kMany ? kManySalesGatewayCost : kGatewayCost) +
         workload.connection_fraction *
             (workload.has_tls ? kTlsConnectionCost : kPlaintextConnectionCost);
}

std::vector<NodePool> list_pools(const ClusterConfig& cluster, const Workload& workload) {
  std::vector<NodePool> pools;
  for (const std::vector<NodeId>& level : list_levels(cluster)) {
    NodePool pool{.active_cost = pools.empty() ? get_gateway_cost(workload) : kCombinerCost};
    for (const NodeId id : level) {
      pool.hosts.push_back(get_node_config(cluster, id).host);
    }
    pools.push_back(std::move(pool));
  }
  pools.front().background_cost =
      workload.has_tls ? workload.connection_fraction * kHandshakeThreadCost : 0;
  const std::size_t level_count = pools.size();
  const std::uint8_t shard_count = count_shards(cluster);
  pools.resize(level_count + shard_count,
               {{}, 1.0 / shard_count, kLeaderCost, kFollowerCost, true});
  for (const NodeConfig& node : cluster.nodes) {
    if (node.id.role == Role::kShard) {
      pools[level_count + node.id.shard].hosts.push_back(node.host);
    }
  }
  return pools;
}

struct HostUsage {
  BaseUsage base;
  // The CPU seconds per attempt of the whole cluster.
  double cost = 0;
  double shard_replica_count = 0;
};

struct ClusterUsage {
  std::map<std::string_view, HostUsage> hosts;
  // As HostUsage::cost, of the busiest gateway or combiner.
  double thread_cost = 0;
};

// Raises the costs in `usage` to those without `lost_host`, unless that loss stops a pool.
void add_host_loss(const std::vector<NodePool>& pools, std::string_view lost_host,
                   ClusterUsage& usage) {
  std::map<std::string_view, double> costs;
  double thread_cost = 0;
  for (const NodePool& pool : pools) {
    const auto size = static_cast<double>(pool.hosts.size());
    const double live_count = size - static_cast<double>(std::ranges::count(pool.hosts, lost_host));
    if (live_count <= (pool.is_raft_group ? size / 2 : 0)) {
      return;
    }
    const double cost =
        pool.share * (pool.active_cost + (live_count - 1) * pool.passive_cost) / live_count;
    thread_cost = std::max(thread_cost, pool.is_raft_group ? 0 : cost);
    for (const std::string_view host : pool.hosts) {
      costs[host] += host == lost_host ? 0 : cost + pool.background_cost / live_count;
    }
  }
  usage.thread_cost = std::max(usage.thread_cost, thread_cost);
  for (const auto& [host, cost] : costs) {
    usage.hosts[host].cost = std::max(usage.hosts[host].cost, cost);
  }
}

ClusterUsage estimate_usage(const ClusterConfig& cluster, const Workload& workload = {}) {
  ClusterUsage usage;
  for (const NodeConfig& node : cluster.nodes) {
    HostUsage& host = usage.hosts[node.host];
    host.base.core_count += get_base_usage(node.id.role).core_count;
    host.base.memory_size += get_base_usage(node.id.role).memory_size;
    host.shard_replica_count += node.id.role == Role::kShard ? 1 : 0;
  }
  const std::vector<NodePool> pools = list_pools(cluster, workload);
  add_host_loss(pools, {}, usage);
  for (const auto& [name, host] : usage.hosts) {
    add_host_loss(pools, name, usage);
  }
  return usage;
}

}  // namespace

double estimate_core_count(const ClusterConfig& cluster, double rate, const Workload& workload) {
  double core_count = 0;
  for (const auto& [name, host] : estimate_usage(cluster, workload).hosts) {
    core_count = std::max(core_count, host.base.core_count + host.cost * rate);
  }
  return core_count / kMaxHostUtilization;
}

double estimate_host_rate(const ClusterConfig& cluster, double core_count,
                          const Workload& workload) {
  double rate = kInfinity;
  for (const auto& [name, host] : estimate_usage(cluster, workload).hosts) {
    const double free_count = kMaxHostUtilization * core_count - host.base.core_count;
    if (free_count <= 0) {
      return 0;
    }
    rate = host.cost == 0 ? rate : std::min(rate, free_count / host.cost);
  }
  return rate;
}

double estimate_thread_rate(const ClusterConfig& cluster, const Workload& workload) {
  return std::min(kMaxThreadUtilization / estimate_usage(cluster, workload).thread_cost,
                  count_shards(cluster) * estimate_shard_rate());
}

double estimate_shard_rate() { return kPlannedLoadPercent / 100.0 / kLeaderLoopCost; }

double estimate_base_memory_size(const ClusterConfig& cluster) {
  double memory_size = 0;
  for (const auto& [name, host] : estimate_usage(cluster).hosts) {
    memory_size = std::max(memory_size, host.base.memory_size);
  }
  return memory_size;
}

double estimate_key_count(const ClusterConfig& cluster, double memory_size,
                          const SaleSettings& settings) {
  const double key_size =
      kKeySize + static_cast<double>(get_index_memory_size(settings) +
                                     (has_holds(settings) ? kHeldKeyMemorySize : 0));
  double key_count = kInfinity;
  for (const auto& [name, host] : estimate_usage(cluster).hosts) {
    if (host.shard_replica_count > 0) {
      const double free_size = std::max(0.0, memory_size - host.base.memory_size);
      key_count = std::min(key_count, kKeyMemoryFraction * free_size / key_size *
                                          count_shards(cluster) / host.shard_replica_count);
    }
  }
  return key_count;
}

std::uint32_t derive_gateway_count(const PlanOptions& options, const Workload& workload) {
  const double gateway_rate = kAttemptsPerGateway * (kGatewayCost / get_gateway_cost(workload));
  const auto host_count = static_cast<double>(get_role_hosts(options, Role::kGateway).size());
  const double count_per_host =
      std::ceil(options.peak_rate / gateway_rate / std::max(host_count - 1, 1.0));
  return static_cast<std::uint32_t>(
      std::clamp<double>(count_per_host * host_count, 2, kMaxGatewayCount));
}

}  // namespace tallytree
