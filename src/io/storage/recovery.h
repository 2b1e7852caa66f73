#pragma once

#include <cstdint>

#include "io/storage/data_directory.h"
#include "io/storage/log_summary.h"
#include "protocol/raft/log_store.h"

namespace tallytree::storage {

struct RecoveredStore {
  LogSummary log;
  std::uint64_t snapshot_size = 0;
  LogPosition log_start;
  bool has_loss_mark = false;
};

// Passes the longest valid prefix of the stored state to `visitor` and syncs it. Durably removes
// everything after that prefix, so the next record belongs in a new segment. First creates the loss
// mark if it removes more than a crash can tear. Throws StorageError.
[[nodiscard]] RecoveredStore recover_store(const DataDirectory& directory,
                                           raft::LogVisitor& visitor);
// Passes the same to `visitor`, but changes and syncs nothing. Throws StorageError.
void read_store(const DataDirectory& directory, raft::LogVisitor& visitor);

}  // namespace tallytree::storage
