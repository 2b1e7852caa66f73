#include "protocol/tree/uplink.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <utility>

#include "protocol/wire/packed_list.h"

namespace tallytree {
namespace {

// Bounds the lanes that have no quota, and those of a combiner whose children ignore theirs.
constexpr std::size_t kMaxPendingCount = 4 * std::size_t{kMaxWindow};

// Holds the changes of a typical directory update without an allocation.
template <class Element>
using ChangeList = boost::container::small_vector<Element, 64>;

std::vector<NodeId> list_parents(const TreeConfig& config) {
  std::vector<NodeId> parents;
  for (const NodeId peer : list_dialed_peers(config)) {
    if (!is_same_group(peer, config.id)) {
      parents.push_back(peer);
    }
    // A shard has no tunnel to the root, because either group can move its leader.
    if (!is_replica(config.id) && is_replica(peer) &&
        peer.index + 1U == config.group_sizes.get_size(peer.role)) {
      parents.push_back(get_tunnel_id(peer));
    }
  }
  return parents;
}

// Calls visit(lane) for each claim lane of `groups`, in ascending order.
template <class Visitor>
void visit_claim_lanes(GroupMask groups, Visitor&& visit) {
  visit_groups(groups & ~get_group_bit(kRootGroup), [&visit](GroupIndex group) {
    visit(get_request_lane(group));
    visit(get_confirmation_lane(group));
  });
}

}  // namespace

Uplink::Uplink(const TreeConfig& config, Environment& environment, UplinkHandler& handler)
    : handler_(handler),
      directory_(config.id.role),
      is_gateway_(config.id.role == Role::kGateway),
      router_(config.routing, {}, {}),
      lanes_(handler, is_gateway_ ? kMinRemainingTime : Duration()),
      tunnels_(environment),
      sender_(config, tunnels_, router_, lanes_, directory_) {
  quotas_.fill(kInitialQuota);
  update_tree(config);
}

void Uplink::update_tree(const TreeConfig& config) {
  max_claim_count_ = kMaxGatewayClaimCount / config.shard_count;
  routed_groups_ =
      ~GroupMask{0} >> (config.parents.empty() ? kMaxShardCount - config.shard_count : 0);
  // A leader has no substitute until its followers elect one, which announces itself.
  router_.replace_parents(list_parents(config), config.former_parents, [&config](NodeId parent) {
    return is_replica(parent) ? kEchoTimeout : config.tuning.get_combiner_timeout();
  });
  sender_.update_tree(config);
}

void Uplink::handle_disconnect(NodeId parent) {
  reset_connection(parent, false);
  const auto entry = tunnels_.get_tunnels().find(get_tunnel_id(parent));
  if (entry != tunnels_.get_tunnels().end() && entry->second.relay == parent) {
    close_tunnel(entry->first);
  }
}

void Uplink::handle_frame(NodeId parent, ByteView frame, TimePoint now) {
  if (is_side_frame<TunnelFrame>(frame)) {
    return handle_tunnel_frame(parent, decode<TunnelFrame>(frame), now);
  }
  const ParentIndex index = router_.find_parent(parent).value();
  Router::Parent& state = router_.get_parents()[index];
  Decoder decoder(frame);
  auto header = decoder.read<DownHeader>();
  const bool is_new_term = header.service.term != state.link.get_service().term;
  state.link.record_header(header, now);
  sender_.record_schedule(state, header.batch_schedule, now);
  sender_.record_watermark({.cut_count = header.cut_count, .change_count = header.change_count});
  if (ClaimTracer* tracer = sender_.get_tracer()) {
    tracer->receive_replies(header.traces);
  }
  if (is_new_term) {
    abandon_parent(index, state.outstanding_groups);
  }
  while (!decoder.is_empty()) {
    const auto run = decoder.read<AnswerRun>();
    if (run.lane >= lanes_.get_lanes().size() || run.count > kMaxAnswerRunCount ||
        run.first_sequence + run.count < run.first_sequence ||
        run.answer.status > Status::kUnavailable) {
      throw DecodeError("answer has an invalid lane, count or status");
    }
    if (const Answer& answer = run.answer;
        !answer.grants.empty() && (answer.grants.size() != run.count * kEncodedGrantSize ||
                                   answer.grant || !answer.body.empty())) {
      throw DecodeError("answer has a list of grants with another length, a grant or a body");
    }
    if (!is_receipt_lane(run.lane)) {
      sender_.record_answers(now);
    }
    lanes_.get_lanes()[run.lane].complete_run(run, state.key);
  }
  if (header.directory_update) {
    apply_directory_update(state.link, *header.directory_update);
  }
  if (header.grant_update) {
    grants_.merge_update(*header.grant_update, directory_, now);
    handler_.handle_grant_update();
  }
  if (!header.messages.empty() && state.outstanding_groups != 0) {
    handler_.handle_root_messages(header.messages);
  }
}

TimePoint Uplink::flush(TimePoint now, const DemandTable* child_demands) {
  record_lateness(now - std::min(flush_deadline_, now), now);
  flush_time_ = now;
  inference_.update_timeout(now);
  for (RequestLane& lane : lanes_.get_lanes()) {
    const LaneIndex index = lane.get_index();
    // A burst can be admitted under a quota that is about to shrink. The margin keeps the ordinary
    // variation of quotas from refusing what was admitted.
    if (is_claim_lane(index)) {
      LaneAdmission& admission = lane.get_admission();
      admission.update_rates(now);
      if (is_gateway_) {
        admission.update_delay(lane.get_oldest_start_time(), quotas_[index]);
        lane.set_min_remaining_time(admission.get_min_remaining_time(quotas_[index]));
      }
      const LaneQuota quota = admission.extend_after_stall(quotas_[index]);
      const std::size_t margin = (quota.max_pending_count - quota.window) / 8;
      lane.trim_queue(quota.max_pending_count + margin);
    }
    if (lane.get_expiry_time() <= now) {
      const bool is_busy = is_claim_lane(index) &&
                           (reachable_groups_ & get_group_bit(get_lane_group(index))) != 0 &&
                           !lane.get_admission().is_stalled();
      lane.expire_requests(
          is_busy ? lane.get_admission().limit_window(quotas_[index].window) : SIZE_MAX, now);
    }
  }
  const LaneTable::Totals totals = lanes_.sum_lanes();
  TimePoint deadline = update_routes(totals.pending_count > 0, now);
  deadline = std::min(deadline, sender_.flush(totals, child_demands, now));
  for (const RequestLane& lane : lanes_.get_lanes()) {
    // The deadlines of a burst are microseconds apart, and share one wakeup.
    deadline = std::min(deadline, std::max(lane.get_expiry_time(), now + kMinLinkInterval));
  }
  flush_deadline_ = std::max(deadline, now);
  return deadline;
}

void Uplink::submit_request(LaneIndex lane, const Origin& origin, ByteView request, TimePoint now) {
  RequestLane& queue = lanes_.get_or_create_lane(lane);
  if (const auto refusal = find_refusal(queue)) {
    handler_.handle_answer(origin, request, {*refusal});
  } else {
    queue.submit_request(origin, request, now + kRequestTimeout - get_reply_margin(), now);
  }
}

void Uplink::submit_run(const ReceivedRun& run, TimePoint now) {
  RequestLane& queue = lanes_.get_or_create_lane(run.origin.lane);
  if (const auto refusal = find_refusal(queue)) {
    handler_.handle_answer_run(run.origin, run.count, {*refusal});
  } else {
    queue.submit_run(run, now);
  }
}

bool Uplink::try_refuse_claims(const SaleRecord& record, std::uint32_t count,
                               ClientTimeout timeout) {
  const auto get_claim_lane = [this](std::uint8_t shard) -> RequestLane& {
    return lanes_.get_or_create_lane(get_request_lane(get_shard_group(shard)));
  };
  for (std::uint8_t shard = 0; shard < record.shard_count; ++shard) {
    RequestLane& lane = get_claim_lane(shard);
    if (!has_path(lane.get_index()) ||
        lane.get_pending_count() < update_limits(lane, timeout).busy ||
        lane.get_admission().is_quiet(record.id)) {
      return false;
    }
  }
  inference_.record_requests(timeout ? 0 : count);
  for (std::uint32_t part_count = std::min<std::uint32_t>(count, record.shard_count);
       part_count > 0; --part_count) {
    refusing_shard_ = refusing_shard_ + 1 < record.shard_count ? refusing_shard_ + 1 : 0;
    RequestLane& lane = get_claim_lane(refusing_shard_);
    const std::uint32_t lane_count = count / part_count;
    count -= lane_count;
    lane.get_admission().record_refusals(record.id, lane_count);
    (void)schedule_retries(lane.get_index(), lane_count);
  }
  return true;
}

bool Uplink::has_stalled_lane(Duration duration) const {
  return std::ranges::any_of(lanes_.get_lanes(), [&](const RequestLane& lane) {
    return is_claim_lane(lane.get_index()) && lane.get_admission().get_stall_duration() >= duration;
  });
}

bool Uplink::has_path(LaneIndex lane) const {
  const GroupMask cut_groups = is_claim_lane(lane) ? cuts_.get_failed_groups() : 0;
  return (routed_groups_ & ~cut_groups & get_group_bit(get_lane_group(lane))) != 0;
}

inline std::optional<Status> Uplink::find_refusal(RequestLane& lane) {
  if (!has_path(lane.get_index())) {
    return Status::kUnavailable;
  }
  // Claims queue at the gateway, and a combiner holds only what its children's windows allow.
  const bool is_limited = is_gateway_ && is_claim_lane(lane.get_index());
  if (lane.get_pending_count() <
      (is_limited ? update_limits(lane, kDefaultClientTimeout).busy : kMaxPendingCount)) {
    return std::nullopt;
  }
  lane.get_admission().record_refusal();
  return Status::kOverloaded;
}

LaneAdmission::Limits Uplink::update_limits(RequestLane& lane, ClientTimeout timeout) {
  return lane.get_admission().update_limits(
      {.quota = quotas_[lane.get_index()],
       .max_reply_count = max_claim_count_,
       .oldest_age = flush_time_ - std::min(lane.get_oldest_start_time(), flush_time_),
       .timeout = timeout.value_or(inference_.get_timeout())});
}

Duration Uplink::schedule_retries(LaneIndex lane, std::size_t count) {
  RequestLane& queue = lanes_.get_or_create_lane(lane);
  // A hold can expire while its confirmation waits.
  const Duration max_delay = is_confirmation_lane(lane) ? kMaxQueueDelay : kMaxRetryDelay;
  return queue.get_admission().schedule_retries(count, queue.get_pending_count(), quotas_[lane],
                                                max_delay, flush_time_);
}

bool Uplink::has_responsive_parent(TimePoint now) const {
  const auto parents = router_.get_parents();
  return std::any_of(parents.begin(), parents.end(), [now](const Router::Parent& parent) {
    return parent.active_groups != 0 && parent.link.is_usable(now + kEchoTimeout / 2);
  });
}

GroupMask Uplink::get_heard_groups(TimePoint now) const {
  GroupMask groups = 0;
  for (const Router::Parent& parent : router_.get_parents()) {
    if (parent.link.get_last_echo_time() > now - 2 * kIdleHeartbeatInterval) {
      groups |= parent.link.get_service().groups | parent.link.get_service().other_groups;
    }
  }
  return groups;
}

bool Uplink::needs_heartbeats() const {
  return std::ranges::any_of(router_.get_parents(), [](const Router::Parent& parent) {
    return parent.active_groups != 0 && parent.link.needs_heartbeats();
  });
}

bool Uplink::is_ready_with_root() const {
  return directory_.is_synchronized() && cuts_.get_failed_groups() == 0 &&
         (reachable_groups_ & get_group_bit(kRootGroup)) != 0;
}

void Uplink::list_quotas(std::vector<QuotaAssignment>& quotas) const {
  visit_claim_lanes(reachable_groups_, [&](LaneIndex lane) {
    quotas.push_back({lane, quotas_[lane]});
  });
}

ParentLoad Uplink::get_parent_load() const {
  ParentLoad load;
  for (const Router::Parent& parent : router_.get_parents()) {
    if (parent.active_groups != 0) {
      load.leader_wait_percent =
          std::max(load.leader_wait_percent, parent.link.get_leader_wait_percent());
      load.granted_interval = std::max(load.granted_interval, sender_.get_interval(parent.link));
    }
  }
  return load;
}

NodeStatus Uplink::get_status() const {
  NodeStatus status{
      .sale_count = directory_.get_live_count(),
      .used_shard_count = directory_.get_used_shard_count(),
      .has_watermark = directory_.get_version() > 0 || get_watermark().is_ahead_of({})};
  for (const Router::Parent& parent : router_.get_parents()) {
    if (parent.active_groups != 0 && sender_.is_enabled()) {
      status.active_parents.push_back(tunnels_.get_remote_id(parent.link.get_id()));
    }
  }
  status.is_ready = directory_.is_synchronized() && !status.active_parents.empty() &&
                    cuts_.get_failed_groups() == 0;
  status.pending_claims = lanes_.sum_lanes().pending_claim_count;
  return status;
}

void Uplink::handle_tunnel_frame(NodeId relay, const TunnelFrame& frame, TimePoint now) {
  const NodeId tunnel_id = get_tunnel_id(relay);
  if (!is_parent(tunnel_id) || relay == tunnel_id || !is_same_group(frame.remote, relay) ||
      frame.kind > TunnelFrame::Kind::kDownData) {
    throw DecodeError("tunnel frame has a kind or remote that its sender may not use");
  }
  if (frame.kind == TunnelFrame::Kind::kOpen) {
    tunnels_.get_tunnels()[tunnel_id] = {frame.remote, relay, frame.session};
    reset_connection(tunnel_id, true);
    return;
  }
  TunnelTable::Tunnel* tunnel = tunnels_.find_tunnel(relay, frame);
  if (tunnel == nullptr) {
    return;
  }
  if (frame.kind == TunnelFrame::Kind::kClose || frame.sequence != tunnel->received_count++) {
    return close_tunnel(tunnel_id);
  }
  try {
    handle_frame(tunnel_id, frame.payload, now);
  } catch (const DecodeError& error) {
    // The connection to the relay is not at fault.
    spdlog::warn("closing the tunnel to {}: {}", format_node_id(frame.remote), error.what());
    close_tunnel(tunnel_id);
  }
}

void Uplink::close_tunnel(NodeId tunnel_id) {
  tunnels_.get_tunnels().erase(tunnel_id);
  reset_connection(tunnel_id, false);
}

void Uplink::reset_connection(NodeId parent, bool is_connected) {
  const ParentIndex index = router_.find_parent(parent).value();
  Router::Parent& state = router_.get_parents()[index];
  state.link.reset_connection(is_connected);
  abandon_parent(index, state.outstanding_groups);
}

void Uplink::abandon_parent(ParentIndex index, GroupMask groups) {
  if (groups == 0) {
    return;
  }
  Router::Parent& parent = router_.get_parents()[index];
  parent.outstanding_groups &= ~groups;
  lanes_.visit_lanes(groups, [&parent](RequestLane& lane) { lane.rewind_requests(parent.key); });
  sender_.get_outgoing_messages().clear();
  ++session_number_;
}

void Uplink::apply_directory_update(ParentLink& link, DirectoryUpdate& update) {
  directory_.extract_deletions(
      update, [this](const SaleRecord& record) { handler_.handle_sale_change(record); });
  ChangeList<const SaleRecord*> changed_records;
  DirectoryUpdate changes = link.assemble_update(update);
  std::erase_if(changes.tours,
                [this](const TourRecord& tour) { return !directory_.store_tour(tour); });
  for (SaleRecord& record : changes.records) {
    if (const SaleRecord* stored = directory_.store_record(std::move(record))) {
      changed_records.push_back(stored);
    }
  }
  ChangeList<SaleChange> sale_changes;
  visit_packed_list<SaleChange>(update.changes,
                                [&](const SaleChange& change) { sale_changes.push_back(change); });
  directory_.prefetch_records({sale_changes.data(), sale_changes.size()});
  ChangeList<const SaleRecord*> offering_records;
  for (const SaleChange& change : sale_changes) {
    if (const SaleRecord* stored = directory_.store_change(change)) {
      (change.state ? changed_records : offering_records).push_back(stored);
    }
  }
  if (update.version) {
    directory_.advance_version(*update.version);
    directory_.fail_forgotten_sales(
        [&changed_records](const SaleRecord& record) { changed_records.push_back(&record); });
  }
  for (const SaleRecord* record : changed_records) {
    handler_.handle_sale_change(*record);
  }
  for (const SaleRecord* record : offering_records) {
    handler_.handle_offer_change(*record);
  }
  for (const TourRecord& tour : changes.tours) {
    handler_.handle_tour_change(tour);
  }
  directory_.compact_deleted_records();
}

void Uplink::record_lateness(Duration lateness, TimePoint now) {
  if (lateness <= kMaxEchoDelay) {
    return;
  }
  // The parents' echoes may be unread, so a node that was itself paused suspects none of them.
  for (Router::Parent& parent : router_.get_parents()) {
    parent.link.record_silence(lateness, now);
  }
  if (is_gateway_) {
    reply_margin_.record_delay(lateness - kMaxEchoDelay, now);
  }
}

void Uplink::refuse_claims_without_path(TimePoint now) {
  lanes_.visit_lanes(cuts_.update_groups(~other_groups_, now), [](RequestLane& lane) {
    if (is_claim_lane(lane.get_index())) {
      lane.answer_queued_requests([](const Origin&, ByteView) { return Status::kUnavailable; });
    }
  });
}

TimePoint Uplink::update_routes(bool is_busy, TimePoint now) {
  const TimePoint deadline = router_.select_parents(is_busy, now);
  reachable_groups_ = 0;
  other_groups_ = 0;
  message_rate_ = 0;
  const auto parents = router_.get_parents();
  for (std::size_t index = 0; index < parents.size(); ++index) {
    const Router::Parent& parent = parents[index];
    abandon_parent(static_cast<ParentIndex>(index), parent.failed_groups);
    const GroupMask groups = parent.active_groups & parent.offered_groups;
    visit_claim_lanes(
        groups, [&](LaneIndex lane) { quotas_[lane] = sender_.get_quota(parent.link, lane); });
    reachable_groups_ |= groups;
    other_groups_ |= parent.offered_groups != 0 ? parent.link.get_service().other_groups : 0;
    message_rate_ +=
        parent.active_groups != 0 ? get_link_rate(sender_.get_interval(parent.link)) : 0;
  }
  other_groups_ &= ~router_.get_offered_groups();
  if (is_gateway_) {
    refuse_claims_without_path(now);
  }
  return deadline;
}

}  // namespace tallytree
