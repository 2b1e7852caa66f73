#pragma once

#include "loadtest/load/load_report.h"
#include "loadtest/load/report_table.h"
#include "server/config/cluster_config.h"

namespace tallytree {

// Adds up the least latency of a granted claim on the run's machines, from the round trips and
// syncs that were measured before `load_began_at`. docs/load-testing.md explains the terms.
[[nodiscard]] ReportTable create_limit_table(const History& history, const ClusterConfig& cluster,
                                             RunTime load_began_at, const LatencySummary& granted);

}  // namespace tallytree
