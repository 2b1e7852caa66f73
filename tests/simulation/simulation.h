#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "simulation/context.h"

namespace tallytree::simulation {

struct RunResult {
  // Empty if every check passed.
  std::string violation;
  // The measured figures, if the run has any.
  std::string report;
  // A hash of every delivered frame and its time.
  std::uint64_t digest = 0;
  Statistics statistics;
};

// Simulates one cluster on the calling thread. The result depends only on `seed` and the
// arguments of draw_scenario.
[[nodiscard]] RunResult run_simulation(std::uint64_t seed, std::optional<Mode> mode,
                                       std::optional<std::uint32_t> replica_count,
                                       TraceLevel trace_level);

}  // namespace tallytree::simulation
