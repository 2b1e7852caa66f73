#include "protocol/tree/downlink.h"

#include <algorithm>
#include <utility>

#include "base/invariant.h"
#include "protocol/tree/tunnel_table.h"

namespace tallytree {
namespace {

ReceivedRun validate_run(const RequestRun& run, LinkKey link, TimePoint now) {
  if (run.lane >= kLaneCount || run.requests.empty()) {
    throw DecodeError("request run is empty or has an invalid lane");
  }
  ReceivedRun received{
      .origin = {.link = link, .lane = run.lane, .sequence = run.first_sequence},
      .deadline = now + std::min<Duration>(run.remaining_ms * 1ms, kRequestTimeout),
      .requests = run.requests};
  for (Decoder decoder(run.requests); !decoder.is_empty(); ++received.count) {
    const auto request = decoder.read<ByteView>();
    if (request.size() > kMaxRequestSize || received.count == kMaxRequestRunCount) {
      throw DecodeError("request run exceeds kMaxRequestSize or kMaxRequestRunCount");
    }
    const auto tag = Decoder(request).read<std::uint8_t>();
    if (tag >= received.type_counts.size()) {
      throw DecodeError("request has an unknown tag");
    }
    ++received.type_counts[tag];
  }
  return received;
}

TimePoint subtract_age(TimePoint now, std::uint16_t age_ms) {
  return age_ms == kUnknownGatewayAge ? TimePoint::min() : now - age_ms * 1ms;
}

// Returns the records of long directory updates that one flush may send. A busy node's flushes are
// rare, so the limit grows with the `wait` of the deferred updates, which keeps their rate.
std::size_t compute_record_limit(Duration wait) {
  constexpr Duration kWaitPerUpdate = 4ms;
  constexpr Duration::rep kMaxUpdateCount = 8;
  return SaleDirectory::kMaxUpdateRecordCount *
         std::clamp<Duration::rep>(wait / kWaitPerUpdate, 1, kMaxUpdateCount);
}

// Short changes count by their size.
std::size_t count_records(const DirectoryUpdate& update) {
  return update.records.size() + update.tours.size() + update.changes.size() / sizeof(SaleRecord);
}

}  // namespace

void Downlink::handle_connect(NodeId child) {
  const auto [entry, is_new] = child_indexes_.try_emplace(child, children_.size());
  if (is_new) {
    TALLYTREE_ASSERT(children_.size() < kMaxChildCount);
    children_.push_back({.id = child, .key = static_cast<LinkKey>(entry->second)});
  }
  children_[entry->second].is_connected = true;
  ++connected_count_;
}

void Downlink::handle_disconnect(NodeId child) {
  Child& state = children_[child_indexes_.at(child)];
  --connected_count_;
  unsent_answer_size_ -= state.answers.get_size();
  active_count_ -= state.link.is_active ? 1 : 0;
  grant_subscriber_count_ -= state.link.grants.is_subscribed() ? 1 : 0;
  demands_.replace_demands(state.demands, {});
  state = {.id = child, .key = state.key + kMaxChildCount};
  child_watermark_ = {};
  for (const Child& other : children_) {
    child_watermark_.merge_watermark(other.link.watermark);
  }
}

void Downlink::handle_frame(NodeId child, ByteView frame, TimePoint now) {
  Child& state = children_[child_indexes_.at(child)];
  Decoder decoder(frame);
  const auto header = decoder.read<UpHeader>();
  record_header(state, header, now);
  if (child.role == Role::kShard ? !decoder.is_empty() : !header.messages.empty()) {
    throw DecodeError("a shard sends messages only, and every other child requests only");
  }
  if (tracer_ != nullptr) {
    tracer_->receive_ids(state.key, header.traces);
  }
  if (!header.messages.empty()) {
    handler_.handle_messages(child, state.key, header.messages, now);
  }
  std::optional<std::uint8_t> batch;
  while (!decoder.is_empty()) {
    ReceivedRun run = validate_run(decoder.read<RequestRun>(), state.key, now);
    if (is_claim_lane(run.origin.lane)) {
      run.origin.batch = *(batch = batch ? *batch : state.answer_clock.start_batch());
      state.answer_clock.record_requests(run.count);
      claim_time_ = now;
    }
    handler_.handle_run(run, now);
  }
}

void Downlink::record_header(Child& child, const UpHeader& header, TimePoint now) {
  LinkState& link = child.link;
  link.received_frame_number = header.frame_number;
  const bool is_window_filling =
      header.frame_number - link.echoed_frame_number >= kMaxUnechoedFrameCount / 2;
  link.echo_time = std::min(link.echo_time, is_window_filling ? now : now + echo_delay_);
  link.directory_cursor = std::max(link.directory_cursor, header.directory_version);
  link.min_interval = std::chrono::microseconds(header.min_interval_us);
  link.batch_interval = std::chrono::microseconds(header.batch_interval_us);
  if (header.is_active && !link.is_active) {
    // The long interval of a backup link must not delay the first answers.
    child.pacer = {};
  }
  active_count_ -= link.is_active ? 1 : 0;
  active_count_ += header.is_active ? 1 : 0;
  link.is_active = header.is_active;
  grant_subscriber_count_ -= link.grants.is_subscribed() ? 1 : 0;
  link.grants.record_subscription(header.grant_subscription);
  grant_subscriber_count_ += link.grants.is_subscribed() ? 1 : 0;
  link.is_seeking_leader = header.is_seeking_leader;
  link.shard_count = std::max<std::uint8_t>(header.shard_count, 1);
  if (header.is_active) {
    link.gateway_time = subtract_age(now, header.gateway_age_ms);
    gateway_evidence_.merge_evidence({link.gateway_time, subtract_age(now, header.throttle_age_ms),
                                      header.gateway_directory_version});
  }
  root_contact_time_ = std::max(root_contact_time_, subtract_age(now, header.gateway_age_ms));
  link.receive_time = now;
  link.watermark.merge_watermark(header.watermark);
  link.watermark.merge_watermark({.directory_version = header.directory_version});
  child_watermark_.merge_watermark(link.watermark);
  demands_.replace_demands(child.demands, header.demands);
}

TimePoint Downlink::flush(const Offer& offer, TimePoint now) {
  dial_deadline_ = std::min(dial_deadline_, now + kWatermarkTimeout);
  const LinkShare share =
      divide_among_children(offer.message_rate, active_count_, connected_count_ - active_count_);
  TimePoint deadline = kNever;
  const bool has_claims = claim_time_ > now - kIdleHeartbeatInterval;
  bool needs_heartbeats = offer.needs_heartbeats;
  flushed_record_count_ = 0;
  max_record_count_ =
      compute_record_limit(now - std::min(std::exchange(deferral_time_, kNever), now));
  std::optional<std::size_t> exhausted_index;
  for (Child& child : children_) {
    if (!exhausted_index && flushed_record_count_ >= max_record_count_) {
      exhausted_index = child.key % kMaxChildCount;
    }
    // During a sale, an idle combiner must detect a cut before its children fail over to it.
    const bool verifies_path = has_claims && child.id.role == Role::kCombiner;
    child.link.needs_heartbeats = (needs_heartbeats || verifies_path) && child.link.is_active;
    // For the offer, the heartbeats of one child with a ready gateway suffice.
    needs_heartbeats = needs_heartbeats && !(child.link.is_active &&
                                             child.link.gateway_time > now - kMaxServiceGap / 2);
    // A relay receives and sends each frame, and has the same message limit as its leader.
    const Duration interval =
        std::max(share.active_interval * (is_tunnel_id(child.id) ? 2 : 1), child.link.min_interval);
    const auto update_frame_time = [&] {
      child.link.is_update_deferred = should_defer_update(child, offer.directory);
      return get_frame_time(child, offer, interval, now);
    };
    TimePoint frame_time = update_frame_time();
    while (frame_time <= now && environment_.is_writable(child.id)) {
      if (child.pacer.can_send(now)) {
        child.pacer.record_send(now, child.link.is_active ? interval : share.backup_interval);
      }
      child.send_time = now;
      send_frame(child, offer, interval, now);
      frame_time = update_frame_time();
    }
    if (child.link.is_update_deferred && child.link.received_frame_number != 0 &&
        environment_.is_writable(child.id)) {
      deadline = std::min(deadline, std::max(now + 1ns, child.pacer.get_send_time()));
      deferral_time_ = now;
    }
    deadline = std::min(deadline, frame_time > now ? frame_time : kNever);
    // A silent child's demand would keep a part of each window from the others.
    if (now - kEchoTimeout > child.link.receive_time && !child.demands.empty()) {
      demands_.replace_demands(child.demands, {});
    }
  }
  shared_update_.update.reset();
  next_updated_index_ = exhausted_index.value_or(0);
  return deadline;
}

void Downlink::send_answer(const Origin& origin, const Answer& answer, std::uint32_t count) {
  if (is_connected(origin.link)) {
    Child& child = children_[origin.link % kMaxChildCount];
    child.answer_clock.record_answers(origin, count, !answer.body.empty());
    if (count == 1 && child.answers.try_list_grant(origin, answer)) {
      return;
    }
    const std::size_t previous_size = child.answers.get_size();
    if (answer.body.size() > kMaxSmallBodySize && is_claim_lane(origin.lane) &&
        !has_answer_capacity(origin.link)) {
      // The request may have taken effect, which kOverloaded would deny.
      child.answers.add_answers(origin, count, {Status::kUnavailable});
    } else {
      child.answers.add_answers(origin, count, answer);
    }
    unsent_answer_size_ += child.answers.get_size() - previous_size;
  }
}

bool Downlink::has_answer_capacity(LinkKey link) const {
  // A child that has stopped reading must not use up the capacity of the others.
  return is_connected(link) && (unsent_answer_size_ < kMaxUnsentAnswerSize ||
                                children_[link % kMaxChildCount].answers.get_size() <
                                    kMaxUnsentAnswerSize / connected_count_);
}

Bytes& Downlink::get_outgoing_messages(LinkKey link) {
  TALLYTREE_ASSERT(is_connected(link));
  return children_[link % kMaxChildCount].messages;
}

bool Downlink::has_unsent_answers() const {
  return std::any_of(children_.begin(), children_.end(),
                     [](const Child& child) { return !child.answers.is_empty(); });
}

void Downlink::list_seeking_children(std::vector<NodeId>& children, TimePoint now) const {
  for (const Child& child : children_) {
    if (is_seeking(child, now)) {
      children.push_back(child.id);
    }
  }
}

bool Downlink::is_seeking(const Child& child, TimePoint now) {
  return child.link.is_seeking_leader && child.link.receive_time > now - kRecentFrameAge &&
         !is_tunnel_id(child.id);
}

GroupMask Downlink::get_seeking_groups(TimePoint now) const {
  GroupMask groups = 0;
  for (const Child& child : children_) {
    groups |= is_seeking(child, now) ? get_group_bit(get_replica_group(child.id)) : 0;
  }
  return groups;
}

bool Downlink::is_child_silent(NodeId child, TimePoint now) const {
  const auto entry = child_indexes_.find(child);
  return entry == child_indexes_.end()
             ? now >= dial_deadline_
             : children_[entry->second].link.receive_time <= now - kRecentFrameAge;
}

bool Downlink::is_child_served(NodeId child, TimePoint now) const {
  const auto entry = child_indexes_.find(child);
  return entry != child_indexes_.end() && is_served(children_[entry->second], now);
}

std::int64_t Downlink::count_served_children(TimePoint now) const {
  return std::ranges::count_if(children_, [now](const Child& child) {
    return is_served(child, now) && !is_tunnel_id(child.id);
  });
}

bool Downlink::is_served(const Child& child, TimePoint now) {
  return child.link.is_active && child.link.receive_time > now - 2 * kIdleHeartbeatInterval;
}

GroupMask Downlink::get_child_groups(TimePoint now) const {
  GroupMask groups = 0;
  for (const Child& child : children_) {
    if (child.link.is_active && child.link.receive_time > now - kIdleHeartbeatInterval) {
      groups |= get_group_bit(get_replica_group(child.id));
    }
  }
  return groups;
}

std::uint8_t Downlink::get_routed_shard_count() const {
  std::uint8_t count = kMaxShardCount;
  for (const Child& child : children_) {
    count = std::min(count, child.link.shard_count);
  }
  return count;
}

bool Downlink::needs_update(const Child& child, const SaleDirectory* directory) {
  return directory != nullptr &&
         (!child.link.has_directory || child.link.directory_cursor < directory->get_version());
}

// A shard's messages wait for its directory, so its updates are never deferred.
bool Downlink::should_defer_update(const Child& child, const SaleDirectory* directory) const {
  return (flushed_record_count_ >= max_record_count_ ||
          child.key % kMaxChildCount < next_updated_index_) &&
         child.id.role != Role::kShard && needs_update(child, directory) &&
         directory->has_long_backlog(child.link.directory_cursor);
}

TimePoint Downlink::get_frame_time(Child& child, const Offer& offer, Duration interval,
                                   TimePoint now) {
  // The child's first frame says which directory version it has.
  if (child.link.received_frame_number == 0) {
    return kNever;
  }
  // A new leader does not wait for the interval of the echoes that it sent as a follower.
  if (offer.service.groups != 0 && child.link.announced_service &&
      child.link.announced_service->groups == 0) {
    return now;
  }
  const Duration answer_interval = std::max(interval, child.link.batch_interval);
  const TimePoint answer_time = child.answer_clock.update_send_time(answer_interval, now);
  const bool is_due = (answer_time != kNever && child.answers.has_full_frame()) ||
                      !child.messages.empty() || child.link.announced_service != offer.service ||
                      (child.link.needs_heartbeats && !child.link.sends_heartbeats) ||
                      (needs_update(child, offer.directory) && !child.link.is_update_deferred);
  const TimePoint grant_time = child.link.grants.get_send_time(offer.grants);
  const TimePoint frame_time =
      std::max(is_due ? now : std::min({child.link.echo_time, answer_time, grant_time}),
               child.pacer.get_send_time());
  // A child that has moved to another parent gets its last answers at its previous rate.
  return child.link.is_active
             ? frame_time
             : std::min(frame_time, std::max(answer_time, child.send_time + answer_interval));
}

void Downlink::send_frame(Child& child, const Offer& offer, Duration interval, TimePoint now) {
  LinkState& link = child.link;
  link.echoed_frame_number = link.received_frame_number;
  link.announced_service = offer.service;
  link.sends_heartbeats = link.needs_heartbeats;
  quotas_.clear();
  const bool has_min_quota =
      demands_.append_quotas(offer.quotas, child.demands, active_count_, child.id.role, quotas_);
  // An idle child would otherwise keep an overload's quota, and refuse claims after its end.
  link.echo_time = has_min_quota ? now + kRecentFrameAge : kNever;
  DownHeader header{.echoed_frame_number = link.echoed_frame_number,
                    .service = offer.service,
                    .interval_us = static_cast<std::uint32_t>(interval / 1us),
                    .needs_heartbeats = link.needs_heartbeats,
                    .leader_wait_percent = offer.leader_wait_percent,
                    .quotas = quotas_,
                    .cut_count = watermark_.cut_count,
                    .change_count = watermark_.change_count,
                    .batch_schedule = offer.batch_schedule};
  if (needs_update(child, offer.directory) && !link.is_update_deferred) {
    const bool is_long = offer.directory->has_long_backlog(link.directory_cursor);
    const std::pair start(link.directory_cursor, link.has_directory);
    if (!shared_update_.update || shared_update_.start != start) {
      shared_update_ = {start, link.directory_cursor};
      shared_update_.update =
          offer.directory->create_update(shared_update_.end_cursor, link.has_directory);
    }
    link.directory_cursor = shared_update_.end_cursor;
    header.directory_update.swap(shared_update_.update);
    flushed_record_count_ += is_long ? count_records(*header.directory_update) : 0;
    link.has_directory = header.directory_update->version.has_value();
  }
  const bool sends_messages = !needs_update(child, offer.directory);
  header.grant_update = link.grants.take_update(sends_messages ? offer.grants : nullptr);
  header.messages = sends_messages ? ByteView(child.messages) : ByteView();
  header.traces = tracer_ != nullptr ? tracer_->take_replies(child.key) : "";
  frame_.clear();
  append_encoded(frame_, header);
  if (header.directory_update) {
    header.directory_update.swap(shared_update_.update);
  }
  if (sends_messages) {
    child.messages.clear();
  }
  unsent_answer_size_ -= child.answers.get_size();
  child.answers.take_frame(frame_);
  unsent_answer_size_ += child.answers.get_size();
  if (child.answers.is_empty()) {
    child.answer_clock.record_send();
  }
  environment_.send_frame(child.id, frame_);
}

}  // namespace tallytree
