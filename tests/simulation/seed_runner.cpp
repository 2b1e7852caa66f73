#include "simulation/seed_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>
#include <vector>

namespace tallytree::simulation {
namespace {

struct Options {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = 1;
  std::uint64_t max_failure_count = 20;
  TraceLevel trace_level = TraceLevel::kNone;
  bool checks_determinism = false;
  bool prints_statistics = false;
  std::vector<std::string> required_events;
};

// Runs a range of seeds on several threads.
class SeedRunner {
 public:
  SeedRunner(const Options& options, const SeedFunction& run_seed)
      : options_(options), run_seed_(run_seed) {}

  // Returns true if every seed passed and every required event occurred.
  bool run_seeds() {
    const auto start_time = std::chrono::steady_clock::now();
    {
      std::vector<std::jthread> threads;
      for (unsigned index = 1; index < options_.job_count; ++index) {
        threads.emplace_back([this] { run_worker(); });
      }
      // In a process with one thread, reference counts need no atomic instructions.
      run_worker();
    }
    if (options_.prints_statistics) {
      print_statistics();
    }
    bool has_required_events = true;
    for (const std::string& name : options_.required_events) {
      if (!statistics_.counts.contains(name)) {
        fmt::print("no seed exercised {}\n", name);
        has_required_events = false;
      }
    }
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    fmt::print("{} of {} seeds failed in {:.1f} s\n", failure_count_.load(), run_count_,
               elapsed.count());
    return failure_count_ == 0 && has_required_events;
  }

 private:
  void run_worker() {
    for (std::uint64_t offset = next_offset_++;
         offset < options_.seed_count && failure_count_ < options_.max_failure_count;
         offset = next_offset_++) {
      const std::uint64_t seed = options_.first_seed + offset;
      RunResult result = run_seed_(seed, options_.trace_level);
      if (options_.checks_determinism &&
          run_seed_(seed, TraceLevel::kNone).digest != result.digest) {
        result.violation = "two runs of this seed differ";
      }
      record_result(seed, result);
    }
  }

  void record_result(std::uint64_t seed, const RunResult& result) {
    const std::lock_guard lock(mutex_);
    ++run_count_;
    digest_ += result.digest;
    if (!result.report.empty()) {
      fmt::print("report of seed {}: {}\n", seed, result.report);
    }
    if (!result.violation.empty()) {
      ++failure_count_;
      fmt::print("seed {}: {}\n", seed, result.violation);
    }
    std::fflush(stdout);
    for (const auto& [name, count] : result.statistics.counts) {
      statistics_.counts[name] += count;
    }
    for (const auto& [name, value] : result.statistics.maxima) {
      maxima_[name] = std::max(maxima_[name], {value, seed});
    }
  }

  void print_statistics() const {
    for (const auto& [name, count] : statistics_.counts) {
      fmt::print("{:<36} {:>12}\n", name, count);
    }
    for (const auto& [name, maximum] : maxima_) {
      fmt::print("max {:<32} {:>12} (seed {})\n", name, maximum.first, maximum.second);
    }
    fmt::print("{:<32} {:016x}\n", "digest of all frames", digest_);
  }

  const Options& options_;
  const SeedFunction& run_seed_;
  std::atomic<std::uint64_t> next_offset_ = 0;
  std::atomic<std::uint64_t> failure_count_ = 0;
  std::mutex mutex_;  // Guards the members below.
  std::uint64_t run_count_ = 0;
  std::uint64_t digest_ = 0;
  Statistics statistics_;
  // The value and its seed.
  std::map<std::string, std::pair<std::uint64_t, std::uint64_t>> maxima_;
};

}  // namespace

int run_seeds(CLI::App& app, int argument_count, char** arguments, const SeedFunction& run_seed) {
  Options options;
  int trace_count = 0;
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of consecutive seeds");
  app.add_option("--jobs", options.job_count, "The number of threads")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds");
  app.add_flag("--trace", trace_count, "Print every event; given twice, also every frame");
  app.add_flag("--check-determinism", options.checks_determinism, "Run each seed twice");
  app.add_flag("--statistics", options.prints_statistics, "Print how often each event occurred");
  app.add_option("--require", options.required_events, "Fail unless each of these events occurs");
  CLI11_PARSE(app, argument_count, arguments);

  options.trace_level = static_cast<TraceLevel>(std::min(trace_count, 2));
  spdlog::set_pattern("  log: %v");
  spdlog::set_level(trace_count > 0 ? spdlog::level::debug : spdlog::level::off);
  return SeedRunner(options, run_seed).run_seeds() ? 0 : 1;
}

}  // namespace tallytree::simulation
