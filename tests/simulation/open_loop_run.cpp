#include "simulation/open_loop_run.h"

#include <algorithm>
#include <functional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "simulation/machine_faults.h"
#include "simulation/open_loop_clients.h"
#include "simulation/region_faults.h"

namespace tallytree::simulation {
namespace {

// The targets.
constexpr std::int64_t kMinGoodputPercent = 90;
constexpr Duration kMaxGrantedP99 = 750ms;
constexpr Duration kMaxRefusalLatency = 1s;
// From the start of an excess load, or from the end of another trigger, to full goodput.
constexpr Duration kReactionTime = 500ms;
// From the start of a lasting fault to the full rate.
constexpr Duration kRerouteTime = 1s;
// From the start of an excess load to the first attempt with targets, in kLowBandwidth.
constexpr Duration kDiscoveryTime = 1s;
// From a step in the commit latency to the full rate.
constexpr Duration kStepResponseTime = 2s;
// Below the shard's capacity no claim queues, so its latency stays under that of a full window.
constexpr Duration kMaxSharedCoresP99 = 150ms;
// From the start of a replica, or the end of a sale, to the return of a preferred leader.
constexpr Duration kBalancingTime = 6s;
// Of a read while a gateway is lost: it does not wait for the delivery timeout.
constexpr Duration kMaxReadLatency = kDeliveryTimeout / 2;
// From the loss of the last path to a shard until its claims are refused at once.
constexpr Duration kCutDetectionTime = 1300ms;
constexpr Duration kMaxImmediateLatency = 10ms;
// No window is larger than what the shards serve in this time.
constexpr Duration kMaxWindowDuration = 250ms;

// The backlog counts as gone once the shards can serve it in this time.
constexpr Duration kResidualBacklogDuration = 200ms;
// Lets the spare capacity serve that residual backlog.
constexpr Duration kResidualDrainTime = 1s;
// Over a shorter period, goodput depends on the phase of the batches.
constexpr Duration kMinGoodputPeriod = 500ms;
constexpr Duration kMaxBacklogDuration = 15s;
constexpr Duration kSampleDuration = 500ms;
constexpr Duration kReadInterval = 100ms;
// Longer than the delivery timeout, and than the resending of a receipt.
constexpr Duration kSettleDuration = 700ms;
constexpr const char* kSale = "sale";

class OpenLoopTest {
 public:
  OpenLoopTest(Context& context, Cluster& cluster)
      : context_(context),
        cluster_(cluster),
        plan_(context.scenario.open_loop_plan),
        capacity_(context.scenario.nodes.front().shard_count * plan_.shard_capacity),
        clients_(context, cluster, kSale) {}

  void run_phases() {
    context_.statistics.record_event(
        fmt::format("trigger.{}", kTriggerNames.at(static_cast<std::size_t>(plan_.trigger))));
    create_sale();
    poll_sale();
    if (plan_.trigger == Trigger::kLatencyStep) {
      run_latency_step();
      return report_misses();
    }
    if (context_.scenario.mode == Mode::kBalancing) {
      run_balancing();
      return report_misses();
    }
    if (context_.scenario.mode == Mode::kMachines) {
      set_load(plan_.trigger_load_percent);
      return run_machine_fault(context_, cluster_, clients_);
    }
    if (context_.scenario.mode == Mode::kRegions) {
      return run_region_fault(context_, cluster_, clients_);
    }
    if (plan_.trigger == Trigger::kShardCut) {
      run_without_path();
      return report_misses();
    }
    set_load(kBaseLoadPercent);
    context_.scheduler.run_for(2 * kSampleDuration + 4 * get_zone_latency());
    const TrueTime trigger_time = context_.get_time();
    terms_ = list_terms();

    if (plan_.trigger == Trigger::kGatewayLoss) {
      run_gateway_loss();
      return report_misses();
    }
    if (plan_.trigger == Trigger::kSharedCores) {
      run_on_shared_cores();
      return report_misses();
    }
    if (plan_.trigger == Trigger::kExcessLoad) {
      run_excess_load();
    } else {
      start_fault();
    }
    if (plan_.trigger == Trigger::kSlowShardDisks) {
      // No leader can give normal service, so the only target is that this one stays.
      context_.scheduler.run_for(plan_.trigger_duration);
      check_terms();
      return report_misses();
    }
    if (plan_.trigger == Trigger::kCrossedCuts || plan_.trigger == Trigger::kSlowLeaderDisk) {
      context_.scheduler.run_for(kRerouteTime);
      accept_elections();
    } else {
      drain_backlog();
    }
    const TrueTime recovery_time = context_.get_time();
    context_.scheduler.run_for(kSampleDuration);

    set_load(0);
    check_target(context_.scheduler.run_until([this] { return clients_.get_backlog() == 0; },
                                              kMaxBacklogDuration),
                 "clients still retry {} after the load ended", kMaxBacklogDuration);
    check_normal_service(trigger_time - kSampleDuration, recovery_time);
    check_attempt_latencies();
    check_deliveries();
    check_terms();
    report_misses();
  }

