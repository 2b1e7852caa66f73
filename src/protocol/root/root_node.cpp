#include "protocol/root/root_node.h"

#include <algorithm>

#include "protocol/tree/message_budget.h"

namespace tallytree {

RootNode::RootNode(const TreeConfig& config, const raft::ReplicaConfig& replica_config,
                   Environment& environment, raft::LogStore& store, TimePoint now)
    : ReplicaNode(replica_config, environment, store, member, now),
      environment_(environment),
      shard_counts_{config.shard_count, config.shard_count},
      group_sizes_(config.group_sizes),
      start_time_(now),
      shards_(environment, *this) {
  shards_.set_tracer(get_tracer());
}

void RootNode::handle_connect(NodeId peer, TimePoint now) {
  if (peer.role == Role::kShard) {
    shards_.handle_connect(peer);
  } else {
    ReplicaNode::handle_connect(peer, now);
  }
}

void RootNode::handle_disconnect(NodeId peer, TimePoint now) {
  if (peer.role == Role::kShard) {
    shards_.handle_disconnect(peer);
  } else {
    ReplicaNode::handle_disconnect(peer, now);
  }
}

void RootNode::handle_frame(NodeId peer, ByteView frame, TimePoint now) {
  if (peer.role == Role::kShard) {
    shards_.handle_frame(peer, frame, now);
  } else {
    ReplicaNode::handle_frame(peer, frame, now);
  }
}

NodeStatus RootNode::get_status() const {
  NodeStatus status = ReplicaNode::get_status();
  status.sale_count = state_.get_directory().get_live_count();
  status.sale_name_count = state_.get_directory().get_name_count();
  status.failed_sale_count = state_.get_failed_sale_count();
  status.used_shard_count = state_.get_directory().get_used_shard_count();
  status.new_sale_shard_count = shard_counts_.select_new_count(state_);
  status.committed_shard_count = state_.get_shard_count();
  return status;
}

std::optional<std::string> RootNode::request_shard_count(std::uint8_t shard_count,
                                                         std::string_view actor) {
  return leader_ ? leader_->request_shard_count(shard_count, actor)
                 : ReplicaNode::request_shard_count(shard_count, actor);
}

void RootNode::visit_sale_summaries(const SaleVisitor& visit) const {
  const auto& records = state_.get_directory().get_records();
  for (auto entry = records.rbegin(); entry != records.rend(); ++entry) {
    if (const SaleRecord& record = *entry->second; record.state != SaleState::kDeleted) {
      visit({.id = record.id.get_value(),
             .name = record.name,
             .state = format_sale_state(get_seat_state(record)),
             .is_in_progress = record.state == SaleState::kOpen ||
                               record.state == SaleState::kPaused ||
                               record.state == SaleState::kSealed,
             .capacity = record.settings.capacity,
             .granted_count = state_.get_allocations().at(record.id).granted});
    }
  }
}

void RootNode::change_leadership(std::optional<raft::Term> term, TimePoint /*now*/) {
  leader_.reset();
  grant_sampler_.discard_table();
  if (term) {
    leader_.emplace(RootLeaderContext{environment_, get_replica(), state_, get_combiners(), shards_,
                                      grant_sampler_, shard_counts_, start_time_},
                    *term);
  }
}

TimePoint RootNode::flush_role(TimePoint now) {
  if (leader_) {
    leader_->set_memory_full(is_group_memory_full(now));
  }
  const TimePoint leader_deadline = leader_ ? leader_->flush(now) : kNever;
  const Service service =
      leader_ ? Service{get_group_bit(kRootGroup), leader_->get_term()} : Service();
  const SaleDirectory* directory = leader_ ? &state_.get_directory() : nullptr;
  shards_.record_watermark(state_.get_watermark());
  const TimePoint sample_deadline =
      grant_sampler_.update_table(state_, get_replica().get_applied_index(),
                                  leader_ && get_combiners().has_grant_subscribers(), now);
  // A gateway needs no path to a shard that is being added.
  const GroupMask used_shards = leader_ ? leader_->get_used_shards() : 0;
  const Downlink::Offer combiner_offer{
      .service = {service.groups, service.term, shards_.get_child_groups(now) & used_shards},
      .directory = directory,
      .message_rate = get_root_child_rate(shard_counts_.configured, group_sizes_),
      .grants = &grant_sampler_.get_table()};
  const Service shard_service =
      leader_ || !has_quorum() ? service : Service{.other_groups = get_group_bit(kRootGroup)};
  return std::min({leader_deadline, sample_deadline,
                   shards_.flush({shard_service, directory,
                                  get_root_shard_rate(shard_counts_.configured, group_sizes_)},
                                 now),
                   get_combiners().flush(combiner_offer, now)});
}

void RootNode::describe_neighbors(NeighborStatus& status, TimePoint now) {
  status.shards = &shards_;
  status.heard_groups = shards_.get_seeking_groups(now);
}

// A child sends its requests again when it learns of the next leader.
void RootNode::handle_run(const ReceivedRun& run, TimePoint now) {
  if (!leader_) {
    return;
  }
  Origin origin = run.origin;
  for (const ByteView request : run.split_requests()) {
    leader_->handle_request(origin, request, run.deadline, now);
    ++origin.sequence;
  }
}

void RootNode::handle_messages(NodeId child, LinkKey link, ByteView messages, TimePoint now) {
  if (leader_) {
    leader_->handle_shard_messages(child.shard, link, messages, now);
  }
}

}  // namespace tallytree
