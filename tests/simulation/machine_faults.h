#pragma once

#include "simulation/open_loop_clients.h"

namespace tallytree::simulation {

// Runs the trigger of Mode::kMachines, and throws Violation if a target is missed. Machine N runs
// gateway N and replica N of every group. Precondition: `clients` offer the load.
void run_machine_fault(Context& context, Cluster& cluster, const OpenLoopClients& clients);

}  // namespace tallytree::simulation