 private:
  using AttemptRecord = OpenLoopClients::AttemptRecord;

  struct Latencies {
    Duration granted_p99{};
    Duration max_refusal{};
    std::size_t failure_count = 0;
  };

  template <typename... Arguments>
  void check_target(bool is_met, fmt::format_string<const Arguments&...> message,
                    const Arguments&... arguments) {
    if (!is_met) {
      misses_.push_back(fmt::format(message, arguments...));
    }
  }

  void report_misses() const {
    require(misses_.empty(), "{}: {}", format_open_loop_plan(plan_),
            fmt::format("{}", fmt::join(misses_, "; ")));
  }

  void set_load(int percent) { clients_.set_arrival_rate(capacity_ * percent / 100); }
  [[nodiscard]] std::int64_t count_servable_claims(Duration duration) const {
    return capacity_ * duration / 1s;
  }

  // A claim makes up to five round trips between zones: two links, the root's and two commits.
  [[nodiscard]] Duration get_zone_latency() const {
    return 5 * context_.scenario.zone_round_trips[0];
  }

  OperationResult run_operation(const Operation& operation) {
    std::optional<OperationResult> result;
    cluster_.get_gateways().front()->submit_operation(
        operation, [&result](const OperationResult& reply) { result = reply; });
    require(context_.scheduler.run_until([&result] { return result.has_value(); },
                                         2 * GatewayHost::kRequestTimeout),
            "an operation did not complete");
    return result.value_or(OperationResult());
  }

  void create_sale() {
    SaleSettings settings;
    settings.capacity = 10'000'000;
    if (plan_.trigger == Trigger::kGatewayLoss) {
      settings.waitlist_capacity = context_.random.draw_element<SeatCount>({0, 1000});
    }
    cluster_.get_checker().add_sale(kSale, settings);
    const OperationResult result = run_operation(CreateSale{kSale, settings, "operator"});
    require(result.status == Status::kCreated, "create got {}", result.status);
    sale_ = std::get<SaleRecord>(result.value);
  }

  void poll_sale() {
    GatewayHost* gateway = context_.random.draw_element(cluster_.get_gateways());
    if (gateway->accepts_requests()) {
      gateway->submit_operation(ReadSale{kSale}, [this](const OperationResult& result) {
        if (const auto* reading = std::get_if<SaleReading>(&result.value)) {
          max_undelivered_count_ = std::max(max_undelivered_count_, count_undelivered(*reading));
        }
      });
    }
    context_.trace_event("backlog {}, granted {}", clients_.get_backlog(),
                         clients_.get_granted_count());
    context_.scheduler.schedule_after(kReadInterval, [this] { poll_sale(); });
  }

  static std::int64_t count_undelivered(const SaleReading& reading) {
    return std::int64_t{reading.gaps} + reading.unconfirmed;
  }

  void run_excess_load() {
    set_load(plan_.trigger_load_percent);
    // Unlike a core's capacity, that of a disk or a link shows only once it is exceeded.
    if (context_.scenario.disk_byte_time + context_.scenario.replication_byte_time > 0ns) {
      context_.statistics.record_event(
          context_.scenario.disk_byte_time > 0ns ? "bandwidth.disk" : "bandwidth.replication");
      context_.scheduler.run_for(kDiscoveryTime);
    }
    checked_attempt_time_ = context_.get_time();
    context_.scheduler.run_for(kReactionTime);
    check_goodput("during the excess load",
                  [this] { context_.scheduler.run_for(plan_.trigger_duration - kReactionTime); });
    set_load(kBaseLoadPercent);
  }

