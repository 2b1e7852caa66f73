#include "tree/uplink.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"

namespace tallytree {
namespace {

// Receipts wait this long for a frame that carries requests.
constexpr Duration kMaxReceiptDelay = 6ms;

GroupIndex get_replica_group(NodeId id) {
  return id.role == Role::kRoot ? kRootGroup : get_shard_group(id.shard);
}

}  // namespace

Uplink::Uplink(const TreeConfig& config, Environment& environment, UplinkHandler& handler)
    : environment_(environment),
      handler_(handler),
      uses_rounds_(config.tuning.pacing == Pacing::kRounds),
      hedge_delay_(config.parents.empty() ? Duration() : config.tuning.hedge_delay),
      is_shard_replica_(is_replica(config.id)) {
  for (const NodeId peer : list_dialed_peers(config)) {
    if (is_same_group(peer, config.id)) {
      continue;
    }
    if (!is_replica(peer) && routes_.empty()) {
      routes_.emplace_back(config.routing, 0, kLaneCount);
    } else if (is_replica(peer) && peer.index == 0) {
      const GroupIndex group = get_replica_group(peer);
      routes_.emplace_back(Routing::kTree, get_request_lane(group), get_receipt_lane(group) + 1);
    }
    routes_.back().add_candidate(peer);
  }
  lanes_.reserve(kLaneCount);
  max_pending_counts_.resize(routes_.size(), kMinPendingCount);
  const bool is_pyramid = config.routing == Routing::kPyramid && !config.parents.empty();
  min_interval_ = is_replica(config.id) ? get_report_interval(config.shard_count)
                                        : get_min_parent_interval(is_pyramid ? config.parents.size()
                                                                             : routes_.size());
}

bool Uplink::is_parent(NodeId peer) const { return find_parent(peer).has_value(); }

void Uplink::handle_frame(NodeId parent, ByteView frame, TimePoint now) {
  const auto position = find_parent(parent);
  TALLYTREE_ASSERT(position);
  Route& route = routes_[position->route];
  Route::Candidate& candidate = route.get_candidates()[position->candidate];
  Decoder decoder(frame);
  auto header = decoder.read<DownHeader>();
  const bool is_new_term = header.service.term != candidate.link.get_service().term;
  candidate.link.record_header(header, now);
  if (is_new_term) {
    abandon_parent(route, position->candidate);
  }
  while (!decoder.is_empty()) {
    const auto run = decoder.read<AnswerRun>();
    if (run.lane >= lanes_.size() || run.count > kMaxAnswerRunCount ||
        run.answer.status > Status::kUnavailable) {
      throw DecodeError("answer has an invalid lane, count or status");
    }
    if (is_claim_lane(run.lane) && std::exchange(candidate.is_awaited, false)) {
      candidate.expects_reply = round_clock_.is_busy() && !is_replica(parent);
    }
    lanes_[run.lane].complete_run(run, handler_, now);
  }
  if (header.directory_update) {
    apply_directory_update(candidate.link, *header.directory_update);
  }
  if (!header.messages.empty() && candidate.has_requests) {
    handler_.handle_root_messages(header.messages);
  }
}

TimePoint Uplink::flush(TimePoint now, TimePoint gather_time) {
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {  // NOLINT(modernize-loop-convert)
    if (lanes_[lane].get_expiry_time() <= now) {
      lanes_[lane].expire_requests(now, handler_);
    }
  }
  const GroupMask previous_groups = std::exchange(reachable_groups_, 0);
  message_rate_ = 0;
  TimePoint deadline = kNever;
  for (Route& route : routes_) {
    deadline = std::min(deadline, update_route(route, now));
    hedge_requests(route, now);
  }
  const bool is_round_open = awaits_answers();
  if (!is_round_open) {
    round_clock_.end_round(now);
  }
  const TimePoint round_time = round_clock_.get_start_time(is_round_open, gather_time);
  has_started_round_ = false;
  for (Route& route : routes_) {
    const bool carries_claims = route.get_end_lane() > get_request_lane(get_shard_group(0));
    deadline =
        std::min(deadline, flush_route(route, carries_claims ? round_time : TimePoint::min(), now));
  }
  const TimePoint round_timeout = round_clock_.get_start_time(true, TimePoint::min());
  is_holding_claims_ = now < round_timeout && awaits_answers();
  deadline = std::min(deadline, is_holding_claims_ ? round_timeout : kNever);
  // The groups whose requests were delayed by a failure since the last flush.
  const bool has_new_parent =
      std::exchange(flushed_session_number_, session_number_) != session_number_;
  const GroupMask failed_groups =
      has_new_parent ? ~GroupMask{0} : ~(reachable_groups_ & previous_groups);
  for (RequestLane& lane : lanes_) {
    if ((failed_groups &
         (get_group_bit(kRootGroup) | get_group_bit(get_lane_group(lane.get_index())))) != 0) {
      lane.record_failover(now);
    }
    deadline = std::min(deadline, lane.get_expiry_time());
  }
  return deadline;
}

void Uplink::submit_request(LaneIndex lane, const Origin& origin, ByteView request, TimePoint now) {
  const std::size_t route = lane < routes_.front().get_end_lane() ? 0 : get_lane_group(lane);
  if (route >= routes_.size()) {
    handler_.handle_answer(origin, request, {Status::kUnavailable});
    return;
  }
  while (lanes_.size() <= lane) {
    lanes_.emplace_back(static_cast<LaneIndex>(lanes_.size()));
  }
  if (lanes_[lane].get_pending_count() >= max_pending_counts_[route] ||
      (is_claim_lane(lane) && lanes_[lane].is_overloaded(now))) {
    handler_.handle_answer(origin, request, {Status::kOverloaded});
    return;
  }
  lanes_[lane].submit_request(origin, request, now);
}

bool Uplink::has_responsive_parent(TimePoint now) const {
  const auto& candidates = routes_.front().get_candidates();
  return std::any_of(candidates.begin(), candidates.end(), [now](const auto& candidate) {
    return candidate.is_active && candidate.link.is_usable(now + ParentLink::kEchoTimeout / 2);
  });
}

NodeStatus Uplink::get_status() const {
  NodeStatus status{.sale_count = directory_.get_live_count()};
  for (const Route& route : routes_) {
    for (const Route::Candidate& candidate : route.get_candidates()) {
      if (candidate.is_active && is_enabled_) {
        status.active_parents.push_back(candidate.link.get_id());
      }
    }
  }
  status.is_ready = directory_.is_synchronized() && !status.active_parents.empty();
  for (const RequestLane& lane : lanes_) {
    status.pending_claims += lane.get_pending_claim_count();
  }
  return status;
}

std::size_t Uplink::count_pending_requests() const {
  std::size_t count = 0;
  for (const RequestLane& lane : lanes_) {
    count += lane.get_pending_count();
  }
  return count;
}

std::optional<Uplink::ParentPosition> Uplink::find_parent(NodeId peer) const {
  const std::size_t route = is_replica(peer) ? get_replica_group(peer) : 0;
  if (route < routes_.size()) {
    const auto& candidates = routes_[route].get_candidates();
    for (std::size_t index = 0; index < candidates.size(); ++index) {
      if (candidates[index].link.get_id() == peer) {
        return ParentPosition{route, static_cast<RequestLane::ParentIndex>(index)};
      }
    }
  }
  return std::nullopt;
}

std::span<RequestLane> Uplink::get_lanes(const Route& route) {
  const std::size_t begin = std::min<std::size_t>(route.get_first_lane(), lanes_.size());
  const std::size_t end = std::min<std::size_t>(route.get_end_lane(), lanes_.size());
  return {lanes_.data() + begin, end - begin};
}

Duration Uplink::get_interval(const ParentLink& link) const {
  return std::max(min_interval_, link.get_granted_interval());
}

bool Uplink::is_seeking_leader(const Route& route) const {
  return is_enabled_ && is_replica(route.get_candidates().front().link.get_id()) &&
         !route.has_eligible_parent();
}

void Uplink::reset_connection(NodeId parent, bool is_connected) {
  const auto position = find_parent(parent);
  TALLYTREE_ASSERT(position);
  Route& route = routes_[position->route];
  route.get_candidates()[position->candidate].link.reset_connection(is_connected);
  abandon_parent(route, position->candidate);
}

void Uplink::abandon_parent(Route& route, RequestLane::ParentIndex parent) {
  Route::Candidate& candidate = route.get_candidates()[parent];
  if (!candidate.has_requests) {
    return;
  }
  candidate.has_requests = candidate.is_awaited = candidate.expects_reply = false;
  for (RequestLane& lane : get_lanes(route)) {
    lane.rewind(parent);
  }
  start_session();
}

void Uplink::start_session() {
  outgoing_messages_.clear();
  ++session_number_;
}

void Uplink::apply_directory_update(ParentLink& link, DirectoryUpdate& update) {
  std::vector<const SaleRecord*> changed_records;
  for (SaleRecord& record : link.assemble_update(update)) {
    if (const SaleRecord* stored = directory_.store_record(std::move(record))) {
      changed_records.push_back(stored);
    }
  }
  if (update.version) {
    directory_.advance_version(*update.version);
  }
  for (const SaleRecord* record : changed_records) {
    handler_.handle_sale_change(*record);
  }
}

void Uplink::hedge_requests(Route& route, TimePoint now) {
  auto& candidates = route.get_candidates();
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (now >= get_hedge_time(candidates[index]) &&
        route.activate_other_parent(candidates[index], now)) {
      abandon_parent(route, static_cast<RequestLane::ParentIndex>(index));
    }
  }
}

