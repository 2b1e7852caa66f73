#include "protocol/shard/shard_node.h"

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/tree/message_budget.h"

namespace tallytree {
namespace {

constexpr Duration kMeasurementInterval = 100ms;
// A follower's headroom omits the claims of up to this many intervals: they have to be applied,
// measured and reported first.
constexpr std::uint64_t kFollowerDelayIntervalCount = 4;

}  // namespace

ShardNode::ShardNode(const TreeConfig& config, const raft::ReplicaConfig& replica_config,
                     Environment& environment, raft::LogStore& store, TimePoint now)
    : ReplicaNode(replica_config, environment, store, member, now),
      environment_(environment),
      shard_(config.id.shard),
      shard_count_(config.shard_count),
      group_sizes_(config.group_sizes),
      root_(config, environment, *this),
      controller_(environment) {
  // The replay has ended, and the first flush decides on a compaction.
  state_.measure_memory();
  root_.set_enabled(false);
  root_.set_tracer(get_tracer());
  get_combiners().set_tracer(get_tracer());
}

void ShardNode::handle_connect(NodeId peer, TimePoint now) {
  if (root_.is_parent(peer)) {
    root_.handle_connect(peer);
  } else {
    ReplicaNode::handle_connect(peer, now);
  }
}

void ShardNode::handle_disconnect(NodeId peer, TimePoint now) {
  if (root_.is_parent(peer)) {
    root_.handle_disconnect(peer);
  } else {
    ReplicaNode::handle_disconnect(peer, now);
  }
}

void ShardNode::handle_frame(NodeId peer, ByteView frame, TimePoint now) {
  if (leader_) {
    leader_->set_time(now);
  }
  if (root_.is_parent(peer)) {
    root_.handle_frame(peer, frame, now);
  } else {
    ReplicaNode::handle_frame(peer, frame, now);
  }
}

NodeStatus ShardNode::get_status() const {
  NodeStatus status = ReplicaNode::get_status();
  const NodeStatus uplink_status = root_.get_status();
  status.active_parents = uplink_status.active_parents;
  status.has_watermark |= uplink_status.has_watermark;
  status.pending_claims = leader_ ? leader_->get_waiting_claim_count() : 0;
  status.claims_received = claims_received_;
  status.filter_memory_size = leader_ ? leader_->get_filter_memory_size() : 0;
  status.sale_count = state_.get_ledgers().size();
  const LedgerMemory& memory = state_.measure_memory();
  status.stored_key_count = memory.key_count;
  status.gap_count = memory.gap_count;
  return status;
}

void ShardNode::change_leadership(std::optional<raft::Term> term, TimePoint now) {
  past_root_timeout_count_ = get_root_timeout_count();
  leader_.reset();
  backlog_ = {};
  controller_.start_term();
  root_.get_outgoing_messages().clear();
  root_.set_enabled(term.has_value());
  if (term) {
    leader_.emplace(
        ShardLeader::Dependencies{environment_, get_replica(), state_, get_combiners(), root_},
        shard_, *term, now);
  }
}

TimePoint ShardNode::flush_role(TimePoint now) {
  controller_.observe_log(state_.get_applied_claim_count(), now);
  if (auto ledgers = state_.take_discarded_ledgers(); !ledgers.empty()) {
    environment_.run_in_background(
        [owner = std::make_shared<decltype(ledgers)>(std::move(ledgers))] { owner->clear(); });
  }
  measure_memory(now);
  TimePoint deadline = kNever;
  if (leader_) {
    leader_->set_time(now);
    leader_->set_memory_full(is_group_memory_full(now));
    start_deferred_runs(now);
  }
  // The uplink's flush can end the session, and the leader then has a Join to send.
  for (std::optional<std::uint64_t> session; session != root_.get_session_number();) {
    session = root_.get_session_number();
    if (leader_) {
      leader_->set_time(now);
      deadline = std::min(deadline, leader_->flush());
    }
    deadline = std::min(deadline, root_.flush(now));
  }
  if (leader_) {
    controller_.record_proposal(get_replica().get_last_index(), now);
    backlog_.set_start_limit(controller_.get_start_limit());
    // A limit of 0 rises at a commit, which causes a flush.
    if (!backlog_.is_empty() && controller_.get_start_limit() > 0) {
      deadline = std::min(deadline, now + 1ns);
    }
  }
  get_combiners().record_watermark(root_.get_watermark());
  const GroupIndex group = get_shard_group(shard_);
  const LaneQuota quota = controller_.get_offered_quota();
  const std::array quotas{QuotaAssignment{get_request_lane(group), quota},
                          QuotaAssignment{get_confirmation_lane(group), quota}};
  Downlink::Offer offer{.message_rate = get_shard_child_rate(shard_count_, group_sizes_)};
  if (leader_ && leader_->is_serving()) {
    offer.service = {get_group_bit(group), leader_->get_term(), root_.get_reachable_groups()};
    offer.quotas = quotas;
    offer.needs_heartbeats = leader_->has_running_timers();
    offer.leader_wait_percent = controller_.get_wait_percent();
  }
  deadline = std::min(deadline, get_combiners().flush(offer, now));
  // The next leader joins the root before it serves, and so checks for lost entries.
  if (leader_ && leader_->is_replaced()) {
    get_replica().transfer_leadership(now);
  }
  return deadline;
}

void ShardNode::measure_memory(TimePoint now) {
  const bool is_serving = leader_ && leader_->is_serving();
  if (std::exchange(was_serving_, is_serving) == is_serving && now < next_measurement_time_) {
    return;
  }
  next_measurement_time_ = now + kMeasurementInterval;
  const LedgerMemory& memory = state_.measure_memory();
  const std::uint64_t headroom = report_memory({memory.stored_size, memory.reserved_size});
  if (leader_) {
    leader_->record_memory(memory, std::min(headroom, get_follower_headroom(get_replica(), now) /
                                                          kFollowerDelayIntervalCount));
  }
}

void ShardNode::start_deferred_runs(TimePoint now) {
  const DemandTable& demands = get_combiners().get_demands();
  const GroupIndex group = get_shard_group(shard_);
  const std::uint64_t confirmation_demand = demands.get_total(get_confirmation_lane(group));
  if (confirmation_demand > controller_.get_quota().window) {
    leader_->record_confirmation_overload();
  }
  controller_.update_quota(
      {.applied_index = get_replica().get_applied_index(),
       .root_latency = leader_->get_root_latency(),
       .waiting_count = leader_->get_waiting_claim_count(),
       .demand = demands.get_total(get_request_lane(group)) + confirmation_demand},
      now);
  leader_->set_window(controller_.get_quota().window);
  backlog_.set_window(compute_quota(controller_.get_cpu_rate(), 0ns).window, now);
  backlog_.set_start_limit(controller_.get_start_limit());
  backlog_.end_slice([this, now](const ReceivedRun& run) { return start_run(run, true, now); });
  backlog_.trim_runs(get_max_backlog_count(controller_.get_quota()),
                     [this](const Origin& origin, std::uint32_t count) {
                       get_combiners().send_answer(origin, {Status::kOverloaded}, count);
                     });
}

void ShardNode::describe_neighbors(NeighborStatus& status, TimePoint now) {
  status.needs_root = true;
  status.heard_groups = root_.get_heard_groups(now) & get_group_bit(kRootGroup);
  status.reaches_root = root_.has_responsive_parent(now);
  status.has_lost_root = root_.get_reachable_groups() == 0;
  status.has_log_queue = leader_ && controller_.has_log_queue();
  if (const auto round_trip = status.peers->find_slow_round_trip();
      leader_ && round_trip && !status.has_log_queue) {
    const DelayCause cause = controller_.diagnose_round_trip(*round_trip, now);
    status.has_log_queue = cause == DelayCause::kQueue;
    status.is_delay_unexplained = cause == DelayCause::kUnknown;
  }
}

// A combiner sends its requests again when it learns of the next leader.
void ShardNode::handle_run(const ReceivedRun& run, TimePoint now) {
  if (!leader_ || !leader_->is_serving()) {
    return;
  }
  if (!is_claim_lane(run.origin.lane)) {
    const auto requests = run.split_requests();
    leader_->get_request_server().handle_requests(run.origin, {requests.data(), requests.size()});
  } else if (!backlog_.defer_run(run)) {
    start_run(run, false, now);
  }
}

bool ShardNode::start_run(const ReceivedRun& run, bool is_deferred, TimePoint now) {
  if (run.deadline - now < controller_.get_min_remaining_time(now)) {
    get_combiners().send_answer(run.origin, {Status::kOverloaded}, run.count);
    return false;
  }
  claims_received_ += run.count_requests<ClaimRequest>();
  get_tracer().start_run(run);
  controller_.record_claims(run.count);
  if (is_deferred) {
    // The copy has left the cache, and the address of each request depends on the previous one.
    prefetch_bytes(run.requests.data(), run.requests.size());
  }
  const auto requests = run.split_requests();
  RequestServer& server = leader_->get_request_server();
  if (is_deferred) {
    server.handle_deferred_requests(run.origin, {requests.data(), requests.size()}, false);
  } else {
    server.handle_requests(run.origin, {requests.data(), requests.size()});
  }
  return true;
}

void ShardNode::handle_sale_change(const SaleRecord& record) {
  if (leader_) {
    leader_->handle_sale_change(record);
  }
}

void ShardNode::handle_tour_change(const TourRecord& tour) {
  if (leader_) {
    leader_->handle_tour_change(tour);
  }
}

void ShardNode::handle_root_messages(ByteView messages) {
  if (leader_) {
    leader_->handle_root_messages(messages);
  }
}

}  // namespace tallytree
