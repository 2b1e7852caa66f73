// Faults that delay or repeat one request, followed by a request that its copy must not undo.
// Random faults rarely meet both.
#pragma once

#include "simulation/cluster.h"

namespace tallytree::simulation {

// Uses new sales. Precondition: the cluster is healthy. Throws Violation.
void check_stale_copies(Context& context, Cluster& cluster);

}  // namespace tallytree::simulation
