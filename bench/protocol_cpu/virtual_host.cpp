#include "virtual_host.h"

#include <pthread.h>

#include <ctime>

#include "protocol/combiner/combiner.h"
#include "protocol/gateway/gateway.h"
#include "protocol/root/root_node.h"
#include "protocol/shard/shard_node.h"

namespace tallytree::bench {
namespace {

constexpr Duration kSyncLatency = 1500us;

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

VirtualHost::VirtualHost(const TreeConfig& config, const TimePoint& now, std::uint64_t seed,
                         const NodeFactory& create_node)
    : config_(config), now_(now), random_(seed) {
  if (create_node) {
    node_ = create_node(config, *this);
    return;
  }
  const raft::ReplicaConfig replica_config{.id = config.id};
  switch (config.id.role) {
    case Role::kRoot:
      node_ = std::make_unique<RootNode>(config, replica_config, *this, store_, now);
      break;
    case Role::kShard:
      node_ = std::make_unique<ShardNode>(config, replica_config, *this, store_, now);
      break;
    case Role::kCombiner:
      node_ = std::make_unique<Combiner>(config, *this);
      break;
    case Role::kGateway:
      node_ = std::make_unique<Gateway>(config, *this);
      break;
  }
}

const std::string& VirtualHost::update_role_name() {
  role_name_ = format_role(config_.id.role);
  if (const auto replica = node_->get_status().replica) {
    role_name_ += replica->state == RaftState::kLeader ? "_leader" : "_followers";
  }
  return role_name_;
}

void VirtualHost::connect_peer(VirtualHost& peer) {
  peers_[peer.config_.id] = &peer;
  node_->handle_connect(peer.config_.id, now_);
}

void VirtualHost::run_step(const std::function<void()>& handle_clients) {
  if (received_frames_.empty() && now_ < deadline_ && now_ < sync_end_time_) {
    return;
  }
  if (now_ >= sync_end_time_) {
    store_.complete_writes(syncing_write_);
    sync_end_time_ = kNever;
  }
  // Lets `perf report --comms` select one role.
  pthread_setname_np(pthread_self(), role_name_.c_str());
  const Duration start_time = read_thread_cpu_time();
  for (const auto& [peer, frame] : received_frames_) {
    node_->handle_frame(peer, frame, now_);
  }
  if (handle_clients) {
    handle_clients();
  }
  deadline_ = node_->flush(now_);
  cpu_time_ += read_thread_cpu_time() - start_time;
  pthread_setname_np(pthread_self(), "harness");
  received_frames_.clear();
  if (sync_end_time_ == kNever && store_.get_pending_write_count() > 0) {
    sync_end_time_ = now_ + kSyncLatency;
    syncing_write_ = store_.get_submitted_write();
  }
}

void VirtualHost::send_frame(NodeId peer, ByteView frame) {
  if (const auto entry = peers_.find(peer); entry != peers_.end()) {
    entry->second->received_frames_.emplace_back(config_.id, frame);
  }
}

}  // namespace tallytree::bench
