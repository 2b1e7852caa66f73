#include "loadtest/benchmark/fault_injector.h"

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <csignal>
#include <list>
#include <thread>

#include "admin/client/node_report.h"
#include "loadtest/benchmark/link_cut.h"
#include "loadtest/benchmark/sync_delay.h"

namespace tallytree {
namespace {

// The target is selected this long before the fault, so that the status requests do not delay it.
constexpr Duration kSelectionTime = 150ms;

// `target` is root_ or shard_, followed by leader or follower. Shard targets are in shard 0.
NodeId select_replica(const LocalCluster& cluster, const std::string& target) {
  const std::vector<NodeId> replicas =
      list_groups(cluster.get_config()).at(target.starts_with("root") ? 0 : 1);
  for (const NodeReport& report : poll_nodes(cluster.get_client(), replicas, kSelectionTime)) {
    if (report.is_reachable && report.is_leader == target.ends_with("leader")) {
      return report.id;
    }
  }
  throw std::runtime_error(fmt::format("cannot inject the fault: found no {}", target));
}

NodeId select_node(const LocalCluster& cluster, const std::string& target) {
  if (const std::optional<NodeId> id = parse_node_id(target)) {
    return get_node_config(cluster.get_config(), *id).id;
  }
  const NodeConfig& gateway = get_node_config(cluster.get_config(), {Role::kGateway});
  if (target == "gateway") {
    return gateway.id;
  }
  if (target == "combiner" && gateway.parents.empty()) {
    throw std::runtime_error("cannot inject the fault: the cluster has no combiner");
  }
  return target == "combiner" ? gateway.parents.front() : select_replica(cluster, target);
}

// The nodes of `bench` share one machine. On separate ones, `replica` would share its own with the
// replicas of the other groups and the combiner that have its index.
std::vector<NodeId> list_machine_nodes(const ClusterConfig& config, NodeId replica) {
  std::vector<NodeId> nodes;
  for (const NodeConfig& node : config.nodes) {
    if (node.id.role != Role::kGateway && node.id.index == replica.index) {
      nodes.push_back(node.id);
    }
  }
  return nodes;
}

std::vector<NodeId> select_nodes(const LocalCluster& cluster, const ScheduledFault& fault) {
  if (fault.action == FaultAction::kStarve) {
    return {};
  }
  if (fault.target == "roots" || fault.target == "shards") {
    return list_nodes(cluster.get_config(), fault.target == "roots" ? Role::kRoot : Role::kShard);
  }
  if (fault.target.ends_with("_machine")) {
    const std::string leader = fault.target.substr(0, fault.target.rfind('_'));
    return list_machine_nodes(cluster.get_config(), select_replica(cluster, leader));
  }
  return {select_node(cluster, fault.target)};
}

// One fault. Each method injects it, waits for its end and undoes it.
class FaultRun {
 public:
  FaultRun(const FaultEnvironment& environment, const ScheduledFault& fault,
           const BackgroundTask::SleepFunction& sleep_until)
      : environment_(environment),
        fault_(fault),
        sleep_until_(sleep_until),
        supervisor_(environment.cluster.get_supervisor()),
        start_(environment.clock.start + fault.start) {}

  FaultRecord run_fault() {
    wait_for_time(start_ - kSelectionTime);
    nodes_ = select_nodes(environment_.cluster, fault_);
    if (fault_.action == FaultAction::kKill || fault_.action == FaultAction::kWipe) {
      environment_.monitor.sample_peaks(nodes_);
    }
    wait_for_time(start_);
    record_ = {std::string(kFaultActionNames.at(static_cast<std::size_t>(fault_.action))),
               nodes_.size() == 1 ? format_node_id(nodes_.front()) : fault_.target,
               environment_.clock.read_time()};
    switch (fault_.action) {
      case FaultAction::kKill:
      case FaultAction::kWipe:
        kill_nodes();
        break;
      case FaultAction::kPause:
        pause_nodes();
        break;
      case FaultAction::kStarve:
        run_busy_threads();
        break;
      case FaultAction::kSlowSync:
        delay_syncs();
        break;
      case FaultAction::kCut:
        cut_links();
        break;
    }
    return record_;
  }

