#include <fmt/core.h>

#include <memory>

#include "cli/commands.h"
#include "cli/load_options.h"
#include "loadtest/benchmark/benchmark_run.h"

namespace tallytree {
namespace {

struct BenchOptions {
  ScenarioOptions scenario;
  BenchmarkOptions benchmark;
};

int run_bench(const BenchOptions& options) {
  const BenchmarkResult result = run_benchmark(
      load_scenario(options.scenario.path, options.scenario.overrides), options.benchmark);
  fmt::print("{}{}", format_benchmark_result(result), format_summary_line(result));
  if (!is_correct(result)) {
    return kViolationExitCode;
  }
  if (!result.load.is_valid) {
    return kInvalidRunExitCode;
  }
  // The generator does not retry reads, so those fail with any gateway.
  return count_failed_claims(result.load) + result.load.checkout.failed_count == 0
             ? 0
             : kFailedRequestExitCode;
}

}  // namespace

void add_bench_command(Command& program) {
  const auto options = std::make_shared<BenchOptions>();
  Command command = program.add_subcommand(
      "bench", "Run and check a scenario, with its faults, on a temporary local cluster");
  add_scenario_options(command, options->scenario);
  add_report_options(command, options->benchmark.files);
  command.add_option("--logs", options->benchmark.log_directory,
                     "Copy the nodes' logs to this directory");
  command.set_action([options] { return run_bench(*options); });
}

}  // namespace tallytree
