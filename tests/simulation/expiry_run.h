#pragma once

#include "simulation/cluster.h"

namespace tallytree::simulation {

// Runs Mode::kExpiry: one hold or offer meets one fault, and must expire neither before it has had
// hold_seconds in which it could be confirmed nor much later. Throws Violation otherwise.
void run_expiry_test(Context& context, Cluster& cluster);

}  // namespace tallytree::simulation
