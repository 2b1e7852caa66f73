#include "simulation/overload/overload_run.h"
#include "simulation/seed_runner.h"

namespace tallytree::simulation {
namespace {

int run_main(int argument_count, char** arguments) {
  std::string case_name;
  bool ignores_targets = false;
  bool is_short = false;
  CLI::App app(
      "Simulates overloads with the gateways' client protocols, and checks their targets.");
  app.add_option("--case", case_name, "The bottleneck or fault; the seed selects its variant")
      ->check(CLI::IsMember(list_case_names()))
      ->required();
  app.add_flag("--safety-only", ignores_targets, "Fail only after a wrong answer");
  app.add_flag("--short", is_short, "Shorten the phases, and check no target");
  return run_seeds(app, argument_count, arguments, [&](std::uint64_t seed, TraceLevel trace_level) {
    OverloadPlan plan = create_plan(case_name, seed);
    if (is_short) {
      shorten_plan(plan);
    }
    return run_overload(plan, seed, !ignores_targets, trace_level);
  });
}

}  // namespace
}  // namespace tallytree::simulation

int main(int argc, char** argv) { return tallytree::simulation::run_main(argc, argv); }
