#include "simulation/fault_injector.h"

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <iterator>
#include <set>
#include <utility>

namespace tallytree::simulation {
namespace {

// A peer learns of a machine failure only from a timeout or from the restarted machine.
constexpr Duration kMaxSilentCloseDelay = 3s;
// Exceeds the root's tick interval.
constexpr Duration kOldBackupAge = 400ms;
constexpr Duration kBackupInterval = 50ms;

}  // namespace

FaultInjector::FaultInjector(Context& context, Cluster& cluster)
    : context_(context),
      random_(context.random),
      cluster_(cluster),
      damaged_replicas_(cluster.get_groups().size()) {}

void FaultInjector::start_faults() {
  const Scenario& scenario = context_.scenario;
  is_active_ = !scenario.fault_kinds.empty();
  const std::int64_t fault_count =
      scenario.has_single_fault() ? 1 : scenario.duration / scenario.mean_fault_interval;
  for (std::int64_t index = 0; index < fault_count; ++index) {
    const Duration time = random_.draw_chance(50) ? draw_busy_time(random_, scenario)
                                                  : random_.draw_duration(0ns, scenario.duration);
    context_.scheduler.schedule_after(time, [this] { inject_random_fault(); });
  }
  if (scenario.mode == Mode::kDataLoss) {
    schedule_data_loss();
  }
}

void FaultInjector::handle_last_claim() {
  const Scenario& scenario = context_.scenario;
  const Duration claim_latency = 8 * scenario.max_network_latency + 3 * scenario.max_sync_latency;
  context_.scheduler.schedule_after(random_.draw_duration(0ns, claim_latency),
                                    [this] { inject_random_fault(); });
}

void FaultInjector::handle_deletion() {
  const Scenario& scenario = context_.scenario;
  if (!is_active_ || scenario.has_single_fault() || context_.get_time() < first_fault_time_ ||
      random_.draw_chance(30)) {
    return;
  }
  std::set<NodeId> side;
  for (const NodeHost* host : cluster_.get_hosts()) {
    if (!is_replica(host->get_id()) && random_.draw_chance(50)) {
      side.insert(host->get_id());
    }
  }
  context_.trace_event("the shards and {} lose the root", fmt::join(side, " "));
  context_.statistics.record_event("fault.deletion_partition");
  const auto is_cut = [&side](NodeId sender, NodeId receiver) {
    if (sender.role == Role::kShard || receiver.role == Role::kShard) {
      return sender.role == Role::kRoot || receiver.role == Role::kRoot;
    }
    return side.contains(sender) != side.contains(receiver);
  };
  add_link_fault(&Link::Faults::black_hole_count, is_cut, random_.draw_duration(0ns, 1s));
}

void FaultInjector::stop_faults() {
  context_.trace_event("faults stop");
  is_active_ = false;
  for (const auto& [number, undo] : std::exchange(undo_actions_, {})) {
    undo();
  }
  for (NodeHost* host : cluster_.get_hosts()) {
    host->start_process();
  }
}

NodeHost& FaultInjector::draw_host() {
  if (random_.draw_chance(60)) {
    return draw_replica(random_.draw_element(cluster_.get_groups()));
  }
  const Role role = random_.draw_chance(60) && context_.scenario.has_combiners() ? Role::kCombiner
                                                                                 : Role::kGateway;
  while (true) {
    NodeHost* host = random_.draw_element(cluster_.get_hosts());
    if (host->get_id().role == role) {
      return *host;
    }
  }
}

// Prefers the leader.
ReplicaHost& FaultInjector::draw_replica(const Cluster::Group& group) {
  for (ReplicaHost* replica : group) {
    if (replica->is_leader() && random_.draw_chance(50)) {
      return *replica;
    }
  }
  return *random_.draw_element(group);
}

// Selects what one node sends, what it receives, or both; on all its links or on some.
FaultInjector::LinkFilter FaultInjector::draw_link_filter() {
  NodeHost& target_host = draw_host();
  record_target(target_host);
  const NodeId target = target_host.get_id();
  const int percent = random_.draw_element({30, 60, 100});
  std::set<NodeId> peers;
  for (const NodeHost* host : cluster_.get_hosts()) {
    if (random_.draw_chance(percent)) {
      peers.insert(host->get_id());
    }
  }
  const bool is_outgoing = random_.draw_chance(60);
  const bool is_incoming = !is_outgoing || random_.draw_chance(40);
  context_.trace_event("  outgoing {}, incoming {}, peers {}", is_outgoing, is_incoming,
                       fmt::join(peers, " "));
  return [=](NodeId sender, NodeId receiver) {
    return (is_outgoing && sender == target && peers.contains(receiver)) ||
           (is_incoming && receiver == target && peers.contains(sender));
  };
}

void FaultInjector::inject_random_fault() {
  if (!is_active_ || single_target_ != nullptr || context_.get_time() < first_fault_time_) {
    return;
  }
  const FaultKind kind = random_.draw_element(context_.scenario.fault_kinds);
  const Duration max_duration =
      context_.scenario.has_single_fault() ? 5s : context_.scenario.max_fault_duration;
  const Duration duration = random_.draw_chance(50) ? random_.draw_duration(0ns, max_duration)
                                                    : random_.draw_skewed_duration(max_duration);
  const std::string_view name = kFaultNames.at(static_cast<std::size_t>(kind));
  context_.trace_event("fault {} for {}", name, duration);
  context_.statistics.record_event(fmt::format("fault.{}", name));

  switch (kind) {
    case FaultKind::kEmptyDisk:
    case FaultKind::kOldDisk:
    case FaultKind::kSlowDisk:
      return inject_disk_fault(kind, duration);
    case FaultKind::kClone:
      return inject_clone(2 * duration);
    case FaultKind::kPowerLoss:
      return inject_power_loss(duration);
    case FaultKind::kPartition:
      return inject_partition(duration);
    case FaultKind::kReset:
      return inject_reset(duration);
    case FaultKind::kBlackHole:
      return add_link_fault(&Link::Faults::black_hole_count, draw_link_filter(), duration);
    case FaultKind::kUnwritableLink:
      return add_link_fault(&Link::Faults::unwritable_count, draw_link_filter(), duration);
    case FaultKind::kPacketLoss:
      return add_link_fault(&Link::Faults::packet_loss_count, draw_link_filter(), duration);
    case FaultKind::kRaftFrameFaults:
      return add_link_fault(&Link::Faults::frame_fault_count, is_same_group, duration);
    default:
      return inject_host_fault(kind, draw_host(), duration);
  }
}

void FaultInjector::inject_host_fault(FaultKind kind, NodeHost& host, Duration duration) {
  record_target(host);
  const auto record_drift = [&](Duration drift) {
    context_.root_clock_drift += host.get_id().role == Role::kRoot ? drift : 0ns;
  };
  switch (kind) {
    case FaultKind::kCrash:
      return host.kill_process(0ns, duration);
    case FaultKind::kMachineFailure:
      return host.kill_process(kMaxSilentCloseDelay, duration);
    case FaultKind::kDrain:
      return host.drain_process(duration / 4);
    case FaultKind::kPause:
      host.set_paused(true);
      return schedule_undo(duration, [&host] { host.set_paused(false); });
    case FaultKind::kStarvation:
      host.set_starved(true);
      return schedule_undo(duration, [&host] { host.set_starved(false); });
    case FaultKind::kIsolation: {
      const auto is_cut = [target = host.get_id()](NodeId sender, NodeId receiver) {
        return sender == target || receiver == target;
      };
      return add_link_fault(&Link::Faults::black_hole_count, is_cut, duration);
    }
    case FaultKind::kClockJump: {
      const Duration jump = random_.draw_skewed_duration(20s);
      record_drift(jump);
      return host.jump_clock(jump);
    }
    case FaultKind::kClockRate: {
      const int percent = random_.draw_element({25, 50, 90, 110, 200, 400});
      record_drift(4 * duration * std::abs(percent - 100) / 100);
      host.set_clock_rate(percent);
      return schedule_undo(4 * duration, [&host] { host.set_clock_rate(100); });
    }
    case FaultKind::kWallClockJump:
      if (host.get_id().role == Role::kRoot) {
        context_.skewed_roots.insert(host.get_id());
      }
      // Up to a minute, or up to a year.
      host.set_wall_clock_offset(random_.draw_element({-1, 1, -500'000, 500'000}) *
                                 random_.draw_skewed_duration(60s));
      return schedule_undo(4 * duration, [&host] { host.set_wall_clock_offset(0ns); });
    default:
      throw Violation("inject_host_fault got a fault kind that is not about one host");
  }
}

void FaultInjector::inject_disk_fault(FaultKind kind, Duration duration) {
  const std::size_t group_index = random_.draw_index(cluster_.get_groups().size());
  ReplicaHost*& damaged = damaged_replicas_[group_index];
  if (damaged != nullptr && damaged->has_recovered()) {
    damaged = nullptr;
  }
  const bool is_loss = kind != FaultKind::kSlowDisk;
  ReplicaHost& replica =
      is_loss && damaged != nullptr ? *damaged : draw_replica(cluster_.get_groups()[group_index]);
  record_target(replica);
  if (!is_loss) {
    replica.set_extra_sync_latency(random_.draw_element<Duration>({30ms, 200ms, 1s}));
    schedule_undo(duration, [&replica] { replica.set_extra_sync_latency(0ns); });
    return;
  }
  damaged = &replica;
  replica.kill_process(random_.draw_chance(50) ? 0ns : kMaxSilentCloseDelay, duration);
  if (kind == FaultKind::kEmptyDisk) {
    replica.wipe_disk();
  } else {
    replica.restore_old_disk();
  }
}

// Runs a second process on a copy of a replica's disk, which counts as the group's lost disk. The
// links pass between the two without the transport's checks, so safety must rest on Raft's frames.
void FaultInjector::inject_clone(Duration duration) {
  const std::size_t group_index = random_.draw_index(cluster_.get_groups().size());
  ReplicaHost*& damaged = damaged_replicas_[group_index];
  if (context_.scenario.mode == Mode::kDataLoss ||
      (damaged != nullptr && !damaged->has_recovered())) {
    return;
  }
  ReplicaHost& original = draw_replica(cluster_.get_groups()[group_index]);
  record_target(original);
  damaged = &original;
  original.set_cloned(true);
  ReplicaHost& clone = cluster_.add_clone(original);
  clone.start_process();
  for (const NodeId peer : clone.list_peers()) {
    if (is_same_group(peer, clone.get_id())) {
      clone.take_link(peer, original);
    }
  }
  for (int count = random_.draw_integer(1, 2); count > 0; --count) {
    const Duration delay = random_.draw_duration(0ns, std::min<Duration>(duration, 400ms));
    context_.scheduler.schedule_after(delay, [this, &original, &clone, rest = duration - delay] {
      if (clone.is_alive()) {
        split_links(original, clone, rest);
      }
    });
  }
  // The operator's action: stop one process for good, and restart the other.
  schedule_undo(duration, [this, &original, &clone] {
    if (original.is_alive() && original.get_status().replica->state == RaftState::kFenced) {
      context_.statistics.record_event("clone.original_fenced");
    }
    clone.kill_process(0ns, 24h);
    original.kill_process(0ns, 1ms);
    original.set_cloned(false);
    for (const NodeId peer : original.list_peers()) {
      original.take_link(peer, clone);
    }
  });
}

// Gives each process one Raft peer and some of the other links, and may separate those two peers.
void FaultInjector::split_links(ReplicaHost& original, ReplicaHost& clone, Duration duration) {
  const NodeId id = original.get_id();
  context_.trace_event("{} and its clone split their links", id);
  bool goes_to_clone = random_.draw_chance(50);
  for (const NodeId peer : original.list_peers()) {
    if (is_same_group(peer, id) ? std::exchange(goes_to_clone, !goes_to_clone)
                                : random_.draw_chance(50)) {
      clone.take_link(peer, original);
    } else {
      original.take_link(peer, clone);
    }
  }
  const auto is_cut = [id](NodeId sender, NodeId receiver) {
    return is_same_group(sender, id) && is_same_group(receiver, id) && sender != id &&
           receiver != id;
  };
  if (random_.draw_chance(70)) {
    add_link_fault(&Link::Faults::black_hole_count, is_cut, duration);
  }
}

void FaultInjector::inject_partition(Duration duration) {
  std::set<NodeId> side;
  for (const NodeHost* host : cluster_.get_hosts()) {
    if (random_.draw_chance(35)) {
      side.insert(host->get_id());
    }
  }
  context_.trace_event("  around {}", fmt::join(side, " "));
  const auto is_cut = [&side](NodeId sender, NodeId receiver) {
    return side.contains(sender) != side.contains(receiver);
  };
  add_link_fault(&Link::Faults::black_hole_count, is_cut, duration);
}

// Hits the whole cluster or one group.
void FaultInjector::inject_power_loss(Duration duration) {
  std::vector<NodeHost*> hosts = cluster_.get_hosts();
  if (random_.draw_chance(60)) {
    const Cluster::Group group = random_.draw_element(cluster_.get_groups());
    hosts.assign(group.begin(), group.end());
  }
  for (NodeHost* host : hosts) {
    host->kill_process(duration, random_.draw_duration(0ns, duration));
  }
}

void FaultInjector::inject_reset(Duration duration) {
  const LinkFilter filter = draw_link_filter();
  for (const auto& link : cluster_.get_links()) {
    if (filter(link->get_node_id(0), link->get_node_id(1)) ||
        filter(link->get_node_id(1), link->get_node_id(0))) {
      link->reset_connection(duration);
    }
  }
}

void FaultInjector::schedule_data_loss() {
  const Duration delay = draw_busy_time(random_, context_.scenario);
  const bool is_root = random_.draw_chance(50);
  if (is_root && random_.draw_chance(66)) {
    first_fault_time_ = TrueTime::max();
    keeps_watermarks_ = random_.draw_chance(50);
    min_backup_age_ = random_.draw_element<Duration>({0ms, kOldBackupAge});
    context_.may_lose_seal = true;
    return poll_root_rollback(0);
  }
  const auto& groups = cluster_.get_groups();
  const Cluster::Group& group = groups[is_root ? 0 : 1 + random_.draw_index(groups.size() - 1)];
  context_.may_lose_seal = is_root;
  if (random_.draw_chance(50)) {
    const Duration burst_time = random_.draw_element(context_.scenario.burst_times);
    context_.scheduler.schedule_after(burst_time, [this, &group] { inject_divergence(group); });
    return;
  }
  if (!is_root && (context_.scenario.has_holds || context_.scenario.has_voids) &&
      random_.draw_chance(70)) {
    // Other faults would often cut the shard off from the root, which excuses the loss.
    first_fault_time_ = random_.draw_chance(70) ? TrueTime::max() : first_fault_time_;
    context_.scheduler.schedule_after(delay + random_.draw_skewed_duration(500ms),
                                      [this, &group] { inject_shard_rollback(group); });
    return;
  }
  context_.scheduler.schedule_after(delay, [this, &group] { inject_data_loss(group); });
}

// Restores the root right after the first grant that ends a period without any, because the
// block of that grant may then be the only evidence of the loss.
void FaultInjector::poll_root_rollback(std::uint64_t previous_grant_count) {
  const TrueTime now = context_.get_time();
  const auto entry = context_.statistics.counts.find("claim.granted");
  const std::uint64_t grant_count = entry == context_.statistics.counts.end() ? 0 : entry->second;
  if (grant_count != previous_grant_count) {
    const auto end = root_backups_.upper_bound(now - min_backup_age_);
    if (end != root_backups_.begin()) {
      return inject_root_rollback(std::prev(end)->second);
    }
    root_backups_.clear();
  }
  if (root_backups_.empty() || now >= root_backups_.rbegin()->first + kBackupInterval) {
    for (const ReplicaHost* replica : cluster_.get_groups().front()) {
      root_backups_[now].push_back(replica->get_disk());
    }
  }
  if (is_active_) {
    context_.scheduler.schedule_after(1ms,
                                      [this, grant_count] { poll_root_rollback(grant_count); });
  }
}

void FaultInjector::inject_root_rollback(const std::vector<raft::MemoryLogStore::Disk>& backups) {
  context_.has_lost_data = true;
  first_fault_time_ = context_.get_time();
  context_.damaged_replica = {Role::kRoot};
  context_.statistics.record_event(keeps_watermarks_ ? "fault.recent_rollback"
                                                     : "fault.root_rollback");
  context_.trace_event("data loss: every {} stops, and the root gets three old disks",
                       keeps_watermarks_ ? "replica" : "node");
  for (NodeHost* host : cluster_.get_hosts()) {
    if (!keeps_watermarks_ || is_replica(host->get_id())) {
      host->kill_process(0ns, random_.draw_element<Duration>({1ms, 100ms}));
    }
  }
  for (std::size_t index = 0; index < backups.size(); ++index) {
    cluster_.get_groups().front()[index]->restore_disk(backups[index]);
  }
}

// Cuts a leader off from its peers, and later rolls them back to that time. The keys or cuts that
// it could not commit then take the ledger indexes or the seats that its successor has served.
void FaultInjector::inject_divergence(const Cluster::Group& group) {
  const auto leader =
      std::find_if(group.begin(), group.end(), std::mem_fn(&ReplicaHost::is_leader));
  if (leader == group.end()) {
    return;
  }
  const Duration duration = random_.draw_duration(200ms, 700ms);
  const auto is_cut = [target = (*leader)->get_id()](NodeId sender, NodeId receiver) {
    return is_same_group(sender, receiver) && (sender == target || receiver == target);
  };
  context_.trace_event("{} is cut off from its peers for {}", (*leader)->get_id(), duration);
  context_.statistics.record_event("fault.divergence");
  add_link_fault(&Link::Faults::black_hole_count, is_cut, duration);
  for (ReplicaHost* replica : group) {
    if (replica == *leader) {
      continue;
    }
    context_.scheduler.schedule_after(duration, [this, replica, disk = replica->get_disk()] {
      restore_shard_disk(*replica, disk);
    });
  }
}

// Copies a shard's disks, and restores them shortly afterwards. Between two bursts of claims, the
// shard then loses only confirmations, voids and returns.
void FaultInjector::inject_shard_rollback(const Cluster::Group& group) {
  const Duration duration = random_.draw_duration(20ms, 800ms);
  for (ReplicaHost* replica : group) {
    context_.scheduler.schedule_after(duration, [this, replica, disk = replica->get_disk()] {
      first_fault_time_ = std::min(first_fault_time_, context_.get_time());
      context_.statistics.record_event("fault.shard_rollback");
      restore_shard_disk(*replica, disk);
    });
  }
}

void FaultInjector::restore_shard_disk(ReplicaHost& replica,
                                       const raft::MemoryLogStore::Disk& disk) {
  context_.has_lost_data = true;
  context_.damaged_replica = replica.get_id();
  context_.trace_event("data loss: {} gets an old disk", replica.get_id());
  replica.kill_process(0ns, 1ms);
  replica.restore_disk(disk);
}

void FaultInjector::inject_data_loss(const Cluster::Group& group) {
  const std::size_t spared_index = random_.draw_index(2 * group.size());
  context_.has_lost_data = true;
  context_.damaged_replica = group.front()->get_id();
  context_.statistics.record_event("fault.data_loss");
  for (std::size_t index = 0; index < group.size(); ++index) {
    ReplicaHost& replica = *group[index];
    if (index == spared_index) {
      continue;
    }
    replica.kill_process(0ns, random_.draw_element<Duration>({1ms, 100ms, 1s}));
    const bool is_empty = random_.draw_chance(30);
    context_.trace_event("data loss: {} gets an {} disk", replica.get_id(),
                         is_empty ? "empty" : "old");
    if (is_empty) {
      replica.wipe_disk();
    } else {
      replica.restore_old_disk();
    }
  }
}

void FaultInjector::add_link_fault(int Link::Faults::*counter, const LinkFilter& filter,
                                   Duration duration) {
  // A black hole may outlast the connections through it, as after a TCP timeout.
  const bool has_timeout = counter == &Link::Faults::black_hole_count && random_.draw_chance(40);
  for (const auto& link : cluster_.get_links()) {
    for (const Link::Side side : {0, 1}) {
      if (!filter(link->get_node_id(side), link->get_node_id(1 - side))) {
        continue;
      }
      link->change_fault(side, counter, 1);
      if (has_timeout) {
        schedule_undo(random_.draw_duration(duration / 2, duration),
                      [&link] { link->reset_connection(200ms); });
      }
      schedule_undo(duration, [&link, side, counter] { link->change_fault(side, counter, -1); });
    }
  }
}

void FaultInjector::schedule_undo(Duration duration, Scheduler::Action undo) {
  undo_actions_[++undo_count_] = std::move(undo);
  context_.scheduler.schedule_after(duration, [this, number = undo_count_] {
    if (const auto entry = undo_actions_.extract(number)) {
      entry.mapped()();
    }
  });
}

void FaultInjector::record_target(NodeHost& host) {
  context_.trace_event("  at {}", host.get_id());
  if (!context_.scenario.has_single_fault()) {
    return;
  }
  single_target_ = &host;
  for (GatewayHost* gateway : cluster_.get_gateways()) {
    if (gateway == &host) {
      gateway->set_availability_required(false);
    }
  }
}

}  // namespace tallytree::simulation
