#pragma once

#include <CLI/CLI.hpp>

#include <cstdint>
#include <functional>

#include "simulation/simulation.h"

namespace tallytree::simulation {

// Called on several threads at once.
using SeedFunction = std::function<RunResult(std::uint64_t seed, TraceLevel trace_level)>;

// Adds the options that select the seeds to `app`, parses the arguments and runs each seed. Returns
// the exit code, which is 0 if every seed passed and every required event occurred.
[[nodiscard]] int run_seeds(CLI::App& app, int argument_count, char** arguments,
                            const SeedFunction& run_seed);

}  // namespace tallytree::simulation