 private:
  void wait_for_time(TimePoint time) const {
    if (!sleep_until_(time)) {
      throw std::runtime_error(
          fmt::format("the load ended before the fault at {} s", fault_.start / 1.0s));
    }
  }

  // Returns false if the run ends first.
  bool wait_for_end(std::string_view start_event, std::string_view end_event) {
    environment_.print_event(fmt::format("{} {}", start_event, record_.node));
    if (!sleep_until_(start_ + (fault_.duration > 0s ? fault_.duration : 24h))) {
      return false;
    }
    record_.ended_at = environment_.clock.read_time();
    environment_.print_event(fmt::format("{} {}", end_event, record_.node));
    return true;
  }

  void send_signals(int signal_number) {
    for (const NodeId id : nodes_) {
      supervisor_.send_signal(id, signal_number);
    }
  }

  void kill_nodes() {
    supervisor_.stop_nodes(nodes_, SIGKILL);
    if (fault_.action == FaultAction::kWipe) {
      for (const NodeId id : nodes_) {
        std::filesystem::remove_all(environment_.cluster.get_config_path().parent_path() / "data" /
                                    format_node_id(id));
      }
    }
    if (wait_for_end("Killed", "Restarting")) {
      for (const NodeId id : nodes_) {
        supervisor_.start_node(id);
      }
      wait_for_readiness();
    }
  }

  void wait_for_readiness() {
    while (sleep_until_(std::chrono::steady_clock::now() + kSelectionTime)) {
      if (std::ranges::all_of(poll_nodes(environment_.cluster.get_client(), nodes_, kSelectionTime),
                              &NodeReport::is_ready)) {
        return environment_.print_event(
            fmt::format("{} is ready {:.1f} s after its restart", record_.node,
                        (std::chrono::steady_clock::now() - start_ - fault_.duration) / 1.0s));
      }
    }
  }

  void pause_nodes() {
    send_signals(SIGSTOP);
    wait_for_end("Paused", "Resumed");
    send_signals(SIGCONT);
  }

  void run_busy_threads() {
    record_.node = fmt::format("{} busy threads", fault_.thread_count);
    environment_.cores.confine_this_thread(fault_.cores);
    std::vector<std::jthread> threads;
    std::atomic<bool> is_finished = false;
    while (threads.size() < fault_.thread_count) {
      threads.emplace_back([&is_finished](const std::stop_token& stop_token) {
        while (!is_finished && !stop_token.stop_requested()) {
        }
      });
    }
    // This thread must not compete with them when the fault is due to end.
    environment_.cores.confine_this_thread({});
    wait_for_end("Started", "Stopped");
    is_finished = true;
  }

  void delay_syncs() {
    std::list<SyncDelay> delays;
    for (const NodeId id : nodes_) {
      delays.emplace_back(supervisor_.get_pid(id).value_or(0), fault_.sync_delay);
    }
    wait_for_end("Slowed the syncs of", "Restored the syncs of");
    for (const SyncDelay& delay : delays) {
      delay.check_tracer();
    }
  }

  void cut_links() {
    const std::vector<NodeId> replicas =
        list_groups(environment_.cluster.get_config()).at(1 + fault_.shard);
    record_.node += fmt::format(" from shard {}", fault_.shard);
    set_links_cut(environment_.cluster, nodes_.front(), replicas, true);
    wait_for_end("Cut off", "Ended the cut of");
    set_links_cut(environment_.cluster, nodes_.front(), replicas, false);
  }

  const FaultEnvironment& environment_;
  const ScheduledFault& fault_;
  const BackgroundTask::SleepFunction& sleep_until_;
  Supervisor& supervisor_;
  const TimePoint start_;
  std::vector<NodeId> nodes_;
  FaultRecord record_;
};

}  // namespace

FaultRecord inject_fault(const FaultEnvironment& environment, const ScheduledFault& fault,
                         const BackgroundTask::SleepFunction& sleep_until) {
  return FaultRun(environment, fault, sleep_until).run_fault();
}

}  // namespace tallytree
