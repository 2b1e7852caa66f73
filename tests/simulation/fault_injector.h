#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "simulation/cluster.h"

namespace tallytree::simulation {

// Injects the scenario's faults. Except in Mode::kDataLoss, a group loses one disk at a time.
class FaultInjector {
 public:
  FaultInjector(Context& context, Cluster& cluster);

  // Schedules faults for the next scenario.duration.
  void start_faults();
  // Aims a fault at the moment at which a sale's last seat is claimed.
  void handle_last_claim();
  // Aims a partition at a deletion: the shards and some combiners and gateways lose the root.
  void handle_deletion();
  // Ends every fault and starts every stopped process.
  void stop_faults();

  // With at most one fault: the node that it hit, or nullptr.
  [[nodiscard]] const NodeHost* get_single_target() const { return single_target_; }

 private:
  using LinkFilter = std::function<bool(NodeId sender, NodeId receiver)>;

  [[nodiscard]] NodeHost& draw_host();
  [[nodiscard]] ReplicaHost& draw_replica(const Cluster::Group& group);
  [[nodiscard]] LinkFilter draw_link_filter();

  void inject_random_fault();
  void inject_host_fault(FaultKind kind, NodeHost& host, Duration duration);
  void inject_disk_fault(FaultKind kind, Duration duration);
  void inject_clone(Duration duration);
  void split_links(ReplicaHost& original, ReplicaHost& clone, Duration duration);
  void inject_partition(Duration duration);
  void inject_power_loss(Duration duration);
  void inject_reset(Duration duration);
  void schedule_data_loss();
  void poll_root_rollback(std::uint64_t previous_grant_count);
  void inject_root_rollback(const std::vector<raft::MemoryLogStore::Disk>& backups);
  void inject_divergence(const Cluster::Group& group);
  void inject_shard_rollback(const Cluster::Group& group);
  void restore_shard_disk(ReplicaHost& replica, const raft::MemoryLogStore::Disk& disk);
  void inject_data_loss(const Cluster::Group& group);
  void add_link_fault(int Link::Faults::*counter, const LinkFilter& filter, Duration duration);
  // Runs `undo` once: after `duration`, or in stop_faults if that is earlier.
  void schedule_undo(Duration duration, Scheduler::Action undo);
  void record_target(NodeHost& host);

  Context& context_;
  Random& random_;
  Cluster& cluster_;
  bool is_active_ = false;
  TrueTime first_fault_time_{};
  // Whether the combiners and gateways survive a rollback of the root.
  bool keeps_watermarks_ = false;
  Duration min_backup_age_{};
  // The root's disks at times since the last grant.
  std::map<TrueTime, std::vector<raft::MemoryLogStore::Disk>> root_backups_;
  std::uint64_t undo_count_ = 0;
  std::map<std::uint64_t, Scheduler::Action> undo_actions_;
  // For each group, the replica that last lost its disk, until it is seen to have recovered.
  std::vector<ReplicaHost*> damaged_replicas_;
  const NodeHost* single_target_ = nullptr;
};

}  // namespace tallytree::simulation
