#pragma once

#include <cstdint>

#include "simulation/overload/plan.h"
#include "simulation/simulation.h"

namespace tallytree::simulation {

// Measures the capacity in one simulation, and runs the plan in another. Unless `checks_targets`,
// only a wrong answer is a violation, and the report names the missed targets.
[[nodiscard]] RunResult run_overload(const OverloadPlan& plan, std::uint64_t seed,
                                     bool checks_targets, TraceLevel trace_level);

}  // namespace tallytree::simulation
