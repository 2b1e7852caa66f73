#pragma once

#include <algorithm>
#include <vector>

#include "protocol/wire/root_messages.h"

namespace tallytree {

// The log entries that have changed a ledger in a way that the root's blocks do not show: a void,
// a new HoldStatus, or a revoked gap. Logs that share an entry share all earlier ones, so the last
// entry of each term stands for the others.
struct ChangeHistory {
  // Entries are added in log order. Returns false if `entry` is the last one already. Precondition:
  // is_enabled.
  bool add_entry(const EntryId& entry) {
    if (has_entries() && last_entry.term != entry.term) {
      earlier_entries.push_back(last_entry);
    }
    return std::exchange(last_entry, entry) != entry;
  }

  [[nodiscard]] bool has_entries() const { return last_entry.index != 0; }

  [[nodiscard]] bool contains(const EntryId& entry) const {
    const auto covers_entry = [&entry](const EntryId& last) {
      return last.term == entry.term && last.index >= entry.index;
    };
    return covers_entry(last_entry) || std::ranges::any_of(earlier_entries, covers_entry);
  }

  EntryId last_entry;
  // Set by TrackChanges. Replicas agree on no earlier entry, since a snapshot may have replaced it.
  bool is_enabled = false;
  // The length of the ledger at TrackChanges, and so of the keys that an earlier release logged.
  LedgerIndex initial_length = 0;
  // The last entry of each term before that of last_entry.
  std::vector<EntryId> earlier_entries;
};

}  // namespace tallytree
