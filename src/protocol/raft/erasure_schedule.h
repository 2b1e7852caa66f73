#pragma once

#include <cstdint>
#include <deque>

#include "base/time.h"
#include "protocol/raft/log.h"
#include "protocol/wire/timing.h"

namespace tallytree::raft {

// Decides when a compaction must remove data from the store that the replica no longer has: what
// the state machine deleted, and entries that a later leader replaced. The delay grows with the
// size of the stored keys, which bounds the average write rate of these compactions, however often
// data is deleted. See journal/erasing-deleted-keys.md.
class ErasureSchedule {
 public:
  // Each kSnapshotSizePerSecond bytes of keys add one second to the delay.
  static constexpr std::uint64_t kSnapshotSizePerSecond = std::uint64_t{1} << 20U;

  // Both references must outlive this object.
  ErasureSchedule(const Log& log, const StateMachine& state_machine)
      : log_(log), state_machine_(state_machine) {}

  // Schedules an erasure if data was deleted or replaced since the last call.
  void observe_deletions(TimePoint now);
  [[nodiscard]] bool is_compaction_due(TimePoint now) const;
  // Must be called for every compaction at the applied index, whatever its cause.
  void record_compaction();

 private:
  struct Erasure {
    TimePoint deadline;
    // The store frees whole writes, and the write with the deleted data can extend to this index.
    LogIndex last_index = 0;
  };

  [[nodiscard]] bool is_applied(const Erasure& erasure) const;

  const Log& log_;
  const StateMachine& state_machine_;
  std::uint64_t deletion_count_ = 0;
  // In the order of their deletions. Invariant: the deadlines ascend.
  std::deque<Erasure> erasures_;
};

}  // namespace tallytree::raft
