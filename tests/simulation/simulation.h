#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "simulation/context.h"

namespace tallytree::simulation {

struct RunResult {
  // Empty if every check passed.
  std::string violation;
  // A hash of every delivered frame and its time.
  std::uint64_t digest = 0;
  Statistics statistics;
};

// Simulates one cluster on the calling thread. The result depends only on `seed` and `mode`; if
// `mode` is not set, the seed selects it.
[[nodiscard]] RunResult run_simulation(std::uint64_t seed, std::optional<Mode> mode,
                                       TraceLevel trace_level);

}  // namespace tallytree::simulation