  // The log's bandwidth is unchanged, so the whole offered load must be served again.
  void run_latency_step() {
    set_load(plan_.trigger_load_percent);
    context_.scheduler.run_for(kSampleDuration);
    const auto latency = context_.random.draw_element<Duration>({100ms, 160ms, 200ms, 250ms});
    for (ReplicaHost* replica : cluster_.get_groups().back()) {
      replica->set_fixed_sync_latency(latency);
    }
    context_.scheduler.run_for(kStepResponseTime);
    const TrueTime start_time = context_.get_time();
    context_.scheduler.run_for(plan_.trigger_duration);
    const Latencies latencies = measure_latencies(start_time, TrueTime::max());
    // A claim waits for the commits of its key and of its block, and each for up to two syncs.
    const Duration max_granted_p99 = std::max<Duration>(kMaxGrantedP99, 4 * latency + 50ms);
    check_target(latencies.failure_count == 0 && latencies.granted_p99 > 2 * latency &&
                     latencies.granted_p99 <= max_granted_p99,
                 "with syncs of {} ms, {} attempts failed and granted p99 was {} ms", latency / 1ms,
                 latencies.failure_count, latencies.granted_p99 / 1ms);
  }

  void run_on_shared_cores() {
    const TrueTime start_time = context_.get_time();
    context_.scheduler.run_for(plan_.trigger_duration);
    const Latencies latencies = measure_latencies(start_time, TrueTime::max());
    context_.statistics.record_maximum("open_loop.granted_p99_ms", latencies.granted_p99 / 1ms);
    check_target(latencies.failure_count == 0 && latencies.granted_p99 > 0ns &&
                     latencies.granted_p99 <= kMaxSharedCoresP99,
                 "on {} cores, {} attempts failed and granted p99 was {} ms",
                 context_.scenario.shared_core_count, latencies.failure_count,
                 latencies.granted_p99 / 1ms);
    check_terms();
  }

  // A load balancer must avoid a gateway that is cut off, but has nowhere to go if a shard is down.
  void run_without_path() {
    const GatewayHost& gateway = *cluster_.get_gateways().front();
    const Cluster::Group& shard = cluster_.get_groups().back();
    set_load(plan_.trigger_load_percent);
    context_.scheduler.run_for(kSampleDuration);
    for (const bool is_cut : {true, false}) {
      for (const auto& link : cluster_.get_links()) {
        const NodeId child = link->get_node_id(0);
        if ((child.role == Role::kCombiner || child == gateway.get_id()) &&
            is_same_group(link->get_node_id(1), shard.front()->get_id())) {
          link->change_fault(0, &Link::Faults::black_hole_count, is_cut ? 1 : -1);
          link->change_fault(1, &Link::Faults::black_hole_count, is_cut ? 1 : -1);
        }
      }
      context_.scheduler.run_for(is_cut ? kCutDetectionTime : kBalancingTime);
      const TrueTime start_time = context_.get_time();
      context_.scheduler.run_for(kSampleDuration);
      const Latencies latencies = measure_latencies(start_time, TrueTime::max());
      check_target(gateway.get_status().is_ready != is_cut &&
                       (latencies.failure_count > 0) == is_cut &&
                       latencies.max_refusal <= kMaxImmediateLatency,
                   "{} the cut, is_ready is {}, and {} attempts failed within {} ms",
                   is_cut ? "during" : "after", gateway.get_status().is_ready,
                   latencies.failure_count, latencies.max_refusal / 1ms);
    }
    for (ReplicaHost* replica : shard) {
      replica->set_paused(true);
    }
    check_target(!context_.scheduler.run_until([&] { return !gateway.get_status().is_ready; },
                                               plan_.trigger_duration),
                 "a gateway is not ready because a shard is down");
  }

  // During the sale only severe contention may move a leader. After it, the leaders are spread.
  void run_balancing() {
    context_.scheduler.run_for(kBalancingTime);
    check_preferred_leaders("before the sale");
    set_load(plan_.trigger_load_percent);
    context_.scheduler.run_for(kSampleDuration);
    const Cluster::Group group = context_.random.draw_element(cluster_.get_groups());
    ReplicaHost& leader = *group.at(group.front()->get_preferred_leader().index);
    const bool is_severe = context_.random.draw_chance(50);
    if (plan_.trigger == Trigger::kLeaderRestart) {
      leader.kill_process(0ns, kReactionTime);
    } else {
      leader.set_wakeup_delay(is_severe ? 2ms : 500us);
    }
    context_.scheduler.run_for(kRerouteTime + kReactionTime);
    check_target(leader.is_leader() == (plan_.trigger == Trigger::kContendedLeader && !is_severe),
                 "{} is{} the leader during the sale", leader.get_id(),
                 leader.is_leader() ? " still" : " not");
    leader.set_wakeup_delay(0ns);
    terms_ = list_terms();
    context_.scheduler.run_for(kBalancingTime);
    check_terms();
    set_load(0);
    context_.scheduler.run_for(kBalancingTime);
    check_preferred_leaders("after the sale");
  }

