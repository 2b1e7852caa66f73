#pragma once

#include "simulation/fault_injector.h"

namespace tallytree::simulation {

// Runs claims with sale lists in a new tour under a further round of `faults`, and checks the rules
// of best available. Must end the run, because the gateways no longer report to the Checker.
// Precondition: the cluster is healthy and has no pending request. Throws Violation.
void check_best_available(Context& context, Cluster& cluster, FaultInjector& faults);

}  // namespace tallytree::simulation
