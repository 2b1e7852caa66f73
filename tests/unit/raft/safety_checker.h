#pragma once

#include <array>
#include <boost/container/static_vector.hpp>
#include <map>
#include <optional>
#include <stdexcept>
#include <utility>
#include <vector>

#include "protocol/raft/messages.h"
#include "recording_state_machine.h"
#include "support/memory_log_store.h"
#include "test_environment.h"

namespace tallytree::raft {

class PropertyViolation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Checks a group from outside: statuses, applied entries, frames and disks. Every method throws
// PropertyViolation, whose message starts with the name of the property.
class SafetyChecker {
 public:
  using Disks = boost::container::static_vector<const MemoryLogStore::Disk*, kMaxReplicaCount>;

  // Returns every entry that any replica has applied.
  [[nodiscard]] const std::vector<AppliedEntry>& get_history() const { return history_; }
  // Returns the number of terms that had a leader.
  [[nodiscard]] std::size_t get_election_count() const { return leaders_.size(); }

  // Election safety: at most one process leads a term.
  void check_leader(Term term, std::uint64_t process_id);
  // Vote uniqueness: a replica, over all its processes, votes for one running candidate in a term.
  void check_vote(ReplicaIndex voter, Term term, ReplicaIndex candidate);
  // Forgets the votes for `replica` and the recovery answers that it received.
  void record_crash(ReplicaIndex replica);
  void forget_votes(ReplicaIndex voter);
  // State machine safety: all replicas apply the same entries in the same order.
  void check_applied_entry(std::size_t offset, const AppliedEntry& entry);
  // Durability: the last applied entry and the last leader's term are on a majority of disks. A
  // disk that was lost counts until its replica is ready again. Leader completeness: no disk that
  // lacks that entry is up to date enough to win an election.
  void check_disks(const Disks& disks, const std::array<bool, kMaxReplicaCount>& is_lost) const;
  // ReadIndex linearizability: a read sees every entry that was applied anywhere before its start.
  static void check_read(std::size_t entry_count_at_start, std::size_t visible_entry_count);

  // Abstention: a replica does not vote while its log is behind all recovery answers.
  void record_recovery_answer(ReplicaIndex replica, LogPosition last);
  void check_unready_vote(ReplicaIndex replica, const MemoryLogStore::Disk& disk) const;

 private:
  std::vector<AppliedEntry> history_;
  std::map<Term, std::uint64_t> leaders_;
  std::map<std::pair<ReplicaIndex, Term>, ReplicaIndex> votes_;
  std::array<std::optional<LogPosition>, kMaxReplicaCount> lowest_answers_;
};

}  // namespace tallytree::raft
