#pragma once

#include <memory>
#include <vector>

#include "protocol/replica/leader_policy.h"
#include "simulation/node_host.h"
#include "support/memory_log_store.h"

namespace tallytree {
class ReplicaNode;
class ShardNode;
}  // namespace tallytree

namespace tallytree::simulation {

// A root or shard replica with its disk. Writes become durable after a random sync latency, and
// a stop drops a suffix of the unsynced ones.
class ReplicaHost : public NodeHost, private raft::LogStore, private HostMonitor {
 public:
  ReplicaHost(Context& context, const TreeConfig& config);

  void request_bootstrap();
  // Has an effect only on a running leader of the root.
  void request_shard_count(std::uint8_t shard_count);
  [[nodiscard]] raft::MemoryLogStore::Disk get_disk() const { return store_.get_disk(); }
  // These three have the precondition !is_alive().
  void wipe_disk() { store_.wipe_disk(); }
  void restore_disk(const raft::MemoryLogStore::Disk& disk);
  void restore_old_disk();
  // Each sync that starts from now on takes up to `latency` longer.
  void set_extra_sync_latency(Duration latency) { extra_sync_latency_ = latency; }
  // Each sync that starts from now on takes exactly `latency` longer.
  void set_fixed_sync_latency(Duration latency) { fixed_sync_latency_ = latency; }
  void set_wakeup_delay(Duration delay) { wakeup_delay_ = delay; }
  [[nodiscard]] NodeId get_preferred_leader() const;

  void set_cloned(bool is_cloned) { is_cloned_ = is_cloned; }

  [[nodiscard]] bool is_leader() const;
  // Returns true once the replica has a log and has caught up since its last start, unless it is
  // cloned.
  [[nodiscard]] bool has_recovered() const;
  // Returns how often this replica has named a successor. Counted only in Mode::kMachines.
  [[nodiscard]] int get_handover_count() const { return handover_count_; }

  void send_frame(NodeId peer, ByteView frame) override;

 private:
  [[nodiscard]] std::unique_ptr<ProtocolNode> create_node() override;
  void handle_exit(bool is_drained) override;

  void replay_log(raft::LogVisitor& visitor) override { store_.replay_log(visitor); }
  raft::WriteNumber submit_write(raft::LogWrite write) override;
  [[nodiscard]] raft::WriteNumber get_durable_write() const override {
    return store_.get_durable_write();
  }
  void start_compaction(raft::Snapshot snapshot) override;
  [[nodiscard]] raft::StoreCondition get_condition() const override {
    return store_.get_condition();
  }
  [[nodiscard]] std::uint64_t get_repair_count() const override {
    return store_.get_repair_count();
  }
  [[nodiscard]] bool is_compacting() const override { return store_.is_compacting(); }
  [[nodiscard]] std::uint64_t get_stored_size() const override { return store_.get_stored_size(); }

  [[nodiscard]] raft::HostReport get_report() const override;
  [[nodiscard]] Duration get_recent_delay() const override { return wakeup_delay_; }

  [[nodiscard]] raft::GroupRanks rank_replicas();
  void start_sync();

  ReplicaNode* replica_ = nullptr;    // Owned by NodeHost.
  const ShardNode* shard_ = nullptr;  // replica_, unless that is a root replica.
  raft::MemoryLogStore store_;
  std::vector<raft::MemoryLogStore::Disk> backups_;
  bool is_cloned_ = false;
  bool is_syncing_ = false;
  int handover_count_ = 0;
  Duration extra_sync_latency_{};
  Duration fixed_sync_latency_{};
  Duration wakeup_delay_{};
  // ShardNode::get_degraded_time at the last send_frame.
  Duration degraded_time_{};
  // The time that the disk needs for the bytes of the next sync.
  Duration transfer_time_{};
  Timer compaction_timer_;
};

}  // namespace tallytree::simulation
