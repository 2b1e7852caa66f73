#pragma once

#include <cstdint>
#include <optional>
#include <variant>

#include "base/pacer.h"
#include "protocol/raft/election.h"
#include "protocol/raft/erasure_schedule.h"
#include "protocol/raft/follower.h"
#include "protocol/raft/group_clock.h"
#include "protocol/raft/leader.h"
#include "protocol/raft/log_store.h"
#include "protocol/raft/recovery.h"
#include "protocol/raft/replica_config.h"
#include "protocol/raft/state_machine.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree::raft {

// One member of a Raft group. Performs no I/O and reads no clock. Not thread-safe.
// Calls StateMachine::apply_entry only from the constructor, handle_frame and advance_state.
class Replica {
 public:
  // Replays `store` into `state_machine`. The three references must outlive the replica. Throws
  // std::runtime_error if `store` belongs to a group of another size.
  Replica(const ReplicaConfig& config, Environment& environment, LogStore& store,
          StateMachine& state_machine, TimePoint now);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  // Creates the group, if this replica and all peers are empty. Idempotent.
  void request_bootstrap(TimePoint now);

  // Both ignore a `peer` outside the group.
  void handle_connect(NodeId peer, TimePoint now);
  void handle_disconnect(NodeId peer, TimePoint now);
  // Throws DecodeError if `frame` is malformed or `peer` is outside the group.
  void handle_frame(NodeId peer, ByteView frame, TimePoint now);
  // Returns this process's incarnation for its own id, the highest one seen for a peer, and the
  // unset one for any other id.
  [[nodiscard]] Incarnation get_incarnation(NodeId id) const;
  // A peer has seen `incarnation` of this replica's id. A higher one fences this process. Throws
  // DecodeError if it is out of range.
  void observe_own_incarnation(Incarnation incarnation, TimePoint now);
  // Processes completed writes and expired timers, and applies committed entries.
  void advance_state(TimePoint now);
  // Submits writes and sends the frames that pacing allows. Returns the time at which advance_state
  // and `flush` must be called next.
  [[nodiscard]] TimePoint flush(TimePoint now);

  // Returns the term while this replica leads and has applied an entry of that term. Once it has
  // returned another value, it never returns that term again.
  [[nodiscard]] std::optional<Term> get_leader_term() const;
  // Preconditions: get_leader_term(), and `command` is not empty. The entry is lost if another term
  // replaces it.
  LogIndex propose_command(Bytes command);
  // Starts a ReadIndex. Precondition: get_leader_term(). Calls between two rounds are merged.
  [[nodiscard]] ReadNumber request_read();
  // A read up to this number is confirmed: a quorum accepted this leader after the request, and
  // everything committed before the request is applied. Valid while get_leader_term() is unchanged.
  [[nodiscard]] ReadNumber get_confirmed_read() const;

  // Records whether other nodes have confirmed that this leader's log lacks no commit, which Raft
  // alone cannot know after the loss of two disks. Precondition: get_leader_term().
  void set_log_verified(bool is_verified);
  // A new leader's log is verified if it and its voters all have a log that descends from one
  // verification, and have not restarted since. Precondition: get_leader_term().
  [[nodiscard]] bool is_log_verified() const { return verification_id_ != 0; }

  // Returns true if the group has had a majority loss that no leader has resolved. Does not become
  // true while get_leader_term() is unchanged.
  [[nodiscard]] bool has_majority_loss() const;
  // Records that everything has durably stopped for which a lost commit matters. A later leader may
  // have to repeat that. Precondition: get_leader_term().
  void resolve_majority_loss();

  // These two change the ReplicaConfig.
  void set_ranks(const GroupRanks& ranks) { config_.ranks = ranks; }
  void set_round_trip(Duration round_trip) { config_.round_trip = round_trip; }
  [[nodiscard]] ReplicaRank get_own_rank() const { return config_.ranks.at(config_.id.index); }
  [[nodiscard]] ReplicaRank get_peer_rank(PeerIndex peer) const {
    return config_.ranks.at(get_replica_index(config_, peer));
  }

  [[nodiscard]] std::size_t get_peer_count() const { return raft::get_peer_count(config_); }
  [[nodiscard]] std::optional<PeerIndex> find_peer(NodeId id) const;
  [[nodiscard]] LogIndex get_last_index() const { return log_.get_last_index(); }
  [[nodiscard]] LogIndex get_applied_index() const { return log_.get_applied_index(); }
  [[nodiscard]] const GroupClock& get_clock() const { return clock_; }

