// Finds the nodes that have missed a change of the secrets, or the reload that applies it.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "admin/client/node_report.h"

namespace tallytree {

// Returns one sentence for each node whose secrets differ from those in cluster.secrets_directory.
// For a shared secret that the directory lacks, the value of most nodes is the expected one.
[[nodiscard]] std::vector<std::string> list_secret_problems(const ClusterConfig& cluster,
                                                            std::span<const NodeReport> reports);

}  // namespace tallytree
