#include "simulation/replica_host.h"

#include <algorithm>
#include <utility>

#include "protocol/root/root_node.h"
#include "protocol/shard/shard_node.h"
#include "simulation/size_checker.h"

namespace tallytree::simulation {
namespace {

constexpr std::size_t kMaxBackupCount = 8;

}  // namespace

ReplicaHost::ReplicaHost(Context& context, const TreeConfig& config)
    : NodeHost(context, config),
      compaction_timer_(context.scheduler, [this] { store_.complete_compaction(); }) {}

std::unique_ptr<ProtocolNode> ReplicaHost::create_node() {
  raft::ReplicaConfig replica_config = get_context().scenario.replica_config;
  replica_config.id = get_id();
  replica_config.replica_count = get_config().group_sizes.get_size(get_id().role);
  raft::LogStore& store = *this;
  std::unique_ptr<ReplicaNode> replica;
  if (get_id().role == Role::kRoot) {
    replica =
        std::make_unique<RootNode>(get_config(), replica_config, *this, store, get_local_time());
  } else {
    replica =
        std::make_unique<ShardNode>(get_config(), replica_config, *this, store, get_local_time());
  }
  replica_ = replica.get();
  shard_ = dynamic_cast<const ShardNode*>(replica_);
  // The other modes treat a change of leader without a fault as a failure.
  if (const Mode mode = get_context().scenario.mode;
      mode == Mode::kBalancing || mode == Mode::kMixedFaults || mode == Mode::kRegions) {
    replica->set_ranks(rank_replicas());
    replica->enable_balancing(*this, get_local_time());
  }
  return replica;
}

void ReplicaHost::send_frame(NodeId peer, ByteView frame) {
  if (get_context().scenario.mode == Mode::kMachines && is_same_group(peer, get_id()) &&
      !is_side_frame<TunnelFrame>(frame) && !is_side_frame<ProbeFrame>(frame)) {
    const std::optional<raft::Resignation> resignation = raft::decode_frame(frame).resignation;
    if (resignation && resignation->action == raft::Resignation::Action::kStartVote) {
      ++handover_count_;
    }
  }
  if (shard_ != nullptr && shard_->get_root_timeout_count() > 0 &&
      !std::exchange(get_context().has_answered_without_root, true)) {
    require(get_context().scenario.mode != Mode::kNoFaults || get_context().has_lost_data,
            "{} has answered without the root, although no node has failed", get_id());
    get_context().statistics.record_event("change.root_timeout");
  }
  if (shard_ != nullptr) {
    // Each term's value starts at 0, and its election sends frames before that.
    const Duration degraded_time = shard_->get_degraded_time();
    get_context().degraded_times.at(get_id().shard) +=
        std::max(degraded_time - std::exchange(degraded_time_, degraded_time), 0ns);
  }
  NodeHost::send_frame(peer, frame);
}

NodeId ReplicaHost::get_preferred_leader() const {
  NodeId id = get_id();
  id.index = get_replica_group(id) % Scenario::kZoneCount;
  return id;
}

raft::GroupRanks ReplicaHost::rank_replicas() {
  const std::vector<int>& zones = get_context().scenario.leader_zones;
  raft::GroupRanks ranks;
  for (NodeId id{get_id().role, get_id().shard, 0}; id.index < kMaxReplicaCount; ++id.index) {
    const auto zone =
        static_cast<std::uint8_t>(std::ranges::find(zones, Scenario::get_zone(id)) - zones.begin());
    ranks.at(id.index) = {zone,
                          zones.empty() && id != get_preferred_leader() ? std::uint8_t{1} : zone};
  }
  return ranks;
}

raft::HostReport ReplicaHost::get_report() const {
  return {.machine_id = get_id().index,
          .wakeup_delay_us = static_cast<std::uint32_t>(wakeup_delay_ / 1us)};
}

void ReplicaHost::handle_exit(bool /*is_drained*/) {
  replica_ = nullptr;
  shard_ = nullptr;
  is_syncing_ = false;
  const std::size_t unsynced_count = store_.get_pending_write_count();
  const std::size_t kept_count = get_context().random.draw_index(unsynced_count + 1);
  if (kept_count < unsynced_count) {
    get_context().statistics.record_event("disk.unsynced_writes_lost");
  }
  store_.crash(kept_count);
}

void ReplicaHost::request_bootstrap() {
  if (is_running()) {
    replica_->request_bootstrap(get_local_time());
    request_flush();
  }
}

void ReplicaHost::request_shard_count(std::uint8_t shard_count) {
  if (is_running() && !replica_->request_shard_count(shard_count, "operator")) {
    request_flush();
  }
}

void ReplicaHost::restore_disk(const raft::MemoryLogStore::Disk& disk) {
  store_.restore_disk(disk);
  // Otherwise restore_old_disk could install a copy that is newer than `disk`.
  backups_.clear();
}

void ReplicaHost::restore_old_disk() {
  store_.restore_disk(backups_.empty() ? raft::MemoryLogStore::Disk{}
                                       : get_context().random.draw_element(backups_));
}

bool ReplicaHost::is_leader() const {
  return is_alive() && get_status().replica->state == RaftState::kLeader;
}

bool ReplicaHost::has_recovered() const {
  if (!is_alive() || is_cloned_) {
    return false;
  }
  const ReplicaStatus status = *get_status().replica;
  return status.is_initialized && status.is_ready;
}

raft::WriteNumber ReplicaHost::submit_write(raft::LogWrite write) {
  if (write.installed_snapshot) {
    get_context().statistics.record_event("disk.snapshot_installed");
  }
  if (get_id().role == Role::kShard) {
    for (const raft::LogEntry& entry : write.entries) {
      check_entry_size(get_context(), entry.command.view);
      transfer_time_ += get_context().scenario.disk_byte_time * std::ssize(entry.command.view);
    }
  }
  const raft::WriteNumber number = store_.submit_write(std::move(write));
  start_sync();
  return number;
}

void ReplicaHost::start_compaction(raft::Snapshot snapshot) {
  Context& context = get_context();
  context.statistics.record_event("disk.compaction");
  store_.start_compaction(std::move(snapshot));
  compaction_timer_.set_deadline(context.get_time() + context.random.draw_skewed_duration(200ms));
}

// One sync covers the writes submitted before it starts.
void ReplicaHost::start_sync() {
  if (is_syncing_ || store_.get_pending_write_count() == 0) {
    return;
  }
  is_syncing_ = true;
  Random& random = get_context().random;
  const Duration latency = random.draw_duration(20us, get_context().scenario.max_sync_latency) +
                           random.draw_duration(0ns, extra_sync_latency_) + fixed_sync_latency_;
  post_action(latency + std::exchange(transfer_time_, 0ns),
              [this, &random, last_write = store_.get_submitted_write()] {
                store_.complete_writes(last_write);
                if (backups_.size() < kMaxBackupCount && random.draw_chance(8)) {
                  backups_.push_back(store_.get_disk());
                }
                is_syncing_ = false;
                start_sync();
              });
}

}  // namespace tallytree::simulation
