#pragma once

#include "simulation/cluster.h"

namespace tallytree::simulation {

// Runs Mode::kHostCuts: every single and double cut between two hosts, and then one lossy host.
// Throws Violation unless the leaders settle, and exactly the gateways of the hosts that reach a
// majority are ready and have the alarm in time. Also runs kCyclicCuts, kSlowHost and kHiddenPath.
void run_host_cuts(Context& context, Cluster& cluster);

}  // namespace tallytree::simulation
