#pragma once

#include "simulation/open_loop_clients.h"

namespace tallytree::simulation {

// Runs Mode::kRegions, and sets the arrival rate of `clients`. Throws a Violation at a missed
// target.
void run_region_fault(Context& context, Cluster& cluster, OpenLoopClients& clients);

}  // namespace tallytree::simulation
