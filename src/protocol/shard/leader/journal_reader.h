// Expands the records of a ChangeJournal into the changes of their keys.
#pragma once

#include "protocol/shard/state/shard_state.h"
#include "protocol/tree/sale_directory.h"

namespace tallytree {

struct JournalSource {
  const ShardState& state;
  // Has at least the request's directory_version.
  const SaleDirectory& directory;
  // At least the version of each deletion in `directory` and `state`.
  std::uint64_t deletion_version = 0;
  // Bounds the records and keys that one request examines.
  std::uint32_t max_scan_count = 0;
};

struct JournalReading {
  // The encoded JournalPart.
  Bytes part;
  std::uint32_t scan_count = 0;
};

// Returns false if the answer ends before the journal's last record, and so is the same at a
// deposed leader.
[[nodiscard]] bool can_reach_end(const JournalSource& source, const JournalRequest& request);
// Returns nullopt if the request's start has expired. `buffer` is temporary storage. Precondition:
// the journal is enabled.
[[nodiscard]] std::optional<JournalReading> read_journal(const JournalSource& source,
                                                         const JournalRequest& request,
                                                         Bytes& buffer);

}  // namespace tallytree
