#include "loadtest/benchmark/benchmark_run.h"

#include <fmt/format.h>

#include <boost/describe/class.hpp>
#include <boost/json/value_from.hpp>
#include <cmath>
#include <csignal>
#include <list>
#include <set>

#include "admin/plan/shape.h"
#include "loadtest/benchmark/fault_injector.h"
#include "loadtest/benchmark/temporary_cluster.h"
#include "loadtest/check/run_check.h"
#include "loadtest/load/load_setup.h"
#include "loadtest/load/trace_fetch.h"
#include "server/auth/token_file.h"

namespace tallytree {

BOOST_DESCRIBE_STRUCT(RoleUsage, (),
                      (role, node_count, max_messages_per_second, max_bytes_per_second,
                       max_core_count, max_resident_mb, peak_core_count, cpu_seconds))

namespace {

// Polling every gateway would disturb the run, and the busiest ones determine the role's maximum.
constexpr std::size_t kPolledGatewayCount = 4;

std::atomic<bool> is_interrupted = false;

void install_signal_handlers() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) {
    static_cast<void>(std::signal(signal_number, [](int /*number*/) { is_interrupted = true; }));
  }
  // A closed output pipe then causes an exception, which removes the cluster.
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
}

std::vector<NodeId> select_polled_nodes(const ClusterConfig& cluster,
                                        std::vector<GatewayTarget> gateways) {
  std::vector<NodeId> ids = list_nodes(cluster);
  std::erase_if(ids, [](NodeId id) { return id.role == Role::kGateway; });
  std::sort(gateways.begin(), gateways.end(),
            [](const auto& left, const auto& right) { return left.share > right.share; });
  for (std::size_t rank = 0; rank < std::min(kPolledGatewayCount, gateways.size()); ++rank) {
    ids.push_back({Role::kGateway, 0, gateways[rank].index});
  }
  return ids;
}

struct LoadResult {
  History history;
  RunClock clock;
  double steal_percent = 0;
  // Null unless the scenario consumes the changes.
  std::unique_ptr<FeedRecorder> feed;
};

LoadResult run_load_with_faults(const Scenario& scenario, LocalCluster& cluster,
                                NodeMonitor& monitor, const CoreAssignment& cores) {
  const LoadPlan plan = prepare_load(
      cluster.get_client(), read_token(cluster.get_config().secrets_directory / "client.token"),
      scenario, {});
  ProgressDisplay display(get_duration(scenario.phases));
  std::vector<FaultRecord> faults(scenario.faults.size());
  std::list<BackgroundTask> tasks;
  LoadResult result;
  metrics::MachineTicks start_ticks;
  const auto start_tasks = [&](RunClock clock) {
    result.clock = clock;
    start_ticks = metrics::read_machine_ticks();
    tasks.emplace_back([&](const BackgroundTask::SleepFunction& sleep_until) {
      monitor.sample_periodically(select_polled_nodes(cluster.get_config(), plan.gateways),
                                  sleep_until);
    });
    const FaultEnvironment environment{
        cluster, monitor, cores, clock,
        [&](const std::string& event) { display.print_event(event); }};
    for (std::size_t index = 0; index < faults.size(); ++index) {
      tasks.emplace_back([&, environment, index](const BackgroundTask::SleepFunction& sleep_until) {
        faults[index] = inject_fault(environment, scenario.faults[index], sleep_until);
      });
    }
  };
  const auto show_progress = [&](RunTime now, const LoadProgress& progress) {
    display.print_progress(now, progress);
    return !is_interrupted;
  };
  cores.confine_generator(cluster.get_config());
  result.feed = start_feed_recorder(cluster.get_client(), scenario, plan);
  result.history = generate_load(scenario, plan, {start_tasks, show_progress});
  cores.confine_this_thread({});
  const metrics::MachineTicks end_ticks = metrics::read_machine_ticks();
  result.steal_percent = 100.0 * static_cast<double>(end_ticks.steal - start_ticks.steal) /
                         static_cast<double>(end_ticks.get_total() - start_ticks.get_total());
  for (BackgroundTask& task : tasks) {
    task.stop_and_join();
  }
  if (result.feed) {
    result.feed->stop_recording();
  }
  result.history.faults = std::move(faults);
  fetch_traces(cluster.get_client(), scenario, plan, result.history);
  return result;
}

