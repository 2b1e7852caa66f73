// The phases of a run: init, clients under faults, recovery, and the final audit.
#include "simulation/simulation.h"

#include <algorithm>
#include <deque>

#include "simulation/best_available_trial.h"
#include "simulation/expiry_run.h"
#include "simulation/fault_injector.h"
#include "simulation/final_audit.h"
#include "simulation/host_cuts.h"
#include "simulation/open_loop_run.h"
#include "simulation/stale_copies.h"
#include "simulation/workload.h"

namespace tallytree::simulation {
namespace {

constexpr Duration kAlarmTimeout = 2s;
constexpr Duration kMonitorInterval = 10ms;
constexpr Duration kClientTimeout = 10s;
// Lets a single fault outlast every deadline, so that passing requires a failover.
constexpr Duration kSingleFaultExtension = 2100ms;
constexpr Duration kDataLossExtension = 3s;
constexpr int kPostLossClaimCount = 40;
constexpr int kShardCountRequestCount = 40;

class Simulation {
 public:
  explicit Simulation(Context& context)
      : context_(context),
        cluster_(context),
        faults_(context, cluster_),
        workload_(
            context, cluster_, [this] { faults_.handle_last_claim(); },
            [this] { faults_.handle_deletion(); }),
        audit_(context, cluster_) {}

  void run_phases() {
    cluster_.initialize_groups();
    if (context_.scenario.has_host_faults()) {
      return run_host_cuts(context_, cluster_);
    }
    if (context_.scenario.mode == Mode::kMajorityLoss) {
      return audit_.check_majority_loss();
    }
    if (context_.scenario.mode == Mode::kNoFaults) {
      check_first_terms(cluster_.sum_terms() + count_shards_without_root(),
                        context_.get_time() + raft::kMaxElectionTimeout);
    }
    run_monitor();
    if (context_.scenario.mode == Mode::kExpiry) {
      return run_expiry_test(context_, cluster_);
    }
    if (context_.scenario.is_open_loop()) {
      return run_open_loop_test(context_, cluster_);
    }
    run_fault_phase();
    if (context_.scenario.mode == Mode::kDataLoss) {
      // The claims make gateways request filters from a shard that may have lost winners.
      for (const auto& [name, sale] : cluster_.get_checker().get_sales()) {
        workload_.add_late_lookups(sale, kDataLossExtension / 2);
        if (sale.sold_out.is_known()) {
          workload_.add_late_claims(sale, kPostLossClaimCount);
        }
      }
      context_.scheduler.run_for(kDataLossExtension);
      return;
    }
    run_recovery_phase();
    restore_shard_count();
    for (FeedConsumer& consumer : consumers_) {
      consumer.stop_reading();
    }
    audit_.check_sales();
    for (FeedConsumer& consumer : consumers_) {
      audit_.check_feed(consumer);
    }
    require(context_.scheduler.run_until([this] { return !find_missing_alarm(); }, kAlarmTimeout),
            "a gateway has no alarm at the end");
    require(context_.scenario.mode != Mode::kNoFaults || cluster_.sum_terms() == first_term_sum_,
            "a leader changed without a fault");
    record_maxima();
    if (context_.scenario.has_tour) {
      audit_.check_tour();
      if (context_.random.draw_chance(30)) {
        available_time_.reset();
        check_best_available(context_, cluster_, faults_);
      }
    } else if (context_.scenario.mode == Mode::kMixedFaults && context_.scenario.has_holds &&
               context_.random.draw_chance(20)) {
      // Faults start again, and a stopped gateway has no alarm.
      available_time_.reset();
      audit_.check_deferred_expiry();
    } else if (context_.scenario.mode == Mode::kMixedFaults && context_.scenario.has_holds) {
      audit_.check_close_during_partial_offer();
      if (context_.random.draw_chance(50)) {
        audit_.check_repeated_return();
      } else {
        audit_.check_bounded_extension();
      }
    } else if (context_.scenario.mode == Mode::kMixedFaults) {
      available_time_.reset();
      audit_.check_lost_answers();
    } else if (context_.scenario.mode == Mode::kNoFaults && context_.scenario.has_holds) {
      available_time_.reset();
      audit_.check_replaced_leader();
    } else if (context_.scenario.mode == Mode::kNoFaults) {
      audit_.check_clock_faults();
      if (context_.scenario.nodes.front().shard_count > 1) {
        available_time_.reset();
        audit_.check_diverged_root();
      }
    } else if (context_.scenario.mode == Mode::kPartialCut ||
               context_.scenario.mode == Mode::kSingleFault) {
      available_time_.reset();
      check_stale_copies(context_, cluster_);
    }
  }

