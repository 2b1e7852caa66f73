#pragma once

#include <memory>
#include <vector>

#include "protocol/raft/state_machine.h"
#include "protocol/root/state/allocation.h"
#include "protocol/root/state/sale_catalog.h"

namespace tallytree {

// Everything that the root replicates. Only the functions of command_rules.h change it.
struct RootData {
  // Must be called when `allocation` is created, and when its SeatTransfers have changed.
  void update_size(Allocation& allocation);
  [[nodiscard]] std::vector<SharedBytes> create_snapshot() const;
  [[nodiscard]] std::uint64_t estimate_snapshot_size() const;
  // The loader replaces this object's contents.
  [[nodiscard]] std::unique_ptr<raft::SnapshotLoader> create_loader();

  SaleCatalog catalog;
  // Has every sale that is not deleted.
  AllocationMap allocations;
  // The estimated size of `allocations` in a snapshot.
  std::uint64_t allocation_size = 0;
  // For each sale whose latest requests have only repeated its settings: its control_version
  // before them. No change of its state can undo such a request.
  boost::unordered_flat_map<SaleId, std::uint64_t> state_versions;
  // For each sale in a tour that is not deleted: the hash_key of its CreateCommand, which
  // identifies the copies of that request.
  boost::unordered_flat_map<SaleId, HashKey> creation_keys;
  // By tour: the version of the last request that has changed or repeated its settings. Only that
  // request fences an edit, which the requests to the tour's sales could otherwise starve.
  boost::unordered_flat_map<TourId, std::uint64_t> settings_versions;
  // Counts the TickCommands and the changes of a sale to kOpen or kDeleted.
  RootTick tick;
  // See Watermark.
  std::uint64_t cut_count = 0;
  std::uint32_t change_count = 0;
  // The time of the blocks of the last CutCommand with has_increasing_time.
  WallTime increasing_time = 0;
  // Of the last SetShardCountCommand, or 0.
  std::uint8_t shard_count = 0;
  bool has_lost_commits = false;
  // Each shard has at most kStreamWindow assignments of a sale that it has not logged, which bounds
  // the work of a command and the wait of a read. Its next report continues the assignment.
  bool limits_assignments = false;
};

}  // namespace tallytree
