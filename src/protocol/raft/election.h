#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>

#include "protocol/raft/context.h"
#include "protocol/raft/leader_timeout.h"
#include "protocol/raft/recovery.h"
#include "protocol/raft/silence_timer.h"

namespace tallytree::raft {

// Campaigning and voting, for a replica that has recovered and does not lead.
class Election {
 public:
  // `recovery` must outlive this object.
  Election(const Context& context, const Recovery& recovery, TimePoint now);

  [[nodiscard]] bool is_campaigning() const { return pre_vote_id_ || candidacy_; }
  // Returns true if this replica has won the current term.
  [[nodiscard]] bool is_won() const;
  // Returns true if the peers' votes with `id` alone complete a quorum. Precondition: is_won().
  [[nodiscard]] bool have_voters_verification(VerificationId id) const;

  // Ends any campaign and restarts the election timeout.
  void reset_campaign(TimePoint now);
  void ignore_pre_votes(TimePoint now) {
    stickiness_end_time_ = now + kStickinessPeriod + context_.config.round_trip;
  }
  // Ends any campaign and prevents new ones.
  void disable_campaigns(TimePoint now);
  // Does nothing unless this replica may campaign.
  void start_pre_vote(TimePoint now);

  // This replica starts to lead.
  void handle_victory(TimePoint now);
  // A leader measures its own delays, so that it later has the same history as the other followers.
  void record_own_frame(const Frame& frame, TimePoint now);
  // Called for each frame of `peer`, of any term.
  void record_frame(PeerIndex peer, TimePoint now) {
    leader_timeout_.record_frame(get_replica_index(context_.config, peer), now);
  }
  // Forgets the leader, the candidacy and the unsent grants of the previous term or role.
  void clear_term_state();
  // `peer` leads the current term.
  void record_append(PeerIndex peer, bool is_loaded, TimePoint now);
  void handle_disconnect(PeerIndex peer, TimePoint now);
  // A later process has replaced the one of `peer`, whose vote no longer counts.
  void handle_replacement(PeerIndex peer, TimePoint now);
  void handle_resignation(const Resignation& resignation, TimePoint now);
  // `term` is the sender's, and at most the current term.
  void handle_request(PeerIndex peer, Term term, const VoteRequest& request, TimePoint now);
  void handle_grant(PeerIndex peer, Term term, const VoteGrant& grant, TimePoint now);
  void advance_state(TimePoint now);
  [[nodiscard]] TimePoint get_poll_time() const { return timer_.get_poll_time(); }

  [[nodiscard]] bool has_message(PeerIndex peer) const;
  void fill_frame(PeerIndex peer, Frame& frame, TimePoint now);

 private:
  // Lasts for the whole term, also during a later pre-vote, so a slow voter can still elect it.
  struct Candidacy {
    std::uint64_t election_id = 0;
    // The verification id in each peer's vote.
    std::array<std::optional<VerificationId>, kMaxPeerCount> votes{};
  };
  struct Peer {
    bool is_request_due = false;
    std::optional<VoteGrant> grant;
    // A pre-vote request that has arrived since the last contact with the leader.
    std::optional<VoteRequest> deferred_request;
  };

  [[nodiscard]] std::size_t count_votes() const;
  [[nodiscard]] bool has_quorum() const {
    return count_votes() >= get_quorum_peer_count(context_.config);
  }
  // Returns true if the log `last` of `peer` is better than this replica's, or equal and `peer`
  // comes first in ReplicaConfig::ranks.
  [[nodiscard]] bool is_outranked_by(PeerIndex peer, LogPosition last) const;
  [[nodiscard]] bool can_campaign(TimePoint now) const;
  [[nodiscard]] bool can_vote_for(LogPosition last) const;
  [[nodiscard]] bool can_send_grant(PeerIndex peer) const;
  void start_vote(TimePoint now);
  void record_vote(PeerIndex peer, TimePoint now);
  // `peer` leads the current term or has this replica's vote in it.
  void record_contact(PeerIndex peer, Duration timeout, TimePoint now);
  void handle_pre_vote_request(PeerIndex peer, const VoteRequest& request, TimePoint now);
  void handle_deferred_requests(TimePoint now);
  void forget_leader();
  void draw_timeout();

  const Context& context_;
  const Recovery& recovery_;
  Duration timeout_ = kMaxElectionTimeout;
  SilenceTimer timer_;
  LeaderTimeout leader_timeout_;
  PeerVector<Peer> peers_;
  std::optional<std::uint64_t> pre_vote_id_;
  std::optional<std::uint32_t> expired_timeout_us_;  // For VoteRequest.
  std::bitset<kMaxPeerCount> pre_votes_;             // For pre_vote_id_, in the current term.
  std::optional<Candidacy> candidacy_;
  std::optional<PeerIndex> leader_;  // Or the candidate that has this replica's vote.
  TimePoint stickiness_end_time_ = kImmediately;
  // A pre-vote has timed out since the last contact with a leader or a candidate.
  bool has_failed_pre_vote_ = false;
  bool is_disabled_ = false;
};

}  // namespace tallytree::raft