  [[nodiscard]] std::uint64_t compute_digest() const { return cluster_.compute_digest(); }

 private:
  struct MissingAlarm {
    const GatewayHost* gateway;
    const SaleHistory* sale;
  };

  void run_fault_phase() {
    const Mode mode = context_.scenario.mode;
    if (mode == Mode::kNoFaults || context_.scenario.has_single_fault()) {
      require_availability();
    }
    if (context_.scenario.has_tour) {
      audit_.create_tour(workload_.draw_tour_settings());
    }
    start_consumers();
    workload_.start_clients();
    faults_.start_faults();
    schedule_shard_counts();
    context_.scheduler.run_for(context_.scenario.duration);
    if (context_.scenario.has_single_fault()) {
      context_.scheduler.run_for(kSingleFaultExtension);
    }
    faults_.stop_faults();
  }

  void request_shard_count(int shard_count) {
    context_.trace_event("the operator sets the shard count to {}", shard_count);
    for (ReplicaHost* replica : cluster_.get_groups().front()) {
      replica->request_shard_count(static_cast<std::uint8_t>(shard_count));
    }
  }

  void schedule_shard_counts() {
    const Scenario& scenario = context_.scenario;
    for (int index = 0; scenario.has_resizing && index < kShardCountRequestCount; ++index) {
      context_.scheduler.schedule_after(
          draw_busy_time(context_.random, scenario),
          [this, count = context_.random.draw_integer(1, int{scenario.nodes.front().shard_count})] {
            request_shard_count(count);
          });
    }
  }

  // The audits create sales on every shard.
  void restore_shard_count() {
    if (context_.scenario.has_resizing) {
      request_shard_count(context_.scenario.nodes.front().shard_count);
    }
  }

  // The first has its cursor before any sale exists. The others start during the faults.
  void start_consumers() {
    for (const std::uint64_t seed : context_.scenario.consumer_seeds) {
      Random random(seed);
      FeedConsumer& consumer = consumers_.emplace_back(
          context_, cluster_, random.draw_bits(),
          random.draw_element({JournalStart::kOldest, JournalStart::kLatest}));
      if (consumers_.size() == 1) {
        consumer.catch_up();
      }
      consumer.start_reading(consumers_.size() == 1 ? 0ns
                                                    : draw_busy_time(random, context_.scenario));
    }
  }

  void run_recovery_phase() {
    const TrueTime stop_time = context_.get_time();
    cluster_.wait_until_healthy();
    // The reply to the next heartbeat carries a follower's corrected clock.
    context_.scheduler.schedule_after(2 * raft::kHeartbeatInterval,
                                      [this] { cluster_.get_checker().declare_clock_agreement(); });
    // Requests that started under faults may still fail; those that start from now on may not.
    require_availability();
    context_.trace_event("the cluster is healthy after {}", context_.get_time() - stop_time);
    for (GatewayHost* gateway : cluster_.get_gateways()) {
      gateway->set_client_faults(false);
    }
    wait_for_clients([this] { return workload_.has_only_claims(); });
    cluster_.get_checker().declare_quiescence();
    audit_.resume_sales();
    wait_for_clients([this] { return workload_.get_unfinished_count() == 0; });
  }

  void wait_for_clients(const std::function<bool()>& condition) {
    const bool is_finished = context_.scheduler.run_until(condition, kClientTimeout);
    require(is_finished, "no progress: {} clients have no final answer after {} without faults",
            workload_.get_unfinished_count(), kClientTimeout);
  }

  void require_availability() {
    available_time_ = available_time_.value_or(context_.get_time());
    for (GatewayHost* gateway : cluster_.get_gateways()) {
      gateway->set_availability_required(true);
    }
  }

