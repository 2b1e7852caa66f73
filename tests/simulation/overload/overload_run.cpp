#include "simulation/overload/overload_run.h"

#include <algorithm>

#include "simulation/cluster.h"
#include "simulation/overload/clients.h"
#include "simulation/overload/figures.h"

namespace tallytree::simulation {
namespace {

// While the capacity is measured, the clients keep the requests of this time in flight. That fills
// a window, and causes no refusal.
constexpr Duration kCalibrationDelay = 200ms;
constexpr std::int64_t kInitialConcurrency = 500;
constexpr int kCalibrationStepCount = 6;
constexpr Duration kConnectDuration = 500ms;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kReadInterval = 250ms;
// The recovery may take this time in addition to that for the backlog.
constexpr Duration kRecoveryAllowance = 1s;
// Longer than any request's life in the cluster, and than the delivery timeout after that.
constexpr Duration kSettleDuration = 3s;
// From the failure of a machine to its return.
constexpr Duration kAbsenceDuration = 5s;
constexpr int kBusyProcessCount = 32;
constexpr SeatCount kPageSize = 1000;

class OverloadRun {
 public:
  OverloadRun(const OverloadPlan& plan, std::uint64_t seed, TraceLevel trace_level)
      : plan_(plan),
        context_(seed, create_scenario(plan), trace_level),
        cluster_(context_, std::bind_front(&OverloadRun::create_gateway, this)),
        clients_(context_, cluster_.get_checker(), plan, gateways_) {}

  // Returns the granted claims per second of clients that never exceed the capacity for long.
  std::int64_t measure_capacity() {
    start_cluster();
    std::int64_t concurrency = kInitialConcurrency;
    for (int step = 0; step < kCalibrationStepCount; ++step) {
      clients_.set_concurrency(concurrency);
      const std::int64_t finished_count = count_finished_requests();
      context_.scheduler.run_for(2 * kCalibrationDelay);
      concurrency = std::clamp((count_finished_requests() - finished_count) / 2, concurrency / 2,
                               4 * concurrency);
    }
    const std::int64_t start_count = clients_.get_granted_count();
    context_.scheduler.run_for(plan_.calibration_duration);
    return (clients_.get_granted_count() - start_count) * Duration(1s) / plan_.calibration_duration;
  }

  Figures run_phases(std::int64_t capacity) {
    figures_.capacity = capacity;
    start_cluster();
    poll_sale();
    const std::int64_t base_rate = get_rate(plan_.base_load_percent);
    require(base_rate < capacity, "the base load of {}/s is not below the capacity of {}/s",
            base_rate, capacity);
    clients_.set_arrival_rate(base_rate);
    run_warm_up();

    timeline_.disturbance_start = context_.get_time();
    clients_.set_arrival_rate(get_rate(plan_.disturbed_load_percent));
    poll_events();
    set_disturbed(true);
    context_.scheduler.run_for(plan_.disturbance_duration);
    set_disturbed(false);
    clients_.set_arrival_rate(base_rate);

    timeline_.disturbance_end = context_.get_time();
    Duration final_duration = plan_.final_duration;
    if (std::ranges::count(plan_.targets, Target::kRecovery) != 0) {
      const Duration recovery_time =
          kRecoveryAllowance + Duration(1s) * clients_.get_backlog() / (capacity - base_rate);
      timeline_.recovery_deadline = context_.get_time() + recovery_time;
      final_duration = std::max(final_duration, recovery_time + kRecoveryAllowance);
    }
    context_.scheduler.run_for(final_duration);
    timeline_.load_end = context_.get_time();
    clients_.set_arrival_rate(0);
    // A claim and then its checkout can each use the whole deadline.
    const Duration client_timeout = 2 * (plan_.policy.deadline + 2 * kSettleDuration);
    require(context_.scheduler.run_until([this] { return clients_.get_backlog() == 0; },
                                         client_timeout),
            "{} clients have not ended {} after the load", clients_.get_backlog(), client_timeout);
    context_.scheduler.run_for(kSettleDuration);

    audit_sales();
    figures_.timeout_count = clients_.get_timeout_count();
    measure_requests(clients_.get_requests(), timeline_, figures_);
    return figures_;
  }

  [[nodiscard]] Context& get_context() { return context_; }
  [[nodiscard]] std::uint64_t compute_digest() const { return cluster_.compute_digest(); }