// Each parent of the gateways counts from its first sample after the start of the period. The
// claims that the gateways received are therefore averaged over those times.
double compute_late_tree_percent(const LoadResult& load, const ClusterConfig& cluster,
                                 const NodeMonitor& monitor) {
  const RunTime alarm_at = find_last_alarm_time(load.history);
  if (alarm_at == kNoTime) {
    return std::nan("");
  }
  const TimePoint start = load.clock.get_time_point(alarm_at + kAlarmSettleTime);
  const Levels levels = list_levels(cluster);
  std::uint64_t tree_count = 0;
  std::vector<RunTime> sample_times;
  for (const NodeId parent : levels.size() > 1 ? levels[1] : list_nodes(cluster, Role::kShard)) {
    std::vector<ClaimCountSample> samples = monitor.get_claim_counts(parent);
    std::erase_if(samples, [start](const ClaimCountSample& sample) { return sample.time < start; });
    if (!samples.empty() && samples.back().claim_count >= samples.front().claim_count) {
      tree_count += samples.back().claim_count - samples.front().claim_count;
      sample_times.push_back(to_run_time(samples.front().time - load.clock.start));
    }
  }
  std::sort(sample_times.begin(), sample_times.end());
  std::int64_t weighted_count = 0;
  visit_records(load.history.claims, [&](const ClaimRecord& claim) {
    weighted_count += std::upper_bound(sample_times.begin(), sample_times.end(), claim.sent_at) -
                      sample_times.begin();
  });
  return weighted_count == 0 ? std::nan("")
                             : 100.0 * static_cast<double>(tree_count * sample_times.size()) /
                                   static_cast<double>(weighted_count);
}

// Returns the highest value of any node, or of any node of `role` unless that is empty.
double get_peak_resident_mb(const BenchmarkResult& result, std::string_view role) {
  double size = 0;
  for (const RoleUsage& usage : result.roles) {
    size = std::max(size, role.empty() || usage.role == role ? usage.max_resident_mb : 0);
  }
  return size;
}

std::uint64_t get_peak_message_rate(const BenchmarkResult& result) {
  std::uint64_t rate = 0;
  for (const RoleUsage& usage : result.roles) {
    rate = std::max(rate, usage.max_messages_per_second);
  }
  return rate;
}

std::string format_roles(const std::vector<RoleUsage>& roles) {
  std::string text =
      "                   ------------ highest of any node ------------   ---- all nodes ----\n"
      "role         nodes   messages/s       MB/s      cores resident MB   peak cores    CPU s\n";
  for (const RoleUsage& usage : roles) {
    text += fmt::format("{:<12} {:>5} {:>12} {:>10.2f} {:>10.2f} {:>11.1f} {:>12.2f} {:>8.1f}\n",
                        usage.role, usage.node_count, usage.max_messages_per_second,
                        usage.max_bytes_per_second / 1e6, usage.max_core_count,
                        usage.max_resident_mb, usage.peak_core_count, usage.cpu_seconds);
  }
  return text;
}

// Returns the CPU time of all nodes during the load, in microseconds, divided by `count`.
double divide_cpu_time(const BenchmarkResult& result, std::uint64_t count) {
  double seconds = 0;
  for (const RoleUsage& usage : result.roles) {
    seconds += usage.cpu_seconds;
  }
  return count == 0 ? 0 : 1e6 * seconds / static_cast<double>(count);
}

double get_cpu_us_per_grant(const BenchmarkResult& result) {
  return divide_cpu_time(result, result.load.granted.count - result.load.granted.failed_count);
}

std::string format_cluster_figures(const BenchmarkResult& result) {
  std::string text = fmt::format(
      "cluster      {} elections; steal time {:.1f}%; {:.2f} us of CPU per granted claim",
      result.election_count, result.steal_percent, get_cpu_us_per_grant(result));
  if (!std::isnan(result.late_tree_percent)) {
    text += fmt::format("; from 1 s after the alarm, {:.1f}% of the claims reached the tree",
                        result.late_tree_percent);
  }
  return text + "\n";
}

// The recovery figures are those of the scenario's last fault.
std::string format_overload_pairs(const BenchmarkResult& result) {
  const OverloadReport& overload = result.load.overload;
  const FaultReport fault = result.load.faults.empty() ? FaultReport() : result.load.faults.back();
  return fmt::format(
      "load_goodput={:.0f} attempt_p99_ms={:.1f} max_refusal_ms={:.1f} recovery_ms={:.0f} "
      "recovery_goodput={:.0f} elections={} unconfirmed={} peak_undelivered={} "
      "alarm_recovery_ms={:.0f} late_sold_out_p99_ms={:.2f} late_tree_percent={:.1f} "
      "peak_resident_mb={:.0f} gateway_resident_mb={:.1f} steal_percent={:.1f}",
      overload.load_goodput, overload.attempt_p99_ms, overload.max_refusal_ms, fault.recovery_ms,
      fault.recovery_goodput, result.election_count, result.check.unconfirmed_count,
      overload.peak_undelivered_count, overload.alarm_recovery_ms, overload.late_sold_out_p99_ms,
      result.late_tree_percent, get_peak_resident_mb(result, {}),
      get_peak_resident_mb(result, format_role(Role::kGateway)), result.steal_percent);
}

std::string format_request_pairs(const LoadReport& load) {
  const auto refusals = load.errors.find(std::string(format_outcome(Outcome::kOverloaded)));
  return fmt::format(
      "granted_p50_ms={:.2f} sold_out_p99_ms={:.2f} checkout_p99_ms={:.2f} read_p99_ms={:.2f} "
      "failed_claims={} failed_checkouts={} failed_reads={} refusals={}",
      load.granted.p50_ms, load.sold_out.p99_ms, load.checkout.p99_ms, load.reads.p99_ms,
      count_failed_claims(load), load.checkout.failed_count, load.reads.failed_count,
      refusals == load.errors.end() ? 0 : refusals->second);
}

}  // namespace

