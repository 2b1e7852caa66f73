#pragma once

#include <cstdint>
#include <optional>

#include "protocol/raft/context.h"
#include "protocol/raft/incarnation_table.h"

namespace tallytree::raft {

// The recovery queries and the vote floor of the restart rule (docs/replication.md). The same
// query detects a majority loss, and tells the creator of the group that all peers are empty. The
// first set of answers only tells this process which incarnation to choose.
class Recovery {
 public:
  // `incarnations` must outlive this object.
  Recovery(const Context& context, IncarnationTable& incarnations)
      : context_(context), incarnations_(incarnations), peers_(get_peer_count(context.config)) {}

  // Returns true once enough peers have answered a query of this incarnation.
  [[nodiscard]] bool has_floor() const { return floor_.has_value(); }
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Returns true if the restart rule permits a vote for a log that ends at `last`, own or not.
  [[nodiscard]] bool permits_vote(LogPosition last) const;

  void request_bootstrap();
  void handle_connect(PeerIndex peer);
  void handle_query(PeerIndex peer, const RecoveryQuery& query, Incarnation sender);
  // `term` and `incarnations` are those of the answer's frame, and the latter are already merged.
  // Returns true if `answer` made this replica create the group's first entry.
  bool handle_answer(PeerIndex peer, Term term, const GroupIncarnations& incarnations,
                     const RecoveryAnswer& answer);
  // Updates readiness and repeats the query.
  void advance_state(TimePoint now);
  [[nodiscard]] TimePoint get_poll_time() const;

  [[nodiscard]] bool has_message(PeerIndex peer) const;
  void fill_frame(PeerIndex peer, Frame& frame);

 private:
  struct Peer {
    bool is_query_due = false;
    std::optional<LogPosition> answer;           // To the query with nonce_.
    std::optional<std::uint64_t> nonce_to_echo;  // Of the peer's own query.
    GroupIncarnations answer_incarnations{};
    bool is_recovering = false;      // As of `answer`.
    bool is_log_incomplete = false;  // As of `answer`.
    bool has_querier_incarnation = false;
  };

  [[nodiscard]] bool needs_answers() const { return !is_ready_ || is_bootstrap_requested_; }
  // Counts this replica, and the peers that have answered.
  [[nodiscard]] std::size_t count_complete_logs() const;
  [[nodiscard]] bool has_enough_answers(std::size_t answer_count) const;
  [[nodiscard]] bool are_answers_current() const;
  void record_majority_loss();
  [[nodiscard]] bool can_answer(PeerIndex peer) const;
  [[nodiscard]] bool can_query(PeerIndex peer) const;
  // Returns the term up to which an earlier process with this id may have voted.
  [[nodiscard]] Term choose_term() const;
  // Returns true if the answers may omit such a term.
  [[nodiscard]] bool needs_reservation() const;
  // Chooses a term above all of them, and starts a query that makes the peers store it.
  void reserve_term();
  void set_floor(LogPosition lowest_answer, LogPosition highest_answer);
  bool finish_bootstrap(LogPosition best_answer);

  const Context& context_;
  IncarnationTable& incarnations_;
  PeerVector<Peer> peers_;
  std::optional<std::uint64_t> nonce_;  // Set until enough peers have answered it.
  TimePoint query_time_ = kImmediately;
  Term query_term_ = 0;  // The highest known term when nonce_ was drawn.
  Term highest_answer_term_ = 0;
  Term own_reservation_ = 0;
  std::optional<LogPosition> floor_;
  // Each floor is sufficient by itself. Under load every new floor is ahead of a slow disk, so
  // readiness is measured against the lowest one.
  LogPosition lowest_floor_;
  LogPosition lowest_answer_;
  // Those of the last majority loss that this process has detected. Each loss starts a new process.
  GroupIncarnations loss_incarnations_{};
  bool is_ready_ = false;
  bool is_bootstrap_requested_ = false;
};

}  // namespace tallytree::raft
