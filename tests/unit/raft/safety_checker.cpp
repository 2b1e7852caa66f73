#include "safety_checker.h"

#include <fmt/core.h>

#include <algorithm>

namespace tallytree::raft {
namespace {

bool contains_entry(const MemoryLogStore::Disk& disk, const AppliedEntry& entry) {
  return entry.index <= disk.get_base_index() ||
         (entry.index <= disk.get_last_index() &&
          disk.entries[entry.index - disk.get_base_index() - 1].term == entry.term);
}

LogPosition get_last_position(const MemoryLogStore::Disk& disk) {
  if (!disk.entries.empty()) {
    return {disk.entries.back().term, disk.entries.back().index};
  }
  return {disk.snapshot ? disk.snapshot->last_term : 0, disk.get_base_index()};
}

}  // namespace

void SafetyChecker::check_leader(Term term, std::uint64_t process_id) {
  if (leaders_.try_emplace(term, process_id).first->second != process_id) {
    throw PropertyViolation(fmt::format("election safety: term {} has two leaders", term));
  }
}

void SafetyChecker::check_vote(ReplicaIndex voter, Term term, ReplicaIndex candidate) {
  if (votes_.try_emplace({voter, term}, candidate).first->second != candidate) {
    throw PropertyViolation(
        fmt::format("vote uniqueness: replica {} voted twice in term {}", voter, term));
  }
}

void SafetyChecker::record_crash(ReplicaIndex replica) {
  lowest_answers_.at(replica).reset();
  std::erase_if(votes_, [replica](const auto& vote) { return vote.second == replica; });
}

void SafetyChecker::forget_votes(ReplicaIndex voter) {
  std::erase_if(votes_, [voter](const auto& vote) { return vote.first.first == voter; });
}

void SafetyChecker::check_applied_entry(std::size_t offset, const AppliedEntry& entry) {
  if (offset == history_.size()) {
    history_.push_back(entry);
  } else if (history_.at(offset) != entry) {
    throw PropertyViolation(fmt::format(
        "state machine safety: applied index {} of term {}, expected index {} of term {}",
        entry.index, entry.term, history_[offset].index, history_[offset].term));
  }
}

void SafetyChecker::check_disks(const Disks& disks,
                                const std::array<bool, kMaxReplicaCount>& is_lost) const {
  const Term term = leaders_.empty() ? 0 : leaders_.rbegin()->first;
  std::size_t entry_copy_count = 0;
  std::size_t term_copy_count = 0;
  for (ReplicaIndex replica = 0; replica < disks.size(); ++replica) {
    const MemoryLogStore::Disk& disk = *disks.at(replica);
    if (is_lost.at(replica) || history_.empty() || contains_entry(disk, history_.back())) {
      ++entry_copy_count;
    }
    if (is_lost.at(replica) || disk.hard_state.term >= term) {
      ++term_copy_count;
    }
  }
  if (entry_copy_count <= disks.size() / 2) {
    throw PropertyViolation(fmt::format("commit durability: applied index {} is on {} disks",
                                        history_.back().index, entry_copy_count));
  }
  for (ReplicaIndex candidate = 0; candidate < disks.size(); ++candidate) {
    if (is_lost.at(candidate) || history_.empty() ||
        contains_entry(*disks.at(candidate), history_.back())) {
      continue;
    }
    std::size_t vote_count = 0;
    for (ReplicaIndex voter = 0; voter < disks.size(); ++voter) {
      if (!is_lost.at(voter) &&
          get_last_position(*disks.at(candidate)) >= get_last_position(*disks.at(voter)) &&
          ++vote_count > disks.size() / 2) {
        throw PropertyViolation(
            fmt::format("leader completeness: replica {} lacks applied index {} and can be elected",
                        candidate, history_.back().index));
      }
    }
  }
  if (term_copy_count <= disks.size() / 2) {
    throw PropertyViolation(fmt::format(
        "election durability: term {} has a leader and is on {} disks", term, term_copy_count));
  }
}

void SafetyChecker::check_read(std::size_t entry_count_at_start, std::size_t visible_entry_count) {
  if (visible_entry_count < entry_count_at_start) {
    throw PropertyViolation(
        fmt::format("read linearizability: a read saw {} entries, and {} preceded it",
                    visible_entry_count, entry_count_at_start));
  }
}

void SafetyChecker::record_recovery_answer(ReplicaIndex replica, LogPosition last) {
  std::optional<LogPosition>& lowest_answer = lowest_answers_.at(replica);
  lowest_answer = std::min(lowest_answer.value_or(last), last);
}

void SafetyChecker::check_unready_vote(ReplicaIndex replica,
                                       const MemoryLogStore::Disk& disk) const {
  if (get_last_position(disk) < lowest_answers_.at(replica).value_or(LogPosition{})) {
    throw PropertyViolation(
        fmt::format("abstention: replica {} voted while behind all answers", replica));
  }
}

}  // namespace tallytree::raft