 private:
  std::unique_ptr<NodeHost> create_gateway(const TreeConfig& config) {
    if (config.id.index == plan_.gateway_count) {
      return nullptr;
    }
    auto gateway = std::make_unique<ServerHost>(context_, config, plan_);
    gateways_.push_back(gateway.get());
    return gateway;
  }

  [[nodiscard]] std::int64_t count_finished_requests() const {
    return std::ssize(clients_.get_requests()) - clients_.get_backlog();
  }

  [[nodiscard]] std::int64_t get_rate(int percent) const {
    return (plan_.reference_rate != 0 ? plan_.reference_rate : figures_.capacity) * percent / 100;
  }

  // Sends `operations` through the operator's gateway. Each must succeed.
  void run_operations(const std::vector<Operation>& operations,
                      const GatewayHost::OperationCallback& handle_result) {
    std::size_t pending_count = operations.size();
    for (const Operation& operation : operations) {
      cluster_.get_gateways().front()->submit_operation(
          operation, [&](const OperationResult& result) {
            require(result.status == Status::kOk || result.status == Status::kCreated,
                    "an operation without load got {}", result.status);
            handle_result(result);
            --pending_count;
          });
    }
    require(context_.scheduler.run_until([&] { return pending_count == 0; }, kSettleDuration),
            "{} operations did not complete", pending_count);
  }

  void start_cluster() {
    cluster_.initialize_groups();
    std::vector<Operation> creations;
    for (const auto& [name, settings] : clients_.list_sales()) {
      cluster_.get_checker().add_sale(name, settings);
      creations.emplace_back(CreateSale{name, settings, "operator"});
    }
    run_operations(creations, [](const OperationResult& /*result*/) {});
    clients_.start_clients();
    context_.scheduler.run_for(kConnectDuration);
  }

  // The Checker compares each read with the replies so far.
  void poll_sale() {
    cluster_.get_gateways().front()->submit_operation(
        ReadSale{first_sale_}, [this](const OperationResult& result) {
          if (const auto* reading = std::get_if<SaleReading>(&result.value)) {
            context_.trace_event("progress: backlog {}, granted {}, timeouts {}, gaps of {} {}",
                                 clients_.get_backlog(), clients_.get_granted_count(),
                                 clients_.get_timeout_count(), first_sale_, reading->gaps);
          }
        });
    context_.scheduler.schedule_after(kReadInterval, [this] { poll_sale(); });
  }

  // Records the times of the alarm and of the end of a catch-up.
  void poll_events() {
    const TrueTime now = context_.get_time();
    const SaleHistory& sale = cluster_.get_checker().get_sales().at(OverloadClients::kAlarmSale);
    const auto has_alarm = [&sale](const ServerHost* host) {
      return host->has_alarm_fired(sale.name);
    };
    if (sale.sold_out.is_known() && std::ranges::all_of(gateways_, has_alarm)) {
      figures_.alarm_delay = std::min(figures_.alarm_delay, now - sale.sold_out_time);
    }
    if (is_machine_returning() && now <= timeline_.disturbance_start + plan_.disturbance_duration &&
        std::ranges::all_of(machine_, &ReplicaHost::has_recovered)) {
      figures_.catch_up_time = std::min(figures_.catch_up_time, now - timeline_.disturbance_start);
    }
    context_.scheduler.schedule_after(kPollInterval, [this] { poll_events(); });
  }

  [[nodiscard]] bool is_machine_returning() const {
    return plan_.disturbance == Disturbance::kOldDiskReturn ||
           plan_.disturbance == Disturbance::kEmptyDiskReturn;
  }

  // Selects the replicas that share a machine with a leader.
  void select_machine() {
    const auto& groups = cluster_.get_groups();
    const ReplicaHost& leader = get_leader(
        plan_.disturbance == Disturbance::kRootMachineLoss ? groups.front() : groups.back());
    for (const Cluster::Group& group : groups) {
      machine_.push_back(group.at(leader.get_id().index));
    }
  }

