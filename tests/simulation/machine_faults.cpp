#include "simulation/machine_faults.h"

#include <algorithm>
#include <functional>

namespace tallytree::simulation {
namespace {

// The targets, for the claims of the gateways that keep running.
constexpr Duration kMaxCutStall = 300ms;
constexpr Duration kMaxPowerLossStall = 150ms;
constexpr Duration kMaxReturnStall = 100ms;

constexpr Duration kWarmupDuration = 1s;
constexpr Duration kMinSchedulingStall = 20ms;
constexpr Duration kMaxSchedulingStall = 150ms;

using MachineIndex = std::uint16_t;

class MachineTest {
 public:
  MachineTest(Context& context, Cluster& cluster, const OpenLoopClients& clients)
      : context_(context),
        cluster_(cluster),
        clients_(clients),
        duration_(context.scenario.open_loop_plan.trigger_duration) {}

  // Each leader on one of the two machines must move once, and no other.
  void run_cut() {
    const MachineIndex left = draw_machine();
    MachineIndex right = left;
    while (right == left) {
      right = draw_machine();
    }
    const auto count_cut_leaders = [&] {
      return std::ranges::count_if(cluster_.get_groups(), [&](const Cluster::Group& group) {
        return group[left]->is_leader() || group[right]->is_leader();
      });
    };
    const std::uint64_t expected_term_sum = cluster_.sum_terms() + count_cut_leaders();
    context_.trace_event("machines {} and {} are cut", left, right);
    change_black_holes(1, [&](MachineIndex sender, MachineIndex receiver) {
      return std::minmax(sender, receiver) == std::minmax(left, right);
    });
    const TrueTime cut_time = context_.get_time();
    require(context_.scheduler.run_until([&] { return count_cut_leaders() == 0; }, duration_),
            "machine {} or {} still has a leader", left, right);
    check_duration("cut_handover", context_.get_time() - cut_time, kMaxCutStall);
    check_duration("cut_stall", measure_stall(cut_time), kMaxCutStall);
    require(cluster_.sum_terms() == expected_term_sum, "the sum of the terms is {}, expected {}",
            cluster_.sum_terms(), expected_term_sum);
  }

  void run_power_loss() {
    const MachineIndex machine = draw_machine();
    const auto is_cut = [machine](MachineIndex sender, MachineIndex receiver) {
      return (sender == machine) != (receiver == machine);
    };
    context_.trace_event("machine {} loses power", machine);
    change_black_holes(1, is_cut);
    for (NodeHost* host : list_hosts(machine)) {
      host->kill_process(duration_, duration_ + context_.random.draw_duration(0ms, 100ms));
    }
    failed_gateway_ = machine;
    check_duration("power_loss_stall", measure_stall(context_.get_time()), kMaxPowerLossStall);
    change_black_holes(-1, is_cut);
    check_duration("return_stall", measure_stall(context_.get_time()), kMaxReturnStall);
  }

  // The gateway may reach some replicas later than others.
  void run_gateway_restart() {
    GatewayHost& gateway = *cluster_.get_gateways()[draw_machine()];
    gateway.set_paused(true);
    context_.scheduler.run_for(context_.random.draw_duration(0ms, duration_ / 2));
    gateway.set_paused(false);
    context_.scheduler.run_for(duration_ / 4);
    const Duration downtime = context_.random.draw_duration(1ms, duration_ / 4);
    gateway.kill_process(context_.random.draw_element<Duration>({0ms, downtime}), downtime);
    context_.scheduler.run_for(downtime);
    const auto is_delayed = [source = gateway.get_id().index](MachineIndex sender,
                                                              MachineIndex receiver) {
      return sender == source && receiver != source;
    };
    change_black_holes(1, is_delayed, Role::kGateway);
    context_.scheduler.run_for(context_.random.draw_duration(0ms, kMaxSchedulingStall));
    change_black_holes(-1, is_delayed, Role::kGateway);
    context_.scheduler.run_for(duration_ / 2);
  }