  // A follower sends its flags to the leader with every reply. Raft does not interpret them.
  void set_own_flags(FollowerFlags flags) { own_flags_ = flags; }
  // Returns 0 unless get_leader_term() and the follower is healthy.
  [[nodiscard]] FollowerFlags get_follower_flags(PeerIndex peer, TimePoint now) const;
  // A follower sends its report with every reply too.
  void set_host_report(std::optional<HostReport> report) { host_report_ = report; }
  // Precondition: get_leader_term().
  [[nodiscard]] std::optional<HostReport> get_follower_host_report(PeerIndex peer) const {
    return std::get<Leader>(role_).get_follower(peer).get_host_report();
  }
  void set_link_report(LinkReport report) { link_report_ = std::move(report); }
  // Returns nullptr unless get_leader_term() and the follower is healthy.
  [[nodiscard]] const LinkReport* find_follower_link_report(PeerIndex peer, TimePoint now) const;
  // Returns true if this replica leads and a reply of the follower has arrived at or after `time`.
  [[nodiscard]] bool has_follower_replied(PeerIndex peer, TimePoint time) const;

  // Returns the followers that a leader's healthy_replica_count omits; none on other replicas.
  [[nodiscard]] std::vector<NodeId> list_unhealthy_followers() const;
  // Returns true if get_leader_term(), and a majority of followers have been syncing far faster.
  [[nodiscard]] bool is_slow_leader() const;

  // Starts a transfer of leadership, after which this replica may be elected again. Returns false,
  // with no effect, unless get_leader_term() and a quorum is healthy. Otherwise get_leader_term()
  // ends at once.
  bool transfer_leadership(TimePoint now, std::optional<PeerIndex> successor = std::nullopt);
  // Transfers leadership, if held, and stops campaigning.
  void begin_drain(TimePoint now);
  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] ReplicaStatus get_status() const;

 private:
  struct Recovering {};
  // A later process has this replica's id. No role follows this one.
  struct Fenced {};
  struct Link {
    bool is_connected = false;
    bool is_term_due = false;  // Any frame is due, if only for its term and incarnations.
    std::optional<Resignation> resignation;
    Pacer pacer;
  };

  [[nodiscard]] NodeId get_peer_id(PeerIndex peer) const;
  void merge_incarnations(const GroupIncarnations& incarnations, TimePoint now);
  void handle_recovery_messages(PeerIndex peer, const Frame& frame, TimePoint now);
  void handle_election_messages(PeerIndex peer, const Frame& frame, TimePoint now);
  void handle_replication_messages(PeerIndex peer, const Frame& frame, TimePoint now);
  void follow_verification(const Append& append, const GroupIncarnations& leader_incarnations);
  void adopt_term(Term term, TimePoint now);
  // Follows the term changes and the outcome of election_.
  void update_role(TimePoint now);
  void advance_leader(Leader& leader, TimePoint now);
  void start_transfer(Leader& leader, std::optional<PeerIndex> successor, TimePoint now);
  void resign_leadership(std::optional<PeerIndex> successor, const char* reason, TimePoint now);
  void compact_log(TimePoint now);
  // Returns the time of the next frame to `peer`, pacing included, or kNever.
  [[nodiscard]] TimePoint get_send_time(PeerIndex peer) const;
  void send_frame(PeerIndex peer, TimePoint now);
  [[nodiscard]] TimePoint get_poll_time() const;

  ReplicaConfig config_;
  LogStore& store_;
  Log log_;
  LogWriter writer_;
  CpuMeter cpu_meter_;
  Context context_;
  IncarnationTable incarnations_;
  Recovery recovery_;
  Election election_;
  GroupClock clock_{context_.environment, get_peer_count()};
  // A candidate is a Follower whose election_ is campaigning.
  std::variant<Recovering, Follower, Leader, Fenced> role_;
  PeerVector<Link> links_ = PeerVector<Link>(get_peer_count());
  ReadNumber last_read_ = 0;
  // Not stored, so that no old disk has it.
  VerificationId verification_id_ = 0;
  bool is_draining_ = false;
  // Set while a leader looks for a successor, and then until the successor leads.
  std::optional<TimePoint> transfer_deadline_;
  std::optional<PeerIndex> required_successor_;
  FollowerFlags own_flags_ = 0;
  std::optional<HostReport> host_report_;
  LinkReport link_report_;
  std::uint64_t snapshot_size_estimate_ = 0;
  TimePoint compaction_check_time_;
  LogIndex compacted_index_ = 0;
  ErasureSchedule erasures_{log_, context_.state_machine};
  TimePoint advance_time_;
  Bytes frame_buffer_;
};

}  // namespace tallytree::raft
