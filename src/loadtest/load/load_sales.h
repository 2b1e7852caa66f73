// Creates and deletes the sales of a run. Each function throws std::runtime_error.
#pragma once

#include <optional>
#include <vector>

#include "admin/client/cluster_client.h"
#include "loadtest/load/load_generator.h"

namespace tallytree {

// Creates plan.sales, of which each generator of the run begins with its own share. Without
// plan.start_time, the sales that do not open at once stay scheduled until schedule_openings.
void create_sales(const ClusterClient& client, const Scenario& scenario, const LoadPlan& plan);
// Sets opens_at of the sales that do not open at once, for a run that starts at `start_time`.
void schedule_openings(const ClusterClient& client, const Scenario& scenario, std::uint64_t run_id,
                       const std::vector<HistorySale>& sales, WallTime start_time);
// Closes and deletes the sales of `history`. Refuses a sale that the run has not created.
void delete_sales(const ClusterClient& client, const History& history);

}  // namespace tallytree