  // Whole machines or single processes stall at random times. One gateway may be silent throughout.
  void run_stalls() {
    const bool stalls_machines = context_.random.draw_chance(50);
    NodeHost* silent_gateway =
        context_.random.draw_chance(50) ? cluster_.get_gateways()[draw_machine()] : nullptr;
    if (silent_gateway != nullptr) {
      silent_gateway->set_paused(true);
    }
    for (const GatewayHost* gateway : cluster_.get_gateways()) {
      const Random machine_random(context_.random.draw_bits());
      for (NodeHost* host : list_hosts(gateway->get_id().index)) {
        if (host != silent_gateway) {
          schedule_stalls(*host,
                          stalls_machines ? machine_random : Random(context_.random.draw_bits()));
        }
      }
    }
    context_.scheduler.run_for(2 * duration_);
  }

  [[nodiscard]] int count_handovers() const {
    int count = 0;
    for (const Cluster::Group& group : cluster_.get_groups()) {
      for (const ReplicaHost* replica : group) {
        count += replica->get_handover_count();
      }
    }
    return count;
  }

 private:
  [[nodiscard]] MachineIndex draw_machine() {
    return context_.random.draw_element(cluster_.get_gateways())->get_id().index;
  }

  [[nodiscard]] std::vector<NodeHost*> list_hosts(MachineIndex machine) const {
    std::vector<NodeHost*> hosts = cluster_.get_hosts();
    std::erase_if(hosts, [&](const NodeHost* host) { return host->get_id().index != machine; });
    return hosts;
  }

  void change_black_holes(int delta, const std::function<bool(MachineIndex, MachineIndex)>& is_cut,
                          std::optional<Role> sender_role = std::nullopt) {
    for (const auto& link : cluster_.get_links()) {
      for (const Link::Side side : {0, 1}) {
        const NodeId sender = link->get_node_id(side);
        if (sender.role == sender_role.value_or(sender.role) &&
            is_cut(sender.index, link->get_node_id(1 - side).index)) {
          link->change_fault(side, &Link::Faults::black_hole_count, delta);
        }
      }
    }
  }

  void schedule_stalls(NodeHost& host, Random random) {
    for (Duration time{}; time < duration_;) {
      time += random.draw_duration(1ms, duration_ / 2);
      context_.scheduler.schedule_after(time, [&host] { host.set_paused(true); });
      time += random.draw_duration(kMinSchedulingStall, kMaxSchedulingStall);
      context_.scheduler.schedule_after(time, [&host] { host.set_paused(false); });
    }
  }

  // Runs for duration_. Returns the longest latency of the attempts that end after `start_time`.
  [[nodiscard]] Duration measure_stall(TrueTime start_time) {
    context_.scheduler.run_for(duration_);
    Duration stall{};
    for (const OpenLoopClients::AttemptRecord& attempt : clients_.get_attempts()) {
      if (attempt.end_time > start_time && attempt.gateway_index != failed_gateway_) {
        require(attempt.status == Status::kGranted, "a claim at gateway-{} got {}",
                attempt.gateway_index, attempt.status.value_or(Status::kUnavailable));
        stall = std::max(stall, attempt.end_time - attempt.start_time);
      }
    }
    require(stall > 0ns, "no claim was granted");
    return stall;
  }

  void check_duration(std::string_view name, Duration duration, Duration limit) {
    context_.trace_event("{} is {} ms", name, duration / 1ms);
    context_.statistics.record_maximum(fmt::format("machines.{}_ms", name), duration / 1ms);
    require(duration <= limit, "{} is {} ms, expected at most {}", name, duration / 1ms,
            limit / 1ms);
  }

  Context& context_;
  Cluster& cluster_;
  const OpenLoopClients& clients_;
  const Duration duration_;
  std::optional<MachineIndex> failed_gateway_;
};

}  // namespace

void run_machine_fault(Context& context, Cluster& cluster, const OpenLoopClients& clients) {
  MachineTest test(context, cluster, clients);
  context.scheduler.run_for(context.random.draw_duration(kWarmupDuration, 2 * kWarmupDuration));
  const Trigger trigger = context.scenario.open_loop_plan.trigger;
  if (trigger == Trigger::kMachineCut) {
    return test.run_cut();
  }
  const int previous_count = test.count_handovers();
  if (trigger == Trigger::kMachinePowerLoss) {
    test.run_power_loss();
  } else if (trigger == Trigger::kGatewayRestart) {
    test.run_gateway_restart();
  } else {
    test.run_stalls();
  }
  require(test.count_handovers() == previous_count, "{} caused {} handovers",
          kTriggerNames.at(static_cast<std::size_t>(trigger)),
          test.count_handovers() - previous_count);
}

}  // namespace tallytree::simulation