TimePoint Uplink::get_hedge_time(const Route::Candidate& candidate) const {
  return hedge_delay_ > 0s && candidate.is_awaited ? candidate.awaited_since + hedge_delay_
                                                   : kNever;
}

TimePoint Uplink::update_route(Route& route, TimePoint now) {
  const auto lanes = get_lanes(route);
  const bool has_pending_requests = std::any_of(
      lanes.begin(), lanes.end(), [](const auto& lane) { return lane.get_pending_count() > 0; });
  const TimePoint deadline = route.select_parents(has_pending_requests, now);
  auto& candidates = route.get_candidates();
  const bool has_eligible_parent = route.has_eligible_parent();
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    const Route::Candidate& candidate = candidates[index];
    if (candidate.is_active) {
      reachable_groups_ |= candidate.link.get_service().groups;
      message_rate_ += get_link_rate(get_interval(candidate.link));
      max_pending_counts_[&route - routes_.data()] = candidate.link.get_max_pending_count();
    } else if (!candidate.is_eligible && has_eligible_parent) {
      abandon_parent(route, static_cast<RequestLane::ParentIndex>(index));
    }
  }
  return deadline;
}

std::size_t Uplink::count_unsent_claims() const {
  std::size_t count = 0;
  for (const RequestLane& lane : lanes_) {
    count += is_claim_lane(lane.get_index()) ? lane.estimate_unsent_count() : 0;
  }
  return count;
}

