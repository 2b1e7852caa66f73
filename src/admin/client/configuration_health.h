// Draws conclusions from what a node reports about its certificates and its last reload.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "admin/client/node_report.h"

namespace tallytree {

// Returns a sentence if the node has an expired certificate, and one for each reload error.
[[nodiscard]] std::vector<std::string> list_configuration_problems(const NodeReport& report);
// Returns a sentence if the node's parents, shards or removed nodes are not yet those of `cluster`.
[[nodiscard]] std::optional<std::string> find_topology_problem(const ClusterConfig& cluster,
                                                               const NodeReport& report);

// Returns a sentence for each node whose certificate expires within 14 days, and for each node
// whose changed settings need a restart.
[[nodiscard]] std::vector<std::string> list_warnings(std::span<const NodeReport> reports);

// Returns the reasons why `id` could not rejoin after a restart: its own problems, and the expired
// certificates of its Raft group and of the peers that it dials. Skips nodes not in `reports`.
[[nodiscard]] std::vector<std::string> list_restart_blockers(const ClusterConfig& cluster,
                                                             std::span<const NodeReport> reports,
                                                             NodeId id);

}  // namespace tallytree