  void check_preferred_leaders(std::string_view period_name) {
    for (const Cluster::Group& group : cluster_.get_groups()) {
      const NodeId id = group.front()->get_preferred_leader();
      check_target(group.at(id.index)->is_leader(), "{} does not lead {}", id, period_name);
    }
  }

  // While the sale moves, `count` is within its bounds without the margin of `unconfirmed`.
  void run_gateway_loss() {
    const std::vector<GatewayHost*>& gateways = cluster_.get_gateways();
    // Unlike a crash, a pause leaves the connections open, so no seat becomes a gap.
    gateways.back()->set_paused(true);
    set_load(plan_.trigger_load_percent);
    for (Duration time{}; time < plan_.trigger_duration; time += kReadInterval / 10) {
      gateways[context_.random.draw_index(gateways.size() - 1)]->submit_operation(
          ReadSale{kSale}, [this, start_time = context_.get_time()](const OperationResult& result) {
            check_exact_read(result, context_.get_time() - start_time);
          });
      context_.scheduler.run_for(kReadInterval / 10);
    }
    context_.scheduler.run_for(2 * kDeliveryTimeout);
  }

  void check_exact_read(const OperationResult& result, Duration latency) {
    const auto* reading = std::get_if<SaleReading>(&result.value);
    require(reading != nullptr, "a read got {} after a gateway's loss", result.status);
    const SeatCount count = reading->granted - reading->gaps;
    const SeatCount acknowledged_count =
        cluster_.get_checker().get_sales().at(kSale).acknowledged_count;
    require(count <= acknowledged_count,
            "early read: count is {} while the sale moves, but only {} are acknowledged", count,
            acknowledged_count);
    require(latency <= kMaxReadLatency, "a read took {} ms after a gateway's loss", latency / 1ms);
    context_.statistics.record_maximum("open_loop.read_ms", latency / 1ms);
    if (reading->unconfirmed > 0) {
      context_.statistics.record_event("read.exact_despite_unconfirmed");
    }
  }

  // Returns at the end of a temporary fault, and at the start of a lasting one.
  void start_fault() {
    const std::vector<Cluster::Group>& groups = cluster_.get_groups();
    const Cluster::Group& shard = groups.back();
    const auto leader =
        std::find_if(shard.begin(), shard.end(), std::mem_fn(&ReplicaHost::is_leader));
    require(leader != shard.end(), "a shard has no leader at the base load");
    switch (plan_.trigger) {
      case Trigger::kRootPause:
        return disturb_hosts([](NodeId id) { return id.role == Role::kRoot; });
      case Trigger::kShardPause:
        return disturb_hosts([](NodeId id) { return id.role == Role::kShard; });
      case Trigger::kLeaderPause:
        return disturb_hosts([&leader](NodeId id) { return id == (*leader)->get_id(); });
      case Trigger::kCombinerPause:
        return disturb_hosts([](NodeId id) { return id == NodeId{Role::kCombiner}; });
      case Trigger::kStarvation:
        return disturb_hosts([](NodeId /*id*/) { return true; });
      case Trigger::kCrossedCuts:
        return cut_links();
      case Trigger::kSlowLeaderDisk:
        disturbed_nodes_.insert((*leader)->get_id());
        return slow_down_disks({*leader});
      case Trigger::kSlowShardDisks:
        return slow_down_disks({shard.begin(), shard.end()});
      case Trigger::kExcessLoad:
      case Trigger::kGatewayLoss:
      case Trigger::kLatencyStep:
      case Trigger::kSharedCores:
      case Trigger::kLeaderRestart:
      case Trigger::kContendedLeader:
      case Trigger::kShardCut:
      case Trigger::kMachineCut:
      case Trigger::kMachinePowerLoss:
      case Trigger::kGatewayRestart:
      case Trigger::kSchedulingStalls:
      case Trigger::kRegionLoss:
      case Trigger::kSlowRegion:
        break;
    }
  }

  void slow_down_disks(const std::vector<ReplicaHost*>& replicas) {
    const auto mean_latency = context_.random.draw_element<Duration>({30ms, 100ms, 250ms, 400ms});
    context_.trace_event("a slow sync takes {} on average", mean_latency);
    set_load(plan_.trigger_load_percent);
    for (ReplicaHost* replica : replicas) {
      replica->set_extra_sync_latency(2 * mean_latency);
    }
  }

