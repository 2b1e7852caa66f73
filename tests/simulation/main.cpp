#include <algorithm>
#include <vector>

#include "simulation/seed_runner.h"

namespace tallytree::simulation {
namespace {

int run_main(int argument_count, char** arguments) {
  std::optional<Mode> mode;
  std::optional<std::uint32_t> replica_count;
  const std::vector<std::string> mode_names(kModeNames.begin(), kModeNames.end());
  const auto set_mode = [&](const std::string& name) {
    mode = static_cast<Mode>(std::ranges::find(mode_names, name) - mode_names.begin());
  };
  CLI::App app("Simulates whole clusters under faults and checks every promise.");
  app.add_option_function<std::string>("--mode", set_mode,
                                       "Use this mode instead of the one that the seed selects")
      ->check(CLI::IsMember(mode_names));
  app.add_option("--replicas", replica_count,
                 "The size of every group; by default 3 with --mode, and otherwise drawn")
      ->check(CLI::IsMember({kDefaultReplicaCount, kMaxReplicaCount}));
  return run_seeds(app, argument_count, arguments, [&](std::uint64_t seed, TraceLevel trace_level) {
    return run_simulation(seed, mode, replica_count, trace_level);
  });
}

}  // namespace
}  // namespace tallytree::simulation

int main(int argc, char** argv) { return tallytree::simulation::run_main(argc, argv); }