bool Uplink::awaits_answers() const {
  for (const Route& route : routes_) {
    for (const Route::Candidate& candidate : route.get_candidates()) {
      if (candidate.is_awaited && candidate.is_eligible) {
        return true;
      }
    }
  }
  return false;
}

TimePoint Uplink::flush_route(Route& route, TimePoint round_time, TimePoint now) {
  auto& candidates = route.get_candidates();
  const auto lanes = get_lanes(route);
  const bool is_waiting = std::any_of(
      lanes.begin(), lanes.end(), [](const auto& lane) { return lane.get_pending_count() > 0; });
  // In a pyramid, the first active parent in this order whose pacer allows it gets the requests.
  const auto is_active = [](const auto& candidate) { return candidate.is_active; };
  const bool has_choice =
      is_waiting && std::count_if(candidates.begin(), candidates.end(), is_active) > 1;
  const std::size_t start = has_choice ? environment_.generate_random() % candidates.size() : 0;
  const bool is_seeking = is_seeking_leader(route);
  TimePoint deadline = kNever;
  for (std::size_t offset = 0; offset < candidates.size(); ++offset) {
    const auto index = static_cast<RequestLane::ParentIndex>((start + offset) % candidates.size());
    const Route::Candidate& candidate = candidates[index];
    const ParentLink& link = candidate.link;
    const auto get_frame_time = [&] {
      TimePoint time =
          link.get_heartbeat_time(candidate.is_active && is_enabled_,
                                  is_shard_replica_ || (candidate.has_requests && is_waiting));
      if (candidate.is_active) {
        const TimePoint data_time = candidate.expects_reply ? now : get_data_time(route, link);
        time = std::min(time, std::max(data_time, round_time));
      }
      time = std::min(time, link.get_probe_time(is_seeking));
      return std::max(time, link.get_send_time());
    };
    TimePoint frame_time = get_frame_time();
    while (frame_time <= now && environment_.is_writable(link.get_id())) {
      send_frame(route, index, now);
      frame_time = get_frame_time();
    }
    for (const TimePoint time : {frame_time, link.get_echo_deadline(), get_hedge_time(candidate)}) {
      deadline = std::min(deadline, time > now ? time : kNever);
    }
  }
  return deadline;
}

