#pragma once

#include <algorithm>
#include <vector>

#include "protocol/wire/root_messages.h"

namespace tallytree {

// The log entries that have changed a ledger in a way that the root's blocks do not show: a void,
// or a new HoldStatus. Logs that share an entry share all earlier ones, so the last entry of each
// term stands for the others. Stored in snapshots.
struct ChangeHistory {
  // Entries are added in log order. Precondition: is_enabled.
  void add_entry(const EntryId& entry) {
    if (last_entries.empty() || last_entries.back().term != entry.term) {
      last_entries.emplace_back();
    }
    last_entries.back() = entry;
  }
  [[nodiscard]] bool has_entries() const { return !last_entries.empty(); }
  [[nodiscard]] bool contains(const EntryId& entry) const {
    return std::any_of(last_entries.begin(), last_entries.end(), [&entry](const EntryId& last) {
      return last.term == entry.term && last.index >= entry.index;
    });
  }

  // Set by TrackChanges. Replicas agree on no earlier entry, since a snapshot may have replaced it.
  bool is_enabled = false;
  std::vector<EntryId> last_entries;
  // The length of the ledger at TrackChanges, and so of the keys that an earlier release logged.
  LedgerIndex initial_length = 0;
};

}  // namespace tallytree