  void disturb_hosts(const std::function<bool(NodeId)>& is_selected) {
    const auto set_disturbed = [&](bool is_disturbed) {
      for (NodeHost* host : cluster_.get_hosts()) {
        if (!is_selected(host->get_id())) {
          continue;
        }
        disturbed_nodes_.insert(host->get_id());
        if (plan_.trigger == Trigger::kStarvation) {
          host->set_starved(is_disturbed);
        } else {
          host->set_paused(is_disturbed);
        }
      }
    };
    set_disturbed(true);
    context_.scheduler.run_for(plan_.trigger_duration);
    set_disturbed(false);
    context_.scheduler.run_for(kReactionTime);
    checked_attempt_time_ = context_.get_time();
    accept_elections();
  }

  void cut_links() {
    for (const auto& link : cluster_.get_links()) {
      const NodeId dialer = link->get_node_id(0);
      const NodeId acceptor = link->get_node_id(1);
      if (dialer.role == Role::kCombiner && acceptor.role == Role::kShard &&
          dialer.index == acceptor.shard) {
        link->change_fault(0, &Link::Faults::black_hole_count, 1);
        link->change_fault(1, &Link::Faults::black_hole_count, 1);
      }
    }
  }

  void drain_backlog() {
    const auto is_drained = [this] {
      return clients_.get_backlog() <=
             count_servable_claims(kResidualBacklogDuration + get_zone_latency());
    };
    // Clients that obey retry_after_ms wait until they can be served, instead of using up their
    // attempts, so the spare capacity has to serve their whole backlog.
    const bool is_backlog_served =
        plan_.trigger == Trigger::kExcessLoad && !plan_.retry_policy.ignores_retry_after;
    const Duration service_time =
        Duration(1s) * clients_.get_backlog() * 100 / (capacity_ * (100 - kBaseLoadPercent));
    const Duration timeout =
        std::max(kMaxBacklogDuration, is_backlog_served ? 1s + service_time : 0s);
    const auto wait_for_drain = [&] {
      const bool has_drained = context_.scheduler.run_until(is_drained, timeout);
      require(has_drained, "{}: no recovery: the backlog is {} claims after {}",
              format_open_loop_plan(plan_), clients_.get_backlog(), timeout);
    };
    if (plan_.trigger == Trigger::kExcessLoad) {
      // Most of this backlog are clients that wait for their last attempt, and it may be refused.
      wait_for_drain();
    } else {
      check_goodput("until the backlog was gone", wait_for_drain);
    }
    // A residual backlog that mostly belongs to one shard has only that shard's spare capacity.
    const std::int64_t shard_backlog = std::min(clients_.count_largest_shard_backlog(sale_),
                                                count_servable_claims(kResidualBacklogDuration));
    const Duration shard_drain_time =
        Duration(1s) * shard_backlog * 100 / (plan_.shard_capacity * (100 - kBaseLoadPercent));
    context_.scheduler.run_for(std::max(kResidualDrainTime, shard_drain_time + kTargetDelay));
  }

  void check_goodput(std::string_view period_name, const std::function<void()>& run_period) {
    const TrueTime start_time = context_.get_time();
    const std::int64_t start_count = clients_.get_granted_count();
    run_period();
    const Duration period = context_.get_time() - start_time;
    if (period < kMinGoodputPeriod) {
      return;
    }
    const std::int64_t percent =
        100 * (clients_.get_granted_count() - start_count) / count_servable_claims(period);
    context_.statistics.record_maximum("open_loop.lost_goodput_percent",
                                       100 - std::min<std::int64_t>(percent, 100));
    check_target(percent >= kMinGoodputPercent, "goodput was {}% of the capacity for {} ms {}",
                 percent, period / 1ms, period_name);
  }

  // Of the attempts that started in [start_time, end_time).
  [[nodiscard]] Latencies measure_latencies(TrueTime start_time, TrueTime end_time) const {
    Latencies result;
    std::vector<Duration> granted_latencies;
    for (const AttemptRecord& attempt : clients_.get_attempts()) {
      if (attempt.start_time < start_time || attempt.start_time >= end_time) {
        continue;
      }
      const Duration latency = attempt.end_time - attempt.start_time;
      if (attempt.status == Status::kGranted) {
        granted_latencies.push_back(latency);
      } else {
        ++result.failure_count;
        result.max_refusal = std::max(result.max_refusal, attempt.status ? latency : 0ns);
      }
    }
    if (!granted_latencies.empty()) {
      const auto p99 = granted_latencies.begin() + std::ssize(granted_latencies) * 99 / 100;
      std::nth_element(granted_latencies.begin(), p99, granted_latencies.end());
      result.granted_p99 = *p99;
    }
    return result;
  }

