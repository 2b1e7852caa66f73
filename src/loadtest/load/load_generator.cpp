#include "loadtest/load/load_generator.h"

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <cmath>
#include <future>
#include <numbers>
#include <stdexcept>

#include "base/cpu_affinity.h"
#include "loadtest/load/load_worker.h"
#include "loadtest/load/usage_poller.h"

namespace tallytree {
namespace {

constexpr std::uint32_t kMaxThreadCount = 64;
constexpr double kRatePerThread = 250'000;
constexpr Duration kConnectTimeout = 15s;
constexpr Duration kStartDelay = 300ms;
constexpr Duration kProgressInterval = 500ms;

double sum_shares(const LoadPlan& plan) {
  double share = 0;
  for (const GatewayTarget& gateway : plan.gateways) {
    share += gateway.share;
  }
  return share;
}

std::size_t select_thread_count(const Scenario& scenario, const LoadPlan& plan) {
  if (scenario.generator.thread_count != 0) {
    return scenario.generator.thread_count;
  }
  const double rate = get_peak_rate(scenario.phases) * sum_shares(plan);
  const double max_count =
      std::clamp<double>(static_cast<double>(list_thread_cores().size()) / 2, 1, kMaxThreadCount);
  return static_cast<std::size_t>(std::clamp(std::ceil(rate / kRatePerThread), 1.0, max_count));
}

// Gives the calling thread its own part of its cores. On a busy machine, Linux otherwise leaves two
// generator threads on one core, and both fall behind. With two cores, one can avoid a busy one.
void confine_worker(std::size_t index, std::size_t worker_count) {
  const std::vector<int> cores = list_thread_cores();
  if (cores.size() >= 2 * worker_count) {
    const std::size_t begin = index * cores.size() / worker_count;
    const std::size_t end = (index + 1) * cores.size() / worker_count;
    set_thread_cores(std::span(cores).subspan(begin, end - begin));
  }
}

// Gives each thread connections to consecutive gateways, at least two so that it can retry through
// another one.
std::vector<std::vector<ConnectionAssignment>> assign_connections(const Scenario& scenario,
                                                                  const LoadPlan& plan) {
  const std::size_t thread_count = select_thread_count(scenario, plan);
  const std::size_t gateway_count = plan.gateways.size();
  const std::size_t count_per_gateway =
      std::max<std::size_t>(scenario.generator.connections_per_gateway,
                            (2 * thread_count + gateway_count - 1) / gateway_count);
  const std::size_t total_count = count_per_gateway * gateway_count;
  std::vector<std::vector<ConnectionAssignment>> assignments(thread_count);
  for (std::size_t index = 0; index < total_count; ++index) {
    const GatewayTarget& gateway = plan.gateways[index % gateway_count];
    // Multiples of the golden ratio spread the phases of any range of indexes evenly.
    const double flush_phase = std::fmod(static_cast<double>(index) * std::numbers::phi, 1.0);
    assignments[index * thread_count / total_count].push_back(
        {&gateway, gateway.share / static_cast<double>(count_per_gateway), flush_phase,
         index < gateway_count});
  }
  return assignments;
}

void check_memory(const Scenario& scenario, const LoadPlan& plan) {
  const double history_size = count_requests(scenario.phases) * sum_shares(plan) *
                              (1 + scenario.traffic.double_click_fraction) * sizeof(ClaimRecord);
  const double memory_size =
      static_cast<double>(sysconf(_SC_PHYS_PAGES)) * static_cast<double>(sysconf(_SC_PAGESIZE));
  if (history_size > memory_size / 2) {
    throw std::runtime_error(
        fmt::format("the history needs {:.1f} GB, more than half of this machine's {:.1f} GB",
                    history_size / 1e9, memory_size / 1e9));
  }
}

History create_history_header(const Scenario& scenario, const LoadPlan& plan) {
  History history;
  history.run_id = plan.run_id;
  history.flush_interval = to_run_time(scenario.generator.flush_interval);
  history.max_schedule_lag = history.flush_interval + to_run_time(scenario.generator.max_lag);
  history.generator_count = plan.generator_count;
  history.has_own_sales = plan.has_own_sales;
  history.sales = plan.sales;
  history.tour = scenario.tour;
  history.generators.push_back({.index = plan.generator_index});
  double peak_rate = -1;
  for (const LoadPhase& phase : scenario.phases) {
    const RunTime began_at = history.duration;
    history.duration += to_run_time(get_duration({phase}));
    if (phase.start_rate + phase.end_rate > peak_rate) {
      peak_rate = phase.start_rate + phase.end_rate;
      history.peak_began_at = began_at;
      history.peak_ended_at = history.duration;
    }
  }
  return history;
}

// Runs task(index) for each worker on a thread of its own. A failure cancels the other tasks, and
// the destructor cancels and joins all of them.
class WorkerTasks {
 public:
  WorkerTasks(RunContext& run, std::size_t count, const std::function<void(std::size_t)>& task)
      : run_(run) {
    for (std::size_t index = 0; index < count; ++index) {
      results_.push_back(std::async(std::launch::async, [&run, task, index] {
        pthread_setname_np(pthread_self(), "load");
        try {
          task(index);
        } catch (...) {
          run.is_cancelled = true;
          throw;
        }
      }));
    }
  }
  WorkerTasks(const WorkerTasks&) = delete;
  WorkerTasks& operator=(const WorkerTasks&) = delete;
  ~WorkerTasks() { run_.is_cancelled = run_.is_cancelled || !results_.empty(); }

