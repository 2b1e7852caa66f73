#pragma once

#include <string>

#include "admin/plan/capacity.h"
#include "cli/command.h"
#include "server/config/cluster_config.h"

namespace tallytree {

// The size of each host of a plan. 0 means that the option is absent.
struct MachineOptions {
  double core_count = 0;
  double memory_gib = 0;
  bool has_many_sales = false;
  double connection_percent = 0;
};

void add_machine_options(Command& command, MachineOptions& options);
// Returns the gateways that many sales need, unless such hosts could serve only a few sales and
// `options` allows that. `cluster` has the existing nodes of `plan`.
[[nodiscard]] std::uint32_t select_gateway_count(const MachineOptions& options, PlanOptions plan,
                                                 ClusterConfig cluster);
// Throws ConfigError if such hosts cannot run `cluster` at `peak_rate` attempts per second.
void check_machines(const MachineOptions& options, const ClusterConfig& cluster, double peak_rate);
// Returns lines that state what the hosts need, and what those of `options` can serve.
[[nodiscard]] std::string format_capacity(const MachineOptions& options,
                                          const ClusterConfig& cluster, double peak_rate);

}  // namespace tallytree