  void check_normal_service(TrueTime baseline_time, TrueTime recovery_time) {
    const Latencies before = measure_latencies(baseline_time, baseline_time + kSampleDuration / 2);
    const Latencies after = measure_latencies(recovery_time, recovery_time + kSampleDuration);
    check_target(before.failure_count == 0, "{} attempts failed before the trigger",
                 before.failure_count);
    check_target(after.failure_count == 0, "{} attempts failed after the recovery",
                 after.failure_count);
    check_target(after.granted_p99 <= 2 * before.granted_p99 + 20ms,
                 "granted p99 was {} ms before the trigger and {} ms after the recovery",
                 before.granted_p99 / 1ms, after.granted_p99 / 1ms);
  }

  void check_attempt_latencies() {
    const Latencies latencies = measure_latencies(checked_attempt_time_, TrueTime::max());
    context_.statistics.record_maximum("open_loop.granted_p99_ms", latencies.granted_p99 / 1ms);
    context_.statistics.record_maximum("open_loop.refusal_ms", latencies.max_refusal / 1ms);
    check_target(latencies.granted_p99 <= kMaxGrantedP99, "granted p99 per attempt was {} ms",
                 latencies.granted_p99 / 1ms);
    check_target(latencies.max_refusal <= kMaxRefusalLatency, "a refusal took {} ms",
                 latencies.max_refusal / 1ms);
  }

  void check_deliveries() {
    context_.scheduler.run_for(kSettleDuration);
    const OperationResult result = run_operation(ReadSale{kSale});
    const auto* reading = std::get_if<SaleReading>(&result.value);
    if (reading == nullptr) {
      return check_target(false, "the final read got {}", result.status);
    }
    const std::int64_t allowed_count =
        plan_.trigger == Trigger::kExcessLoad ? 0 : clients_.get_unresolved_count();
    check_target(count_undelivered(*reading) <= allowed_count,
                 "{} gaps and {} unconfirmed seats remain, expected at most {}", reading->gaps,
                 reading->unconfirmed, allowed_count);
    context_.statistics.record_maximum("open_loop.undelivered_seats", max_undelivered_count_);
    const std::int64_t max_window = count_servable_claims(kMaxWindowDuration + get_zone_latency());
    check_target(plan_.retry_policy.timeout || max_undelivered_count_ <= max_window,
                 "a read had {} gaps and unconfirmed seats, more than a window of {}",
                 max_undelivered_count_, max_window);
  }

  [[nodiscard]] std::vector<raft::Term> list_terms() const {
    std::vector<raft::Term> terms;
    for (const Cluster::Group& group : cluster_.get_groups()) {
      terms.push_back(get_highest_term(group));
    }
    return terms;
  }

  // Excuses the elections so far of each group that has a disturbed replica.
  void accept_elections() {
    for (std::size_t index = 0; index < terms_.size(); ++index) {
      const Cluster::Group& group = cluster_.get_groups()[index];
      if (std::any_of(group.begin(), group.end(), [this](const ReplicaHost* replica) {
            return disturbed_nodes_.contains(replica->get_id());
          })) {
        terms_[index] = get_highest_term(group);
      }
    }
  }

  void check_terms() {
    const std::vector<raft::Term> terms = list_terms();
    for (std::size_t index = 0; index < terms.size(); ++index) {
      check_target(terms[index] == terms_[index], "healthy group {} went from term {} to {}", index,
                   terms_[index], terms[index]);
    }
  }

  Context& context_;
  Cluster& cluster_;
  const OpenLoopPlan plan_;
  // In claims per second.
  const std::int64_t capacity_;
  OpenLoopClients clients_;
  SaleRecord sale_;
  std::set<NodeId> disturbed_nodes_;
  // The term that each group must still have at the end.
  std::vector<raft::Term> terms_;
  // The latency targets apply to the attempts that start from this time on.
  TrueTime checked_attempt_time_ = TrueTime::max();
  std::int64_t max_undelivered_count_ = 0;
  std::vector<std::string> misses_;
};

}  // namespace

void run_open_loop_test(Context& context, Cluster& cluster) {
  OpenLoopTest(context, cluster).run_phases();
}

}  // namespace tallytree::simulation
