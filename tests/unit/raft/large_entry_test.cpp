// The logs that a leader of 0.3.0, whose entries had no size limit, can have left.
#include <gtest/gtest.h>

#include "scripted_replica.h"

namespace tallytree::raft {
namespace {

TEST(RaftLargeEntry, RestartDiscardsAnEntryThatNoFollowerCanHave) {
  MemoryLogStore::Disk disk = make_disk(3, {1, 2, 2, 3});
  disk.commit_index = 1;
  disk.entries[2].command = share_bytes(Bytes(kMaxCommandSize + 1, 'x'));
  ScriptedReplica node(disk);
  node.recover_with(3, {2, 2}, {2, 2});
  node.receive_frame(1, {.term = 3, .recovery_query = RecoveryQuery{7}});
  EXPECT_EQ(node.take_message(1, &Frame::recovery_answer).value().last, (LogPosition{2, 2}));

  node.establish_leader();
  EXPECT_EQ(node.state_machine.entries.size(), 2);
  // The new leader's barrier has replaced both entries.
  ASSERT_EQ(node.store.get_disk().get_last_index(), 3);
  EXPECT_EQ(node.store.get_disk().entries[2].term, 4);
}

TEST(RaftLargeEntry, LargestEntrySurvivesAndFitsACatchUpFrame) {
  // The commit index of a disk lags, so both entries may be committed.
  MemoryLogStore::Disk disk = make_disk(2, {1, 2, 2});
  disk.commit_index = 1;
  disk.entries[1].command = share_bytes(Bytes(ReplicaConfig().batch_size - 1024, 'x'));
  disk.entries[2].command = share_bytes(Bytes(kMaxCommandSize, 'y'));
  ScriptedReplica node(disk);
  node.recover_with(2, {2, 3}, {1, 1});
  node.elect_replica();
  node.complete_writes();

  const Append probe = node.take_message(2, &Frame::append).value();
  node.receive_reply(2, {.rejection = Rejection{probe.sequence, 1}});
  const Frame& frame = node.sent_frames[2].at(0);
  ASSERT_EQ(frame.append.value().entries.size(), 2);
  EXPECT_EQ(frame.append->entries[1].command.size(), kMaxCommandSize);
  EXPECT_LE(get_encoded_size(frame), kMaxFrameSize);
}

}  // namespace
}  // namespace tallytree::raft