  void run_warm_up() {
    if (!is_machine_returning()) {
      context_.scheduler.run_for(plan_.warm_up_duration);
      return select_machine();
    }
    context_.scheduler.run_for(plan_.warm_up_duration / 2);
    select_machine();
    std::vector<raft::MemoryLogStore::Disk> disks;
    for (const ReplicaHost* replica : machine_) {
      disks.push_back(plan_.disturbance == Disturbance::kOldDiskReturn
                          ? replica->get_disk()
                          : raft::MemoryLogStore::Disk{});
    }
    context_.scheduler.run_for(plan_.warm_up_duration / 2 - kAbsenceDuration);
    for (std::size_t index = 0; index < machine_.size(); ++index) {
      machine_[index]->kill_process(0ns, kAbsenceDuration);
      machine_[index]->restore_disk(disks[index]);
    }
    context_.scheduler.run_for(kAbsenceDuration);
  }

  void set_disturbed(bool is_disturbed) {
    clients_.set_alarm_traffic(is_disturbed);
    clients_.set_busy_sale_percent(is_disturbed && plan_.has_one_busy_sale
                                       ? 100 - 100 * plan_.base_load_percent /
                                                   plan_.disturbed_load_percent
                                       : 0);
    switch (plan_.disturbance) {
      case Disturbance::kStarvation:
        context_.cores.set_busy_process_count(is_disturbed ? kBusyProcessCount : 0);
        break;
      case Disturbance::kRootOutage:
        for (ReplicaHost* replica : cluster_.get_groups().front()) {
          replica->set_paused(is_disturbed);
        }
        break;
      case Disturbance::kShardMachineLoss:
      case Disturbance::kRootMachineLoss:
        for (ReplicaHost* replica : machine_) {
          replica->set_paused(true);
        }
        break;
      case Disturbance::kNone:
      case Disturbance::kOldDiskReturn:
      case Disturbance::kEmptyDiskReturn:
        break;
    }
  }

  // Reads every sale and lists the seats of the first, which the Checker compares with the replies.
  void audit_sales() {
    std::vector<Operation> reads;
    for (const auto& [name, settings] : clients_.list_sales()) {
      reads.emplace_back(ReadSale{name});
    }
    std::int64_t seat_count = 0;
    std::int64_t gap_count = 0;
    run_operations(reads, [&](const OperationResult& result) {
      const auto& reading = std::get<SaleReading>(result.value);
      seat_count += reading.granted;
      gap_count += reading.gaps + reading.unconfirmed;
    });
    figures_.gap_percent = compute_percent(gap_count, seat_count);
    for (std::optional<SeatCount> after = 0; after;) {
      run_operations({ListSeats{first_sale_, *after, kPageSize}},
                     [&after](const OperationResult& result) {
                       after = std::get<SeatPage>(result.value).next_after;
                     });
    }
  }

  const OverloadPlan& plan_;
  Context context_;
  std::vector<ServerHost*> gateways_;  // Owned by cluster_.
  Cluster cluster_;
  OverloadClients clients_;
  const std::string first_sale_ = clients_.list_sales().front().first;
  std::vector<ReplicaHost*> machine_;
  Timeline timeline_;
  Figures figures_;
};

std::int64_t measure_capacity(OverloadPlan plan, std::uint64_t seed) {
  plan.policy.timeout = ClientPolicy().timeout;
  return OverloadRun(plan, seed, TraceLevel::kNone).measure_capacity();
}

}  // namespace

RunResult run_overload(const OverloadPlan& plan, std::uint64_t seed, bool checks_targets,
                       TraceLevel trace_level) {
  RunResult result;
  OverloadRun run(plan, seed, trace_level);
  Statistics& statistics = run.get_context().statistics;
  try {
    const Figures figures = run.run_phases(measure_capacity(plan, seed));
    result.report = fmt::format("{}: {}", plan.description, format_figures(figures, plan));
    if (const std::int64_t count = figures.refusal_count + figures.timeout_count; count > 0) {
      statistics.counts["client.failed_attempt"] = count;
    }
    if (const std::vector<std::string> misses = list_misses(figures, plan); !misses.empty()) {
      (checks_targets ? result.violation : result.report.append("; ")) +=
          fmt::format("missed targets: {}", fmt::join(misses, ", "));
    }
  } catch (const std::exception& error) {
    result.violation =
        fmt::format("{} at {}: {}", plan.description, run.get_context().get_time(), error.what());
  }
  result.digest = run.compute_digest();
  result.statistics = statistics;
  return result;
}

}  // namespace tallytree::simulation