BenchmarkResult run_benchmark(const Scenario& scenario, const BenchmarkOptions& options) {
  install_signal_handlers();
  net::raise_descriptor_limit();
  const CoreAssignment cores(scenario);
  fmt::print(stderr, "Starting a cluster with {} gateways\n", scenario.cluster.gateway_count);
  TemporaryCluster temporary_cluster(scenario.cluster, scenario.has_own_addresses,
                                     options.log_directory,
                                     [&cores](NodeId id) { cores.confine_next_node(id); });
  LocalCluster& cluster = temporary_cluster.get_cluster();
  fmt::print(stderr, "{} nodes are ready, with {} shards and {} combiners; config: {}\n",
             cluster.get_config().nodes.size(), count_shards(cluster.get_config()),
             list_nodes(cluster.get_config(), Role::kCombiner).size(),
             cluster.get_config_path().string());

  NodeMonitor monitor(cluster);
  for (const Role role : {Role::kRoot, Role::kShard}) {
    monitor.sample_peaks(list_nodes(cluster.get_config(), role));
  }
  const LoadResult load = run_load_with_faults(scenario, cluster, monitor, cores);
  const History& history = load.history;
  monitor.sample_peaks(list_nodes(cluster.get_config()));
  BenchmarkResult result{
      .load = create_load_report(history),
      .roles = monitor.get_usage(),
      .election_count = monitor.count_elections(),
      .late_tree_percent = compute_late_tree_percent(load, cluster.get_config(), monitor),
      .steal_percent = load.steal_percent};
  result.time = create_time_report(history, cluster.get_config(), result.load.granted);
  fmt::print(stderr, "Checking the history against the ledger\n");
  try {
    result.check =
        check_run(cluster.get_client(), history, [&](const auto& ledgers, CheckResult& check) {
          if (load.feed) {
            load.feed->compare_ledgers(ledgers, check);
            result.feed = load.feed->create_report();
          }
        });
  } catch (const std::exception&) {
    fmt::print(stderr, "{}{}{}\n", format_load_report(result.load), format_roles(result.roles),
               fmt::join(cluster.get_supervisor().take_exit_reports(), "\n"));
    throw;
  }
  result.unexpected_exits = cluster.get_supervisor().take_exit_reports();

  boost::json::object report = convert_to_json(result.load);
  add_to_json(result.time, report);
  report["check"] = convert_to_json(result.check);
  if (result.feed) {
    report["changes"] = convert_to_json(*result.feed);
  }
  report["roles"] = boost::json::value_from(result.roles);
  report["election_count"] = result.election_count;
  report["late_tree_percent"] = result.late_tree_percent;
  report["cpu_us_per_grant"] = get_cpu_us_per_grant(result);
  report["steal_percent"] = result.steal_percent;
  report["unexpected_exits"] = boost::json::value_from(result.unexpected_exits);
  write_report_files(options.files, std::move(report), history);
  return result;
}

bool is_correct(const BenchmarkResult& result) {
  return count_violations(result.check) == 0 && result.unexpected_exits.empty();
}

std::string format_benchmark_result(const BenchmarkResult& result) {
  std::string text = fmt::format(
      "\n{}\n{}{}{}{}", format_roles(result.roles), format_time_report(result.time),
      format_load_report(result.load), format_cluster_figures(result),
      (result.feed ? format_feed_report(*result.feed) : "") + format_check_result(result.check));
  text += format_trace_line(result.time);
  for (const std::string& exit_report : result.unexpected_exits) {
    text += fmt::format("FAILED       {}\n", exit_report);
  }
  return text;
}

std::string format_summary_line(const BenchmarkResult& result) {
  const LoadReport& load = result.load;
  return fmt::format(
      "granted_p99_ms={:.2f} achieved_rate={:.0f} peak_messages_per_second={} "
      "granted_p999_ms={:.2f} "
      "stall_ms={:.1f} alarm_ms={:.1f} seats={} gaps={} valid={} violations={} "
      "unexpected_exits={} cpu_us_per_grant={:.3f} cpu_us_per_attempt={:.3f} {}{} {}\n",
      load.granted.p99_ms, load.achieved_rate, get_peak_message_rate(result), load.granted.p999_ms,
      load.stall_ms, load.alarm_delay.max_ms, result.check.seat_count, result.check.gap_count,
      load.is_valid, count_violations(result.check), result.unexpected_exits.size(),
      get_cpu_us_per_grant(result), divide_cpu_time(result, result.load.attempt_count),
      format_overload_pairs(result),
      result.check.has_holds
          ? fmt::format(" offer_p99_ms={:.1f} offer_event_p99_ms={:.1f}", result.check.offer_p99_ms,
                        result.check.offer_event_p99_ms)
          : "",
      format_request_pairs(load));
}

}  // namespace tallytree
