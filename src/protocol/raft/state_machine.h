#pragma once

#include <memory>
#include <vector>

#include "protocol/raft/log_store.h"

namespace tallytree::raft {

// Builds a new state from snapshot pieces, in order. Destroying it before `finish` leaves the
// state machine unchanged.
class SnapshotLoader {
 public:
  virtual ~SnapshotLoader() = default;

  virtual void add_piece(ByteView piece) = 0;
  // Replaces the state machine's state with the loaded one.
  virtual void finish_loading() = 0;
};

class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a committed entry. Raft's own empty entries are not passed. Must not call the Replica.
  virtual void apply_entry(const LogEntry& entry) = 0;
  // Returns the current state as pieces of about 1 MiB at most. Bulk data is shared, not copied,
  // so the call is fast enough for the event loop.
  [[nodiscard]] virtual std::vector<SharedBytes> create_snapshot() const = 0;
  [[nodiscard]] virtual std::uint64_t estimate_snapshot_size() const = 0;
  // Returns the part of the snapshot that determines the delay of an erasure.
  [[nodiscard]] virtual std::uint64_t estimate_key_size() const { return estimate_snapshot_size(); }
  [[nodiscard]] virtual std::unique_ptr<SnapshotLoader> create_loader() = 0;
  // Increases whenever apply_entry deletes data that must also leave the disk.
  [[nodiscard]] virtual std::uint64_t get_deletion_count() const { return 0; }
};

}  // namespace tallytree::raft
