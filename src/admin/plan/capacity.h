// Estimates the CPU and memory that a plan needs, for a sale with holds and clients that batch or
// pipeline their requests, or open a connection for each. journal/sizing.md compares the estimates
// with runs.
#pragma once

#include <cstdint>

#include "admin/plan/plan_options.h"
#include "protocol/wire/sale.h"
#include "server/config/cluster_config.h"

namespace tallytree {

// The sales that share the load. With kMany, about 1,000, a gateway's batches are small.
enum class BusySales : std::uint8_t { kFew, kMany };

struct Workload {
  BusySales sales = BusySales::kFew;
  // The share of the attempts that open their own connection, and whether that uses TLS.
  double connection_fraction = 0;
  bool has_tls = true;
};

// Each of these concerns the busiest host, after the loss of any one host that the cluster
// survives.

// Returns the cores that the host needs for `rate` attempts per second.
[[nodiscard]] double estimate_core_count(const ClusterConfig& cluster, double rate,
                                         const Workload& workload = {});
// Returns the attempts per second that hosts with `core_count` cores serve.
[[nodiscard]] double estimate_host_rate(const ClusterConfig& cluster, double core_count,
                                        const Workload& workload = {});
// Returns the attempts per second at which the thread of a gateway or combiner is saturated, or a
// shard exceeds estimate_shard_rate, whatever the number of cores.
[[nodiscard]] double estimate_thread_rate(const ClusterConfig& cluster,
                                          const Workload& workload = {});
// Returns the attempts per second that leave a leader's thread room for the backlog of a failover.
[[nodiscard]] double estimate_shard_rate();

// Returns the bytes that the host needs before it stores a key.
[[nodiscard]] double estimate_base_memory_size(const ClusterConfig& cluster);
// Returns the keys of 36 bytes that the cluster stores on hosts with `memory_size` bytes, if each
// has one seat or position of a sale with `settings`.
[[nodiscard]] double estimate_key_count(const ClusterConfig& cluster, double memory_size,
                                        const SaleSettings& settings = {});

// Returns the gateways for options.peak_rate: equally many on each host, and enough without one.
[[nodiscard]] std::uint32_t derive_gateway_count(const PlanOptions& options,
                                                 const Workload& workload = {});

}  // namespace tallytree