  [[nodiscard]] std::uint64_t count_shards_without_root() const {
    const auto reaches_root = [](const ReplicaHost* replica) {
      return replica->is_leader() && !replica->get_status().active_parents.empty();
    };
    return std::count_if(
        cluster_.get_groups().begin() + 1, cluster_.get_groups().end(),
        [&](const Cluster::Group& shard) { return std::ranges::none_of(shard, reaches_root); });
  }

  // A shard leader whose link to the root's leader was the last to connect has been cut off until
  // now, and may hand over once. No other leader may change.
  void check_first_terms(std::uint64_t max_term_sum, TrueTime deadline) {
    require(cluster_.sum_terms() <= max_term_sum, "a leader changed at the start without a cut");
    if (count_shards_without_root() == 0) {
      first_term_sum_ = cluster_.sum_terms();
      return;
    }
    require(context_.get_time() < deadline, "a shard has not joined the root without a fault");
    context_.scheduler.schedule_after(kMonitorInterval, [this, max_term_sum, deadline] {
      check_first_terms(max_term_sum, deadline);
    });
  }

  // Checks the deadlines of what has not happened yet.
  void run_monitor() {
    for (const GatewayHost* gateway : cluster_.get_gateways()) {
      gateway->check_deadlines();
    }
    const std::optional<MissingAlarm> missing = find_missing_alarm();
    if (missing && available_time_) {
      const Duration delay =
          context_.get_time() - std::max(missing->sale->sold_out_time, *available_time_);
      require(delay <= kAlarmTimeout, "{} has no alarm for {} after {}", missing->gateway->get_id(),
              missing->sale->name, delay);
      max_alarm_delay_ = std::max(max_alarm_delay_, delay);
    }
    context_.scheduler.schedule_after(kMonitorInterval, [this] { run_monitor(); });
  }

  // Returns the oldest alarm that a gateway lacks.
  [[nodiscard]] std::optional<MissingAlarm> find_missing_alarm() {
    std::optional<MissingAlarm> missing;
    for (const auto& [name, sale] : cluster_.get_checker().get_sales()) {
      for (const GatewayHost* gateway : cluster_.get_gateways()) {
        if (sale.sold_out.is_known() && gateway != faults_.get_single_target() &&
            !gateway->has_alarm_fired(name) &&
            (!missing || sale.sold_out_time < missing->sale->sold_out_time)) {
          missing = {gateway, &sale};
        }
      }
    }
    return missing;
  }

  void record_maxima() {
    Statistics& statistics = context_.statistics;
    for (const NodeHost* host : cluster_.get_hosts()) {
      statistics.record_maximum("messages_per_second", host->get_peak_message_rate());
    }
    if (!context_.scenario.has_single_fault()) {
      return;
    }
    statistics.record_maximum("single_fault.alarm_delay_ms", max_alarm_delay_ / 1ms);
    for (const GatewayHost* gateway : cluster_.get_gateways()) {
      if (gateway != faults_.get_single_target()) {
        statistics.record_maximum("single_fault.stall_ms", gateway->get_max_claim_latency() / 1ms);
      }
    }
  }

  Context& context_;
  Cluster cluster_;
  FaultInjector faults_;
  Workload workload_;
  FinalAudit audit_;
  std::deque<FeedConsumer> consumers_;
  // The time from which requests and alarms must meet their deadlines.
  std::optional<TrueTime> available_time_;
  std::optional<std::uint64_t> first_term_sum_;
  Duration max_alarm_delay_{};
};

}  // namespace

RunResult run_simulation(std::uint64_t seed, std::optional<Mode> mode,
                         std::optional<std::uint32_t> replica_count, TraceLevel trace_level) {
  Context context(seed, mode, replica_count, trace_level);
  context.trace_event("{}", format_scenario(context.scenario));
  const std::string_view mode_name = kModeNames.at(static_cast<std::size_t>(context.scenario.mode));
  context.statistics.record_event(fmt::format("mode.{}", mode_name));

  RunResult result;
  Simulation simulation(context);
  try {
    simulation.run_phases();
  } catch (const std::exception& error) {
    result.violation = fmt::format("{} at {}: {}", mode_name, context.get_time(), error.what());
  }
  result.digest = simulation.compute_digest();
  result.statistics = std::move(context.statistics);
  return result;
}

}  // namespace tallytree::simulation
