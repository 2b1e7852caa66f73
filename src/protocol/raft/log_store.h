// The durable state of one replica, as Raft sees it. src/io/storage implements it on files.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "protocol/wire/incarnation.h"
#include "protocol/wire/raft_types.h"

namespace tallytree::raft {

// Numbers the writes that one process submits, from 1.
using WriteNumber = std::uint64_t;

// A majority loss is a time at which most replicas of a group had an incomplete log, so that a
// commit may be on no disk. Every replica stores the highest counts that it has seen.
struct MajorityLosses {
  std::uint64_t detected_count = 0;
  // See Replica::resolve_majority_loss.
  std::uint64_t resolved_count = 0;

  friend bool operator==(const MajorityLosses&, const MajorityLosses&) = default;
};

struct HardState {
  Term term = 0;
  // The replica that received this replica's vote in `term`.
  std::optional<std::uint8_t> voted_for;
  // The highest incarnation that this replica has seen of each id.
  GroupIncarnations incarnations{};
  // The highest term that a recovering replica has announced before it entered that term.
  Term reserved_term = 0;
  // The log may lack entries that this id has acknowledged: the disk was empty, damaged or provably
  // old, and the replica has not caught up since.
  bool is_log_incomplete = false;
  MajorityLosses majority_losses;
};

struct LogEntry {
  LogIndex index = 0;
  Term term = 0;
  SharedBytes command;
};

// The state machine after applying the entry (last_index, last_term).
struct Snapshot {
  LogIndex last_index = 0;
  Term last_term = 0;
  std::vector<SharedBytes> pieces;
};

// Applied in field order.
struct LogWrite {
  std::optional<HardState> hard_state;
  // A snapshot received from the leader. It replaces the stored snapshot and every entry.
  std::optional<Snapshot> installed_snapshot;
  // Consecutive entries. They replace the stored entries from entries.front().index on.
  std::vector<LogEntry> entries;
  // Every entry up to this index is committed and, after this write, in the store.
  LogIndex commit_index = 0;
  // The write holds the replica's whole state, with a hard state and a snapshot. It atomically
  // replaces the store's content and every earlier write. Only for a store that is kDamaged.
  bool is_repair = false;
};

enum class StoreCondition : std::uint8_t {
  kIntact,
  // Stored data is missing or corrupted. No further write becomes durable before a repair does.
  kDamaged,
  // A write with is_repair is submitted and not yet durable.
  kRepairing,
};

// Receives the stored state at startup: the snapshot if there is one, then the writes after it.
class LogVisitor {
 public:
  virtual ~LogVisitor() = default;

  virtual void begin_snapshot(LogIndex last_index, Term last_term) = 0;
  virtual void visit_snapshot_piece(SharedBytes piece) = 0;
  virtual void end_snapshot() = 0;
  // Replaces end_snapshot if the rest of the snapshot is damaged. The store then has no snapshot.
  virtual void abandon_snapshot() = 0;
  // `write` has no installed_snapshot and no entry at or below the snapshot's last_index.
  virtual void visit_write(LogWrite write) = 0;
};

// Only `replay` blocks. The driver flushes the node whenever get_durable_write advances or
// the store becomes kDamaged.
class LogStore {
 public:
  virtual ~LogStore() = default;

  // Called once, first. Everything that it passes to `visitor` is durable when it returns. A torn
  // or corrupted store yields an earlier valid state, possibly the empty one; the restart rule
  // treats that like an old disk. If the store can prove that it has lost a durable write, the last
  // hard state has is_log_incomplete.
  virtual void replay_log(LogVisitor& visitor) = 0;
  // Writes become durable in the order of submission.
  virtual WriteNumber submit_write(LogWrite write) = 0;
  [[nodiscard]] virtual WriteNumber get_durable_write() const = 0;
  [[nodiscard]] virtual StoreCondition get_condition() const = 0;
  // Returns the number of completed repairs.
  [[nodiscard]] virtual std::uint64_t get_repair_count() const = 0;

  // Stores `snapshot` without delaying writes, then erases the writes that it covers whole.
  // Preconditions: !is_compacting(), and the entry snapshot.last_index is committed and durable.
  virtual void start_compaction(Snapshot snapshot) = 0;
  [[nodiscard]] virtual bool is_compacting() const = 0;
  // Returns the bytes of the stored snapshot plus the log records that a restart would replay.
  [[nodiscard]] virtual std::uint64_t get_stored_size() const = 0;
};

}  // namespace tallytree::raft
