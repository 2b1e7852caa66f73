#include "raft/log.h"

#include <gtest/gtest.h>

#include "recording_state_machine.h"

namespace tallytree::raft {
namespace {

TEST(Log, CountsTheAllocationsOfSmallEntriesAgainstTheRetainedSize) {
  constexpr LogIndex kEntryCount = 10'000;
  constexpr std::uint64_t kRetainedSize = 100'000;
  // The entry, and the block that make_shared allocates for its command.
  constexpr std::uint64_t kMinMemorySize = sizeof(LogEntry) + sizeof(Bytes) + 2 * sizeof(void*);
  Log log;
  RecordingStateMachine state_machine;
  for (LogIndex index = 1; index <= kEntryCount; ++index) {
    log.append_entry({index, 1, share_bytes("x")});
  }
  log.raise_commit_index(kEntryCount);
  log.apply_entries(state_machine, kEntryCount, kEntryCount * kRetainedSize);
  log.discard_entries(kEntryCount, kRetainedSize);
  const std::uint64_t retained_count = kEntryCount - log.get_base().index;
  EXPECT_LE(retained_count * kMinMemorySize, kRetainedSize);
  EXPECT_GE(retained_count * kMinMemorySize, kRetainedSize / 2);
}

}  // namespace
}  // namespace tallytree::raft
