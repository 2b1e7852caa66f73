#include "protocol/raft/election.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/wire/timing.h"

namespace tallytree::raft {

Election::Election(const Context& context, const Recovery& recovery, TimePoint now)
    : context_(context),
      recovery_(recovery),
      timer_(now, timeout_),
      peers_(get_peer_count(context.config)) {
  draw_timeout();
}

bool Election::is_won() const {
  // The hard state was written after the log that the vote request described.
  return has_quorum() && context_.writer.is_hard_state_durable();
}

bool Election::have_voters_verification(VerificationId id) const {
  return candidacy_ && std::cmp_greater_equal(std::ranges::count(candidacy_->votes, id),
                                              get_quorum_peer_count(context_.config));
}

std::size_t Election::count_votes() const {
  const auto is_cast = [](const std::optional<VerificationId>& vote) { return vote.has_value(); };
  return candidacy_ ? std::ranges::count_if(candidacy_->votes, is_cast) : 0;
}

bool Election::is_outranked_by(PeerIndex peer, LogPosition last) const {
  const auto get_order = [this](std::uint8_t index) {
    return std::pair(context_.config.ranks.at(index).position, index);
  };
  return std::pair(last, get_order(get_own_replica_index(context_.config))) >
         std::pair(context_.log.get_last(), get_order(get_replica_index(context_.config, peer)));
}

bool Election::can_campaign(TimePoint now) const {
  const LogPosition last = context_.log.get_last();
  return !is_disabled_ && last.index > 0 && recovery_.permits_vote(last) &&
         !context_.writer.is_stalled(now, kMinElectionTimeout);
}

bool Election::can_vote_for(LogPosition last) const {
  return last >= context_.log.get_last() && recovery_.permits_vote(last);
}

void Election::draw_timeout() {
  const auto range =
      static_cast<std::uint64_t>((kMaxElectionTimeout - kMinElectionTimeout).count());
  timeout_ = kMinElectionTimeout + context_.config.round_trip +
             Duration(context_.environment.generate_random() % range);
}

void Election::reset_campaign(TimePoint now) {
  has_failed_pre_vote_ = false;
  pre_vote_id_.reset();
  candidacy_.reset();
  timer_.restart_timer(now, timeout_ + leader_timeout_.get_margin(now));
}

void Election::disable_campaigns(TimePoint now) {
  is_disabled_ = true;
  reset_campaign(now);
}

void Election::forget_leader() {
  leader_.reset();
  expired_timeout_us_.reset();
  stickiness_end_time_ = kImmediately;
}

void Election::handle_deferred_requests(TimePoint now) {
  for (PeerIndex peer = 0; peer < peers_.size(); ++peer) {
    if (const auto request = std::exchange(peers_[peer].deferred_request, std::nullopt)) {
      handle_pre_vote_request(peer, *request, now);
    }
  }
}

void Election::start_pre_vote(TimePoint now) {
  if (!can_campaign(now)) {
    return;
  }
  if (!pre_vote_id_) {
    pre_vote_id_ = context_.environment.generate_random();
    pre_votes_.reset();
  }
  for (Peer& peer : peers_) {
    peer.is_request_due = true;
  }
}

void Election::start_vote(TimePoint now) {
  if (!can_campaign(now)) {
    return;
  }
  const Term term = context_.writer.get_term() + 1;
  context_.writer.set_hard_state({term, get_own_replica_index(context_.config)});
  clear_term_state();
  reset_campaign(now);
  candidacy_ = Candidacy{.election_id = context_.environment.generate_random()};
  ignore_pre_votes(now);
  for (Peer& peer : peers_) {
    peer.is_request_due = true;
  }
  spdlog::info("{}: candidate in term {}", format_node_id(context_.config.id), term);
}

void Election::handle_victory(TimePoint now) {
  reset_campaign(now);
  clear_term_state();
}

void Election::record_own_frame(const Frame& frame, TimePoint now) {
  const std::uint8_t index = get_own_replica_index(context_.config);
  leader_timeout_.record_frame(index, now);
  if (frame.append) {
    leader_timeout_.record_append(index, frame.append->is_loaded, now);
  }
}

void Election::clear_term_state() {
  // A pre-vote continues, but its voters may have voted for another replica in the new term.
  pre_votes_.reset();
  candidacy_.reset();
  forget_leader();
  draw_timeout();
  for (Peer& peer : peers_) {
    peer.grant.reset();
    peer.deferred_request.reset();
    peer.is_request_due = true;
  }
}

void Election::record_append(PeerIndex peer, bool is_loaded, TimePoint now) {
  const std::uint8_t index = get_replica_index(context_.config, peer);
  record_contact(peer, leader_timeout_.record_append(index, is_loaded, now), now);
}

void Election::record_vote(PeerIndex peer, TimePoint now) {
  record_contact(peer, leader_timeout_.get_candidate_timeout(now) + context_.config.round_trip,
                 now);
}

void Election::record_contact(PeerIndex peer, Duration timeout, TimePoint now) {
  reset_campaign(now);
  timer_.restart_timer(now, timeout);
  leader_ = peer;
  for (Peer& other : peers_) {
    other.deferred_request.reset();
    if (other.grant && other.grant->is_pre_vote) {
      other.grant.reset();
    }
  }
}

void Election::handle_disconnect(PeerIndex peer, TimePoint now) {
  peers_[peer] = {.is_request_due = true};
  leader_timeout_.handle_disconnect(get_replica_index(context_.config, peer));
  if (leader_ == peer) {
    forget_leader();
    start_pre_vote(now);
    handle_deferred_requests(now);
  }
}

void Election::handle_replacement(PeerIndex peer, TimePoint now) {
  if (candidacy_) {
    candidacy_->votes.at(peer).reset();
  }
  handle_disconnect(peer, now);
}

void Election::handle_resignation(const Resignation& resignation, TimePoint now) {
  forget_leader();
  if (resignation.action == Resignation::Action::kStartPreVote) {
    start_pre_vote(now);
  } else if (resignation.action == Resignation::Action::kStartVote) {
    start_vote(now);
  }
  handle_deferred_requests(now);
}

void Election::handle_request(PeerIndex peer, Term term, const VoteRequest& request,
                              TimePoint now) {
  if (request.is_pre_vote) {
    handle_pre_vote_request(peer, request, now);
    return;
  }
  const HardState state = context_.writer.get_hard_state();
  const std::uint8_t candidate = get_replica_index(context_.config, peer);
  // Only this process counts a candidate's vote for itself, so it can withdraw that vote to end a
  // split.
  const bool can_withdraw =
      candidacy_ && !has_quorum() && request.lacks_one_vote && is_outranked_by(peer, request.last);
  if (term != state.term || (state.voted_for.value_or(candidate) != candidate && !can_withdraw)) {
    return;
  }
  if (!can_vote_for(request.last)) {
    // The candidate has ended the previous term, and may be unable to win this one.
    if (!leader_ && context_.log.get_last() > request.last) {
      start_pre_vote(now);
    }
    return;
  }
  if (state.voted_for != candidate) {
    context_.writer.set_hard_state({term, candidate});
  }
  peers_[peer].grant = {.election_id = request.election_id, .is_pre_vote = false};
  record_vote(peer, now);
}

// A replica answers only once it has lost the leader itself. Of two replicas that have, exactly one
// yields: the one with the worse log, or with equal logs the later ReplicaRank. A grant does not
// restart the election timeout, so a requester that cannot receive does not delay the others. A
// replica whose pre-vote has failed may reach no majority, so it also grants one that it outranks.
void Election::handle_pre_vote_request(PeerIndex peer, const VoteRequest& request, TimePoint now) {
  if (leader_) {
    peers_[peer].deferred_request = request;
    // Every follower measures the leader's own stalls, so the shortest timeout covers them. The
    // rest of a longer one covers a single link, whose delay would not have reached the requester.
    if (request.expired_timeout_us) {
      timer_.limit_timeout(now, std::chrono::microseconds(*request.expired_timeout_us));
    }
    return;
  }
  const bool is_voting = std::any_of(peers_.begin(), peers_.end(), [](const Peer& other) {
    return other.grant && !other.grant->is_pre_vote;
  });
  if (now < stickiness_end_time_ || is_voting) {
    return;
  }
  const bool outranks_peer = can_campaign(now) && !is_outranked_by(peer, request.last) &&
                             (pre_vote_id_ || context_.log.get_last() > request.last);
  if (can_vote_for(request.last) && (!outranks_peer || has_failed_pre_vote_)) {
    pre_vote_id_ = outranks_peer ? pre_vote_id_ : std::nullopt;
    peers_[peer].grant = {.election_id = request.election_id, .is_pre_vote = true};
  } else if (outranks_peer) {
    start_pre_vote(now);
  }
}

void Election::handle_grant(PeerIndex peer, Term term, const VoteGrant& grant, TimePoint now) {
  if (term != context_.writer.get_term()) {
    return;
  }
  if (grant.is_pre_vote) {
    if (grant.election_id == pre_vote_id_ &&
        pre_votes_.set(peer).count() >= get_quorum_peer_count(context_.config)) {
      start_vote(now);
    }
  } else if (candidacy_ && grant.election_id == candidacy_->election_id) {
    const bool is_new = !std::exchange(candidacy_->votes.at(peer), grant.verification_id);
    if (has_quorum()) {
      pre_vote_id_.reset();
    } else if (is_new) {
      // A rival can now withdraw.
      for (PeerIndex other = 0; other < peers_.size(); ++other) {
        peers_[other].is_request_due = !candidacy_->votes.at(other);
      }
    }
  }
}

void Election::advance_state(TimePoint now) {
  if (!timer_.poll_expiry(now)) {
    return;
  }
  std::optional<std::uint32_t> expired_timeout_us;
  if (leader_) {
    expired_timeout_us = static_cast<std::uint32_t>(timer_.get_timeout() / 1us);
    spdlog::info("{}: replica {} is silent for {} ms", format_node_id(context_.config.id),
                 get_replica_index(context_.config, *leader_), timer_.get_timeout() / 1ms);
  }
  draw_timeout();
  timer_.restart_timer(now, timeout_);
  forget_leader();
  expired_timeout_us_ = expired_timeout_us;
  has_failed_pre_vote_ = has_failed_pre_vote_ || pre_vote_id_.has_value();
  pre_vote_id_.reset();
  // Otherwise a vote, possibly for itself, still waits for the disk.
  if (context_.writer.is_hard_state_durable()) {
    start_pre_vote(now);
  }
  handle_deferred_requests(now);
}

bool Election::can_send_grant(PeerIndex peer) const {
  const std::optional<VoteGrant>& grant = peers_[peer].grant;
  return grant && (grant->is_pre_vote || context_.writer.is_hard_state_durable());
}

bool Election::has_message(PeerIndex peer) const {
  return can_send_grant(peer) || (peers_[peer].is_request_due && is_campaigning());
}

void Election::fill_frame(PeerIndex peer, Frame& frame, TimePoint now) {
  if (can_send_grant(peer)) {
    frame.vote_grant = std::exchange(peers_[peer].grant, std::nullopt);
    if (frame.vote_grant && !frame.vote_grant->is_pre_vote) {
      record_vote(peer, now);
    }
  }
  if (!std::exchange(peers_[peer].is_request_due, false)) {
    return;
  }
  if (pre_vote_id_) {
    frame.vote_request = {*pre_vote_id_, true, context_.log.get_last(), false, expired_timeout_us_};
  } else if (candidacy_) {
    frame.vote_request = {candidacy_->election_id, false, context_.log.get_last(),
                          count_votes() + 1 == get_quorum_peer_count(context_.config)};
  }
}

}  // namespace tallytree::raft
