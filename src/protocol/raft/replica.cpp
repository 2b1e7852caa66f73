#include "protocol/raft/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "base/invariant.h"
#include "protocol/raft/log_replay.h"
#include "protocol/wire/codec.h"

namespace tallytree::raft {
namespace {

// Copying a smaller frame costs less than the allocations of a DeferredFrame.
constexpr std::size_t kMinDeferredFrameSize = std::size_t{8} << 10U;

}  // namespace

Replica::Replica(const ReplicaConfig& config, Environment& environment, LogStore& store,
                 StateMachine& state_machine, TimePoint now)
    : config_(config),
      store_(store),
      writer_(store, log_, replay_log(store, log_, state_machine, config.retained_log_size)),
      cpu_meter_(environment),
      context_{config_, environment, state_machine, log_, writer_, cpu_meter_},
      incarnations_(context_),
      recovery_(context_, incarnations_),
      election_(context_, recovery_, now),
      compaction_check_time_(now),
      advance_time_(now) {
  TALLYTREE_ASSERT(is_replica(config.id) && is_valid_group_size(config.replica_count) &&
                   config.id.index < config.replica_count);
  TALLYTREE_ASSERT(config.batch_size > 0 && config.window_size > 0);
  const std::uint32_t stored_count = infer_group_size(writer_.get_hard_state().incarnations);
  if (stored_count != config.replica_count &&
      (log_.get_last_index() > 0 || stored_count > config.replica_count)) {
    throw std::runtime_error(fmt::format(
        "the data directory of {} belongs to a group of {} replicas, but the configuration has {}; "
        "the size of a group cannot change",
        format_node_id(config.id), stored_count, config.replica_count));
  }
}

std::optional<PeerIndex> Replica::find_peer(NodeId id) const {
  for (PeerIndex peer = 0; peer < get_peer_count(); ++peer) {
    if (get_peer_id(peer) == id) {
      return peer;
    }
  }
  return std::nullopt;
}

NodeId Replica::get_peer_id(PeerIndex peer) const {
  return {config_.id.role, config_.id.shard, get_replica_index(config_, peer)};
}

void Replica::request_bootstrap(TimePoint now) {
  recovery_.request_bootstrap();
  recovery_.advance_state(now);
}

void Replica::handle_connect(NodeId peer, TimePoint /*now*/) {
  if (const auto index = find_peer(peer)) {
    links_.at(*index).is_connected = true;
    recovery_.handle_connect(*index);
    if (auto* leader = std::get_if<Leader>(&role_)) {
      leader->get_follower(*index).handle_connect();
    }
  }
}

void Replica::handle_disconnect(NodeId peer, TimePoint now) {
  if (const auto index = find_peer(peer)) {
    links_.at(*index).is_connected = false;
    clock_.handle_disconnect(*index);
    if (auto* leader = std::get_if<Leader>(&role_)) {
      leader->get_follower(*index).handle_disconnect();
    } else if (!std::holds_alternative<Fenced>(role_)) {
      election_.handle_disconnect(*index, now);
    }
  }
}

void Replica::handle_frame(NodeId peer, ByteView frame, TimePoint now) {
  const std::optional<PeerIndex> index = find_peer(peer);
  if (!index) {
    throw DecodeError("Raft frame comes from a node outside the group");
  }
  const Frame decoded_frame = decode_frame(frame);
  if (decoded_frame.replica_count != config_.replica_count) {
    throw DecodeError("Raft frame comes from a replica that is configured with another group size");
  }
  merge_incarnations(decoded_frame.incarnations, now);
  if (std::holds_alternative<Fenced>(role_)) {
    return;
  }
  const Incarnation sender = decoded_frame.incarnations.at(peer.index);
  if (sender.is_set() && sender < incarnations_.get_highest(*index)) {
    // Any frame tells the sender that it is superseded.
    links_.at(*index).is_term_due = true;
    return;
  }
  election_.record_frame(*index, now);
  clock_.handle_stamp(*index, decoded_frame.clock, decoded_frame.append.has_value(), now);
  const std::uint64_t loss_count = writer_.get_hard_state().majority_losses.detected_count;
  writer_.merge_majority_losses(decoded_frame.majority_losses);
  handle_recovery_messages(*index, decoded_frame, now);
  if (std::holds_alternative<Leader>(role_) &&
      writer_.get_hard_state().majority_losses.detected_count != loss_count) {
    resign_leadership(std::nullopt, "most replicas have lost their logs", now);
  }
  if (!sender.is_set() || std::holds_alternative<Recovering>(role_)) {
    return;
  }
  if (decoded_frame.term > writer_.get_term()) {
    adopt_term(decoded_frame.term, now);
  }
  if (decoded_frame.term == writer_.get_term()) {
    handle_replication_messages(*index, decoded_frame, now);
  } else if (decoded_frame.append || decoded_frame.vote_request) {
    links_.at(*index).is_term_due = true;
  }
  if (std::holds_alternative<Follower>(role_)) {
    handle_election_messages(*index, decoded_frame, now);
  }
}

Incarnation Replica::get_incarnation(NodeId id) const {
  return is_same_group(id, config_.id) ? incarnations_.get_advertised().at(id.index)
                                       : Incarnation();
}

void Replica::observe_own_incarnation(Incarnation incarnation, TimePoint now) {
  if (incarnation.number >= kMaxCounter) {
    throw DecodeError("hello has an incarnation of 2^62 or more");
  }
  GroupIncarnations incarnations{};
  incarnations.at(config_.id.index) = incarnation;
  merge_incarnations(incarnations, now);
}

void Replica::merge_incarnations(const GroupIncarnations& incarnations, TimePoint now) {
  if (std::holds_alternative<Fenced>(role_)) {
    return;
  }
  const GroupIncarnations previous = incarnations_.get_advertised();
  incarnations_.merge_incarnations(incarnations);
  if (incarnations_.is_superseded()) {
    spdlog::error(
        "{}: fenced: a later process runs with this id. This one takes no further part; stop it, "
        "or stop the other one and restart this one",
        format_node_id(config_.id));
    role_.emplace<Fenced>();
    transfer_deadline_.reset();
    context_.environment.close_connections();
    return;
  }
  for (PeerIndex peer = 0; peer < get_peer_count(); ++peer) {
    if (incarnations_.get_highest(peer) == previous.at(get_replica_index(config_, peer))) {
      continue;
    }
    if (auto* leader = std::get_if<Leader>(&role_)) {
      leader->get_follower(peer).handle_replacement();
    } else {
      election_.handle_replacement(peer, now);
    }
  }
  // The leader of a new term compares its state with the other groups' before it serves.
  if (const auto* leader = std::get_if<Leader>(&role_);
      leader != nullptr && leader->has_concurrent_restarts()) {
    resign_leadership(std::nullopt, "two followers have restarted", now);
  }
}

void Replica::handle_recovery_messages(PeerIndex peer, const Frame& frame, TimePoint now) {
  if (frame.recovery_query) {
    recovery_.handle_query(peer, *frame.recovery_query,
                           frame.incarnations.at(get_replica_index(config_, peer)));
  }
  if (!frame.recovery_answer) {
    return;
  }
  const bool is_group_created =
      recovery_.handle_answer(peer, frame.term, frame.incarnations, *frame.recovery_answer);
  if (std::holds_alternative<Recovering>(role_) && recovery_.has_floor()) {
    role_.emplace<Follower>(context_);
    election_.reset_campaign(now);
  }
  if (is_group_created) {
    election_.start_pre_vote(now);
    update_role(now);
  }
}

void Replica::handle_replication_messages(PeerIndex peer, const Frame& frame, TimePoint now) {
  if (auto* leader = std::get_if<Leader>(&role_)) {
    if (frame.append) {
      throw DecodeError("append comes from a second leader of its term");
    }
    if (frame.append_reply) {
      leader->handle_reply(peer, *frame.append_reply, now);
    }
  } else if (frame.append) {
    election_.record_append(peer, frame.append->is_loaded, now);
    std::get<Follower>(role_).handle_append(peer, *frame.append, now);
    follow_verification(*frame.append, frame.incarnations);
    transfer_deadline_.reset();
  }
}

void Replica::follow_verification(const Append& append,
                                  const GroupIncarnations& leader_incarnations) {
  const LogPosition last = log_.get_last();
  const bool has_all_commits = last.term == writer_.get_term() && last.index >= append.commit_index;
  // A leader that has not heard of every restart may be about to resign for them.
  if (has_all_commits && leader_incarnations == incarnations_.get_advertised()) {
    verification_id_ = append.verification_id;
  } else if (verification_id_ != append.verification_id) {
    verification_id_ = 0;
  }
}

void Replica::set_log_verified(bool is_verified) {
  if (is_verified != is_log_verified()) {
    verification_id_ = is_verified ? context_.environment.generate_random() | 1U : 0;
  }
}

bool Replica::has_majority_loss() const {
  const MajorityLosses& losses = writer_.get_hard_state().majority_losses;
  return losses.detected_count > losses.resolved_count;
}

void Replica::resolve_majority_loss() {
  TALLYTREE_ASSERT(get_leader_term());
  writer_.merge_majority_losses(
      {.resolved_count = writer_.get_hard_state().majority_losses.detected_count});
}

void Replica::handle_election_messages(PeerIndex peer, const Frame& frame, TimePoint now) {
  if (frame.resignation && frame.term == writer_.get_term()) {
    election_.handle_resignation(*frame.resignation, now);
  }
  if (frame.vote_grant) {
    election_.handle_grant(peer, frame.term, *frame.vote_grant, now);
  }
  if (frame.vote_request) {
    election_.handle_request(peer, frame.term, *frame.vote_request, now);
  }
  update_role(now);
}

void Replica::adopt_term(Term term, TimePoint now) {
  writer_.set_hard_state({.term = term});
  election_.clear_term_state();
  if (std::holds_alternative<Leader>(role_)) {
    spdlog::info("{}: stepping down: a peer is in term {}", format_node_id(config_.id), term);
    election_.reset_campaign(now);
    // Every peer's LeaderTimeout measures how long this replica was silent.
    for (Link& link : links_) {
      link.is_term_due = true;
    }
  }
  role_.emplace<Follower>(context_);
  for (Link& link : links_) {
    link.resignation.reset();
  }
}

void Replica::update_role(TimePoint now) {
  if (election_.is_won()) {
    // A new id would differ from that of a replica that misses this term and votes in the next.
    set_log_verified(is_log_verified() && election_.have_voters_verification(verification_id_));
    election_.handle_victory(now);
    transfer_deadline_.reset();
    role_.emplace<Leader>(context_, last_read_, now);
    spdlog::info("{}: leader in term {}", format_node_id(config_.id), writer_.get_term());
  } else if (std::get<Follower>(role_).get_term() != writer_.get_term()) {
    role_.emplace<Follower>(context_);
    for (Link& link : links_) {
      link.resignation.reset();
    }
  }
}

void Replica::advance_state(TimePoint now) {
  if (std::holds_alternative<Fenced>(role_)) {
    return;
  }
  advance_time_ = now;
  cpu_meter_.update_sample(now);
  writer_.poll_writes(now);
  recovery_.advance_state(now);
  if (std::holds_alternative<Follower>(role_)) {
    update_role(now);
  }
  auto* leader = std::get_if<Leader>(&role_);
  if (leader != nullptr) {
    leader->update_commit_index();
  } else if (log_.get_applied_index() < log_.get_commit_index()) {
    // The leader waits for this write, and nobody for the entries that a follower applies.
    writer_.submit_changes(now);
  }
  // Applying only durable entries keeps every snapshot within the stored log.
  log_.apply_entries(context_.state_machine, writer_.get_durable_index(), config_.batch_size);
  compact_log(now);
  if (leader != nullptr) {
    advance_leader(*leader, now);
  } else if (std::holds_alternative<Follower>(role_)) {
    election_.advance_state(now);
    if (now >= transfer_deadline_.value_or(kNever)) {
      transfer_deadline_.reset();
    }
  }
}

void Replica::advance_leader(Leader& leader, TimePoint now) {
  leader.confirm_reads();
  if (const char* reason = leader.poll_failure(now)) {
    resign_leadership(std::nullopt, reason, now);
  } else if (transfer_deadline_) {
    const std::optional<PeerIndex> successor = leader.find_successor(required_successor_, now);
    if (successor || now >= *transfer_deadline_) {
      resign_leadership(successor, "leadership transfer", now);
    }
  }
}

void Replica::resign_leadership(std::optional<PeerIndex> successor, const char* reason,
                                TimePoint now) {
  spdlog::info("{}: stepping down in term {}: {}", format_node_id(config_.id), writer_.get_term(),
               reason);
  role_.emplace<Follower>(context_);
  election_.reset_campaign(now);
  // With a stalled disk this replica could make two followers candidates, and vote for neither.
  if (writer_.is_stalled(now, kMinElectionTimeout)) {
    election_.ignore_pre_votes(now);
  }
  // Followers that still hear this replica need not wait for their election timeout.
  for (Link& link : links_) {
    link.resignation = {successor ? Resignation::Action::kWait
                                  : Resignation::Action::kStartPreVote};
  }
  if (successor) {
    links_.at(*successor).resignation = {Resignation::Action::kStartVote};
    // The successor may need this replica's vote.
    transfer_deadline_ = now + kMaxElectionTimeout + config_.round_trip;
  }
}

void Replica::compact_log(TimePoint now) {
  const LogIndex applied_index = log_.get_applied_index();
  if (auto* leader = std::get_if<Leader>(&role_)) {
    leader->discard_entries(snapshot_size_estimate_, now);
  } else {
    log_.discard_entries(applied_index, config_.retained_log_size);
  }
  if (config_.memory_account != nullptr) {
    config_.memory_account->set_backlog_size(log_.get_backlog_size());
  }

  if (now < compaction_check_time_) {
    return;
  }
  compaction_check_time_ = now + kHeartbeatInterval;
  snapshot_size_estimate_ = context_.state_machine.estimate_snapshot_size();
  erasures_.observe_deletions(now);
  const bool is_store_oversized =
      applied_index > compacted_index_ &&
      store_.get_stored_size() > 2 * snapshot_size_estimate_ + config_.compaction_slack_size;
  if ((is_store_oversized || erasures_.is_compaction_due(now)) &&
      applied_index <= writer_.get_durable_index() && !store_.is_compacting()) {
    compacted_index_ = applied_index;
    erasures_.record_compaction();
    store_.start_compaction(log_.create_snapshot(context_.state_machine));
  }
}

TimePoint Replica::flush(TimePoint now) {
  if (std::holds_alternative<Fenced>(role_)) {
    return kNever;
  }
  if (store_.get_condition() == StoreCondition::kDamaged) {
    writer_.submit_repair(log_.create_snapshot(context_.state_machine), now);
  }
  auto* leader = std::get_if<Leader>(&role_);
  if (leader != nullptr) {
    leader->start_round(now);
  } else {
    writer_.submit_changes(now);
  }
  TimePoint send_time = kNever;
  // The followers that complete the quorum do not wait for another's catch-up frame.
  for (const bool is_first_pass : {true, false}) {
    for (PeerIndex peer = 0; peer < get_peer_count(); ++peer) {
      if (is_first_pass != (leader == nullptr || leader->is_in_quorum(peer))) {
        continue;
      }
      if (now >= get_send_time(peer)) {
        send_frame(peer, now);
      }
      send_time = std::min(send_time, get_send_time(peer));
    }
  }
  return std::max(now, std::min(get_poll_time(), send_time));
}

TimePoint Replica::get_poll_time() const {
  if (writer_.has_completed_writes() ||
      log_.get_applied_index() < std::min(log_.get_commit_index(), writer_.get_durable_index())) {
    return kImmediately;
  }
  const TimePoint time = std::min(recovery_.get_poll_time(), transfer_deadline_.value_or(kNever));
  if (const auto* leader = std::get_if<Leader>(&role_)) {
    return std::min(time, leader->get_poll_time());
  }
  return std::holds_alternative<Follower>(role_) ? std::min(time, election_.get_poll_time()) : time;
}

TimePoint Replica::get_send_time(PeerIndex peer) const {
  const Link& link = links_.at(peer);
  TimePoint time = kNever;
  if (link.is_term_due || link.resignation || recovery_.has_message(peer) ||
      election_.has_message(peer)) {
    time = kImmediately;
  } else if (const auto* leader = std::get_if<Leader>(&role_)) {
    time = leader->get_send_time(peer);
  } else if (const auto* follower = std::get_if<Follower>(&role_)) {
    time = follower->get_send_time(peer);
  }
  if (time == kNever || !link.is_connected ||
      !context_.environment.is_writable(get_peer_id(peer))) {
    return kNever;
  }
  return std::max(time, link.pacer.get_send_time());
}

void Replica::send_frame(PeerIndex peer, TimePoint now) {
  Link& link = links_.at(peer);
  link.pacer.record_send(now, config_.frame_interval);
  link.is_term_due = false;
  Frame frame = {.term = writer_.get_term(),
                 .resignation = std::exchange(link.resignation, std::nullopt),
                 .incarnations = incarnations_.get_advertised(),
                 .replica_count = static_cast<std::uint8_t>(config_.replica_count),
                 .majority_losses = writer_.get_hard_state().majority_losses};
  recovery_.fill_frame(peer, frame);
  election_.fill_frame(peer, frame, now);
  if (frame.vote_grant) {
    frame.vote_grant->verification_id = verification_id_;
  }
  if (auto* leader = std::get_if<Leader>(&role_)) {
    frame.append = leader->take_append(peer, now);
    frame.append->verification_id = verification_id_;
  } else if (auto* follower = std::get_if<Follower>(&role_);
             follower != nullptr && follower->get_send_time(peer) != kNever) {
    frame.append_reply = follower->take_reply();
    frame.append_reply->is_electable = recovery_.is_ready() && !is_draining_;
    frame.append_reply->flags = own_flags_;
    frame.append_reply->host_report = host_report_;
    frame.append_reply->link_report = link_report_;
  }
  election_.record_own_frame(frame, now);
  frame.clock = clock_.create_stamp(peer, now);
  if (const std::size_t size = get_encoded_size(frame);
      size >= kMinDeferredFrameSize && frame.append && !frame.append->snapshot) {
    std::vector<SharedBytes> commands;
    commands.reserve(frame.append->entries.size());
    for (LogIndex index = frame.append->previous.index;
         const AppendEntry& entry : frame.append->entries) {
      commands.push_back(context_.log.get_entry(++index).command);
      TALLYTREE_ASSERT(commands.back().view.data() == entry.command.data());
    }
    return context_.environment.send_deferred_frame(
        get_peer_id(peer), {size, [frame = std::move(frame), commands = std::move(commands)](
                                      char* output) { write_encoded(output, frame); }});
  }
  frame_buffer_.clear();
  append_encoded(frame_buffer_, frame);
  context_.environment.send_frame(get_peer_id(peer), frame_buffer_);
}

std::optional<Term> Replica::get_leader_term() const {
  const auto* leader = std::get_if<Leader>(&role_);
  if (leader == nullptr || !leader->is_established() || transfer_deadline_) {
    return std::nullopt;
  }
  return writer_.get_term();
}

LogIndex Replica::propose_command(Bytes command) {
  TALLYTREE_ASSERT(get_leader_term() && !command.empty() && command.size() <= kMaxCommandSize);
  return std::get<Leader>(role_).append_command(std::move(command));
}

ReadNumber Replica::request_read() {
  TALLYTREE_ASSERT(get_leader_term());
  last_read_ = std::get<Leader>(role_).request_read();
  return last_read_;
}

ReadNumber Replica::get_confirmed_read() const {
  const auto* leader = std::get_if<Leader>(&role_);
  return leader != nullptr ? leader->get_confirmed_read() : 0;
}

FollowerFlags Replica::get_follower_flags(PeerIndex peer, TimePoint now) const {
  if (!get_leader_term()) {
    return 0;
  }
  const FollowerProgress& follower = std::get<Leader>(role_).get_follower(peer);
  return follower.is_healthy(now) ? follower.get_flags() : 0;
}

const LinkReport* Replica::find_follower_link_report(PeerIndex peer, TimePoint now) const {
  if (!get_leader_term()) {
    return nullptr;
  }
  const FollowerProgress& follower = std::get<Leader>(role_).get_follower(peer);
  return follower.is_healthy(now) ? &follower.get_link_report() : nullptr;
}

bool Replica::has_follower_replied(PeerIndex peer, TimePoint time) const {
  const auto* leader = std::get_if<Leader>(&role_);
  return leader != nullptr && leader->get_follower(peer).get_reply_time() >= time;
}

bool Replica::is_slow_leader() const {
  return get_leader_term() && std::get<Leader>(role_).has_slow_disk();
}

bool Replica::transfer_leadership(TimePoint now, std::optional<PeerIndex> successor) {
  if (!get_leader_term() || get_status().healthy_replica_count < get_majority_size(config_)) {
    return false;
  }
  start_transfer(std::get<Leader>(role_), successor, now);
  return true;
}

void Replica::start_transfer(Leader& leader, std::optional<PeerIndex> successor, TimePoint now) {
  required_successor_ = successor;
  transfer_deadline_ = now + kMaxElectionTimeout + config_.round_trip;
  advance_leader(leader, now);
}

void Replica::begin_drain(TimePoint now) {
  if (std::exchange(is_draining_, true)) {
    return;
  }
  election_.disable_campaigns(now);
  if (auto* leader = std::get_if<Leader>(&role_)) {
    start_transfer(*leader, std::nullopt, now);
  }
}

bool Replica::is_drained() const { return is_draining_ && !transfer_deadline_; }

std::vector<NodeId> Replica::list_unhealthy_followers() const {
  std::vector<NodeId> ids;
  const auto* leader = std::get_if<Leader>(&role_);
  for (PeerIndex peer = 0; leader != nullptr && peer < get_peer_count(); ++peer) {
    if (!leader->get_follower(peer).is_healthy(advance_time_)) {
      ids.push_back(get_peer_id(peer));
    }
  }
  return ids;
}

ReplicaStatus Replica::get_status() const {
  ReplicaStatus status = {.is_initialized = writer_.get_durable_index() > 0,
                          .is_ready = recovery_.is_ready(),
                          .term = writer_.get_term(),
                          .commit_index = log_.get_commit_index(),
                          .clock_skew_us = clock_.get_skew_us(),
                          .replica_count = config_.replica_count};
  status.is_ready = status.is_ready && store_.get_condition() == StoreCondition::kIntact;
  if (std::holds_alternative<Leader>(role_)) {
    status.state = RaftState::kLeader;
    status.healthy_replica_count =
        config_.replica_count - static_cast<std::uint32_t>(list_unhealthy_followers().size());
  } else if (std::holds_alternative<Follower>(role_)) {
    status.state = election_.is_campaigning() ? RaftState::kCandidate : RaftState::kFollower;
  } else if (std::holds_alternative<Fenced>(role_)) {
    status.state = RaftState::kFenced;
    status.is_ready = false;
  }
  return status;
}

}  // namespace tallytree::raft
