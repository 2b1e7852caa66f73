// The reference model of a LogStore's content.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/invariant.h"
#include "protocol/raft/log_store.h"

namespace tallytree::storage {

// Applies writes as log_store.h specifies, and checks the order of a replay's calls.
class StoreModel final : public raft::LogVisitor {
 public:
  void begin_snapshot(raft::LogIndex last_index, raft::Term last_term) override;
  void visit_snapshot_piece(SharedBytes piece) override;
  void end_snapshot() override;
  void abandon_snapshot() override;
  void visit_write(raft::LogWrite write) override;

  void apply_write(const raft::LogWrite& write);
  void apply_compaction(const raft::Snapshot& snapshot);

  [[nodiscard]] raft::LogIndex get_last_index() const;
  // Equal states have equal descriptions.
  [[nodiscard]] std::string describe_state() const;

  raft::HardState hard_state;
  raft::LogIndex commit_index = 0;
  raft::Snapshot snapshot;
  std::vector<raft::LogEntry> entries;

 private:
  bool is_in_snapshot_ = false;
};

inline std::string describe_bytes(const SharedBytes& bytes) {
  return fmt::format("{}:{:x}", bytes.view.size(), std::hash<ByteView>()(bytes.view));
}

inline void StoreModel::begin_snapshot(raft::LogIndex last_index, raft::Term last_term) {
  TALLYTREE_ASSERT(get_last_index() == 0 && !is_in_snapshot_);
  snapshot = {last_index, last_term, {}};
  is_in_snapshot_ = true;
}

inline void StoreModel::visit_snapshot_piece(SharedBytes piece) {
  TALLYTREE_ASSERT(is_in_snapshot_);
  snapshot.pieces.push_back(std::move(piece));
}

inline void StoreModel::end_snapshot() { TALLYTREE_ASSERT(std::exchange(is_in_snapshot_, false)); }

inline void StoreModel::abandon_snapshot() {
  end_snapshot();
  snapshot = {};
}

inline void StoreModel::visit_write(raft::LogWrite write) {
  TALLYTREE_ASSERT(!is_in_snapshot_ && !write.installed_snapshot);
  apply_write(write);
}

inline void StoreModel::apply_write(const raft::LogWrite& write) {
  hard_state = write.hard_state.value_or(hard_state);
  if (write.installed_snapshot) {
    snapshot = *write.installed_snapshot;
    entries.clear();
  }
  if (!write.entries.empty()) {
    const raft::LogIndex first_index = write.entries.front().index;
    TALLYTREE_ASSERT(first_index > snapshot.last_index && first_index <= get_last_index() + 1);
    entries.resize(first_index - snapshot.last_index - 1);
    entries.insert(entries.end(), write.entries.begin(), write.entries.end());
  }
  commit_index = std::max({commit_index, write.commit_index, snapshot.last_index});
  TALLYTREE_ASSERT(commit_index <= get_last_index());
}

inline void StoreModel::apply_compaction(const raft::Snapshot& new_snapshot) {
  snapshot = new_snapshot;
  commit_index = std::max(commit_index, snapshot.last_index);
  std::erase_if(entries, [&](const auto& entry) { return entry.index <= snapshot.last_index; });
}

inline raft::LogIndex StoreModel::get_last_index() const {
  return snapshot.last_index + entries.size();
}

inline std::string StoreModel::describe_state() const {
  TALLYTREE_ASSERT(!is_in_snapshot_);
  std::string text = fmt::format("term {} vote {} commit {} snapshot {}/{}", hard_state.term,
                                 hard_state.voted_for ? int{*hard_state.voted_for} : -1,
                                 commit_index, snapshot.last_index, snapshot.last_term);
  for (const Incarnation& incarnation : hard_state.incarnations) {
    text += fmt::format(" incarnation {}/{}", incarnation.number, incarnation.tie_breaker);
  }
  text += fmt::format(" reserved term {}", hard_state.reserved_term);
  for (const SharedBytes& piece : snapshot.pieces) {
    text += " piece " + describe_bytes(piece);
  }
  for (const raft::LogEntry& entry : entries) {
    text += fmt::format(" entry {}/{} {}", entry.index, entry.term, describe_bytes(entry.command));
  }
  return text;
}

}  // namespace tallytree::storage