  // Returns whether all tasks have finished by `deadline`. Rethrows their exceptions.
  bool wait_until(TimePoint deadline) {
    while (!results_.empty() && results_.back().wait_until(deadline) == std::future_status::ready) {
      results_.back().get();
      results_.pop_back();
    }
    return results_.empty();
  }

 private:
  RunContext& run_;
  std::vector<std::future<void>> results_;
};

class LoadRun {
 public:
  LoadRun(const Scenario& scenario, const LoadPlan& plan, const LoadObserver& observer)
      : plan_(plan),
        observer_(observer),
        context_{scenario, plan.token, plan.sales,
                 RequestEncoder(scenario.generator.protocol, plan.token, plan.run_id, plan.sales,
                                scenario.sales, scenario.traffic.max_key_size, scenario.tour,
                                scenario.retry.timeout),
                 std::vector<std::atomic<bool>>(plan.sales.size())},
        assignments_(assign_connections(scenario, plan)),
        workers_(assignments_.size()),
        history_(create_history_header(scenario, plan)) {}

  History run_to_completion() {
    WorkerTasks(context_, workers_.size(), [this](std::size_t index) {
      connect_worker(index);
    }).wait_until(kNever);
    UsagePoller poller(context_, plan_.polled_nodes);
    const RunClock clock = select_start();
    context_.busy_thread_count = workers_.size();
    WorkerTasks tasks(context_, workers_.size(), [this, clock](std::size_t index) {
      confine_worker(index, workers_.size());
      workers_[index]->run_schedule(clock);
    });
    if (observer_.handle_start) {
      observer_.handle_start(clock);
    }
    monitor_workers(tasks, clock);
    history_.generators.back().usage = poller.finish_polling(clock);
    for (const std::unique_ptr<LoadWorker>& worker : workers_) {
      worker->move_records_to(history_);
    }
    return std::move(history_);
  }

 private:
  void connect_worker(std::size_t index) {
    const auto key_source =
        static_cast<std::uint16_t>(1 + plan_.generator_index * kMaxThreadCount + index);
    workers_[index] = std::make_unique<LoadWorker>(context_, assignments_[index], key_source,
                                                   FastRandom(plan_.run_id + key_source)());
    const std::vector<std::string> errors = workers_[index]->connect_all(kConnectTimeout);
    if (!errors.empty() && !context_.is_cancelled) {
      throw std::runtime_error("cannot connect to " + errors.front());
    }
  }

  RunClock select_start() {
    history_.start_time =
        plan_.start_time.value_or(read_wall_time() + (kStartDelay + plan_.preparation_time) / 1us);
    if (plan_.prepare_start) {
      plan_.prepare_start(history_.start_time);
    }
    const TimePoint now = std::chrono::steady_clock::now();
    const Duration delay = (history_.start_time - read_wall_time()) * 1us;
    if (delay < 0s) {
      throw std::runtime_error(fmt::format(
          "the start time passed {:.1f} s before this generator was ready", -delay / 1.0s));
    }
    return {now + delay};
  }

  void monitor_workers(WorkerTasks& tasks, RunClock clock) {
    GeneratorRecord& generator = history_.generators.back();
    generator.thread_count = static_cast<std::uint32_t>(workers_.size());
    RunTime previous_time = 0;
    for (bool is_finished = false; !is_finished;) {
      is_finished = tasks.wait_until(std::chrono::steady_clock::now() + kProgressInterval);
      const RunTime now = clock.read_time();
      LoadProgress progress;
      for (const std::unique_ptr<LoadWorker>& worker : workers_) {
        progress += worker->get_progress();
      }
      const RunTime elapsed =
          std::max(now - std::exchange(previous_time, now), to_run_time(kProgressInterval));
      generator.peak_core_count =
          std::max(generator.peak_core_count,
                   (progress.cpu_seconds - generator.cpu_seconds) * kRunTimePerSecond / elapsed);
      generator.cpu_seconds = progress.cpu_seconds;
      generator.write_count = progress.write_count;
      if (observer_.handle_progress && !observer_.handle_progress(now, progress)) {
        throw std::runtime_error("the run was cancelled");
      }
    }
  }

  const LoadPlan& plan_;
  const LoadObserver& observer_;
  RunContext context_;
  std::vector<std::vector<ConnectionAssignment>> assignments_;
  std::vector<std::unique_ptr<LoadWorker>> workers_;
  History history_;
};

}  // namespace

History generate_load(const Scenario& scenario, const LoadPlan& plan,
                      const LoadObserver& observer) {
  check_memory(scenario, plan);
  net::raise_descriptor_limit();
  return LoadRun(scenario, plan, observer).run_to_completion();
}

}  // namespace tallytree
