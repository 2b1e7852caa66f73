#include "protocol/raft/erasure_schedule.h"

#include <algorithm>
#include <utility>

namespace tallytree::raft {

void ErasureSchedule::observe_deletions(TimePoint now) {
  const std::uint64_t count = state_machine_.get_deletion_count() + log_.get_truncation_count();
  if (std::exchange(deletion_count_, count) == count) {
    return;
  }
  const TimePoint deadline =
      now + kMinErasureDelay +
      std::chrono::seconds(state_machine_.estimate_key_size() / kSnapshotSizePerSecond);
  // The compaction for this deletion also covers the earlier ones.
  while (!erasures_.empty() && erasures_.back().deadline >= deadline) {
    erasures_.pop_back();
  }
  erasures_.push_back({deadline, log_.get_last_index()});
}

bool ErasureSchedule::is_compaction_due(TimePoint now) const {
  return !erasures_.empty() && now >= erasures_.front().deadline && is_applied(erasures_.front());
}

void ErasureSchedule::record_compaction() {
  while (!erasures_.empty() && is_applied(erasures_.front())) {
    erasures_.pop_front();
  }
}

bool ErasureSchedule::is_applied(const Erasure& erasure) const {
  return log_.get_applied_index() >= std::min(erasure.last_index, log_.get_last_index());
}

}  // namespace tallytree::raft