TimePoint Uplink::get_data_time(const Route& route, const ParentLink& link) {
  TimePoint time = outgoing_messages_.empty() ? kNever : TimePoint();
  for (const RequestLane& lane : get_lanes(route)) {
    TimePoint lane_time = lane.get_oldest_unsent_time();
    if (lane_time != kNever && is_receipt_lane(lane.get_index())) {
      lane_time += std::min(kMaxReceiptDelay, 2 * get_interval(link));
    }
    time = std::min(time, lane_time);
  }
  return time;
}

void Uplink::send_frame(Route& route, RequestLane::ParentIndex parent, TimePoint now) {
  Route::Candidate& candidate = route.get_candidates()[parent];
  const bool is_active = candidate.is_active && is_enabled_;
  const auto lanes = get_lanes(route);
  const bool has_claims =
      candidate.is_active && std::any_of(lanes.begin(), lanes.end(), [](const RequestLane& lane) {
        return is_claim_lane(lane.get_index()) && lane.get_oldest_unsent_time() != kNever;
      });
  if (has_claims && uses_rounds_ && !std::exchange(has_started_round_, true)) {
    round_clock_.start_round(count_unsent_claims(), now);
  }
  if (has_claims && !std::exchange(candidate.is_awaited, true)) {
    candidate.awaited_since = now;
  }
  candidate.expects_reply = false;
  const UpHeader header{
      .frame_number = candidate.link.record_send(is_active, get_interval(candidate.link), now),
      .directory_version = directory_.get_version(),
      .min_interval_us = static_cast<std::uint32_t>(min_interval_ / 1us),
      .is_active = is_active,
      .round_timeout_us = has_claims && round_clock_.is_busy()
                              ? static_cast<std::uint32_t>(round_clock_.get_timeout() / 1us)
                              : 0,
      .is_seeking_leader = is_seeking_leader(route),
      .messages = candidate.is_active ? ByteView(outgoing_messages_) : ByteView()};
  candidate.link.record_probe(header.is_seeking_leader);
  frame_.clear();
  append_encoded(frame_, header);
  if (candidate.is_active) {
    candidate.has_requests = true;
    outgoing_messages_.clear();
    for (RequestLane& lane : lanes) {
      lane.append_unsent(frame_, parent);
    }
  }
  environment_.send_frame(candidate.link.get_id(), frame_);
}

}  // namespace tallytree
