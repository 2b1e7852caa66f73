#include <gtest/gtest.h>

#include "scripted_replica.h"

namespace tallytree::raft {
namespace {

constexpr std::uint64_t kCommandSize = 1000;

class RaftLeader : public testing::Test {
 protected:
  RaftLeader() {
    node.recover_unchanged();
    node.establish_leader();
  }

  ScriptedReplica node{make_disk(1, {1}),
                       {.batch_size = 2 * kCommandSize, .window_size = 6 * kCommandSize}};
};

class RaftFollower : public testing::Test {
 protected:
  RaftFollower() { node.recover_unchanged(); }

  void receive_append(const Append& append) {
    node.receive_frame(1, {.term = 2, .append = append});
  }

  ScriptedReplica node{make_disk(2, {1})};
};

TEST_F(RaftLeader, PacesFramesAndWritesByRound) {
  const Duration interval = ReplicaConfig{}.frame_interval;
  const WriteNumber first_write = node.store.get_submitted_write();
  constexpr int kRoundCount = 50;
  for (const TimePoint end = node.now + kRoundCount * interval; node.now < end;) {
    node.skip_time(interval / 10);
    const LogIndex submitted_index = node.store.get_disk().get_last_index();
    node.replica->handle_frame(
        make_replica_id(1),
        encode(Frame{.term = 2, .append_reply = AppendReply{.match_index = submitted_index}}),
        node.now);
    node.replica->advance_state(node.now);
    node.replica->propose_command("x");
    std::ignore = node.replica->request_read();
    std::ignore = node.replica->flush(node.now);
    node.store.complete_all_writes();
  }
  EXPECT_GE(node.sent_frames[1].size(), kRoundCount);
  EXPECT_LE(node.sent_frames[1].size(), kRoundCount + Pacer::kBurstCount);
  EXPECT_EQ(node.store.get_submitted_write() - first_write, node.sent_frames[1].size());
}

TEST_F(RaftLeader, SpendsNoFrameOrWriteOnTheCommitIndex) {
  const LogIndex index = node.replica->propose_command("x");
  node.run_step();
  node.complete_writes();
  node.sent_frames = {};

  node.receive_reply(1, {.match_index = index});
  node.run_for(kHeartbeatInterval / 2);

  EXPECT_EQ(node.get_status().commit_index, index);
  EXPECT_TRUE(node.sent_frames[1].empty());
  EXPECT_EQ(node.store.get_pending_write_count(), 0);
  node.run_for(kHeartbeatInterval / 2);
  EXPECT_EQ(node.take_message(1, &Frame::append).value().commit_index, index);
}

TEST_F(RaftLeader, PipelinesUpToTheWindow) {
  for (int count = 0; count < 20; ++count) {
    node.replica->propose_command(Bytes(kCommandSize, 'x'));
  }
  node.run_for(20ms);
  ASSERT_EQ(node.sent_frames[1].size(), 3);
  EXPECT_EQ(node.take_message(1, &Frame::append).value().entries.size(), 2);

  node.receive_reply(1, {.match_index = 4});
  EXPECT_EQ(node.take_message(1, &Frame::append).value().previous.index, 8);
}

TEST_F(RaftLeader, RewindsOnceForTheRejectionsOfOnePipeline) {
  node.replica->propose_command("x");
  node.run_step();
  const SequenceNumber sequence = node.take_message(2, &Frame::append).value().sequence;

  node.receive_reply(2, {.rejection = Rejection{sequence - 1, 1}});
  EXPECT_EQ(node.take_message(2, &Frame::append).value().previous.index, 1);
  node.receive_reply(2, {.rejection = Rejection{sequence, 1}});
  EXPECT_FALSE(node.take_message(2, &Frame::append));
}

TEST_F(RaftLeader, SendsNothingToAPeerWithABacklog) {
  node.environment.has_backlog[2] = true;
  node.replica->propose_command("x");
  node.run_for(2 * kHeartbeatInterval);
  EXPECT_TRUE(node.sent_frames[2].empty());
  EXPECT_GT(node.replica->flush(node.now), node.now);

  node.environment.has_backlog[2] = false;
  node.run_step();
  EXPECT_EQ(node.take_message(2, &Frame::append).value().entries.size(), 1);
}

TEST_F(RaftLeader, ReadDoesNotJoinAStartedRound) {
  const ReadNumber first_read = node.replica->request_read();
  EXPECT_EQ(node.replica->request_read(), first_read);
  node.run_step();
  const ReadNumber second_read = node.replica->request_read();
  node.run_step();
  EXPECT_LT(node.replica->get_confirmed_read(), first_read);

  node.receive_reply(1, {.read_number = first_read});
  EXPECT_EQ(node.replica->get_confirmed_read(), first_read);
  EXPECT_LT(node.replica->get_confirmed_read(), second_read);
  EXPECT_EQ(node.store.get_pending_write_count(), 0);
}

TEST_F(RaftLeader, ReadWaitsForCommittedEntriesAndApplyIsBounded) {
  LogIndex index = 0;
  for (int count = 0; count < 10; ++count) {
    index = node.replica->propose_command(Bytes(kCommandSize, 'x'));
  }
  node.run_step();
  node.complete_writes();
  node.receive_reply(1, {.match_index = index});
  EXPECT_EQ(node.state_machine.entries.size(), 3);
  EXPECT_EQ(node.replica->flush(node.now), node.now);

  const ReadNumber read = node.replica->request_read();
  node.run_step();
  node.receive_reply(1, {.read_number = read});
  EXPECT_LT(node.replica->get_confirmed_read(), read);
  node.run_for(5ms);
  EXPECT_EQ(node.replica->get_confirmed_read(), read);
}

TEST_F(RaftLeader, ReadsPendingRepliesAfterItsOwnPause) {
  node.skip_time(5s);
  node.run_step();
  node.receive_reply(1, {});
  node.run_for(kMinElectionTimeout);
  EXPECT_TRUE(node.replica->get_leader_term());

  node.run_for(kMaxElectionTimeout);
  EXPECT_FALSE(node.replica->get_leader_term());
}

TEST_F(RaftLeader, RejectsRepliesToWhatItNeverSent) {
  EXPECT_THROW(node.receive_reply(1, {.match_index = 99}), DecodeError);
  EXPECT_THROW(node.receive_reply(1, {.read_number = 99}), DecodeError);
  EXPECT_THROW(node.receive_frame(1, {.term = 2, .append = Append{}}), DecodeError);
  EXPECT_TRUE(node.replica->get_leader_term());
}

TEST_F(RaftFollower, AnswersAnAppendOnceWhenItIsDurable) {
  receive_append({.previous = {1, 1}});
  node.sent_frames = {};
  receive_append({.previous = {1, 1}, .entries = {{2, "x"}}});
  EXPECT_TRUE(node.sent_frames[1].empty());

  node.complete_writes();
  node.run_for(2 * kHeartbeatInterval);
  ASSERT_EQ(node.sent_frames[1].size(), 1);
  EXPECT_EQ(node.take_message(1, &Frame::append_reply).value().match_index, 2);
}

TEST_F(RaftFollower, SlowDiskDelaysNeitherReadsNorLiveness) {
  receive_append({.previous = {1, 1}});
  receive_append({.previous = {1, 1}, .entries = {{2, "x"}}});
  node.sent_frames = {};
  node.run_for(kHeartbeatInterval);
  EXPECT_EQ(node.take_message(1, &Frame::append_reply).value().match_index, 1);

  receive_append({.read_number = 5, .previous = {2, 2}});
  EXPECT_EQ(node.take_message(1, &Frame::append_reply).value().read_number, 5);
}

TEST_F(RaftFollower, DuplicateAppendTruncatesNothing) {
  receive_append({.previous = {1, 1}, .entries = {{2, "x"}, {2, "y"}}});
  receive_append({.previous = {1, 1}, .entries = {{2, "x"}}});
  node.complete_writes();
  EXPECT_EQ(node.store.get_disk().get_last_index(), 3);
}

TEST_F(RaftFollower, SyncOfAReplacedEntryDoesNotAcknowledgeItsReplacement) {
  receive_append({.previous = {1, 1}, .entries = {{2, "old"}}});
  const WriteNumber old_write = node.store.get_submitted_write();
  node.receive_frame(2, {.term = 3, .append = Append{.previous = {1, 1}, .entries = {{3, "new"}}}});

  node.store.complete_writes(old_write);
  node.run_for(kHeartbeatInterval);
  EXPECT_EQ(node.take_message(2, &Frame::append_reply).value().match_index, 1);
}

TEST_F(RaftFollower, ReadsPendingAppendsAfterItsOwnPause) {
  receive_append({.previous = {1, 1}});
  node.skip_time(5s);
  node.run_step();
  receive_append({.previous = {1, 1}});
  EXPECT_FALSE(node.take_message(2, &Frame::vote_request));
}

TEST_F(RaftFollower, IgnoresPreVotesWhileItHasALeader) {
  const Frame request = {.term = 2, .vote_request = VoteRequest{7, true, {2, 9}}};
  receive_append({.previous = {1, 1}});
  node.receive_frame(2, request);
  EXPECT_FALSE(node.take_message(2, &Frame::vote_grant));

  node.replica->handle_disconnect(make_replica_id(1), node.now);
  node.receive_frame(2, request);
  EXPECT_TRUE(node.take_message(2, &Frame::vote_grant));
  EXPECT_EQ(node.get_status().term, 2);
}

TEST_F(RaftFollower, MalformedFramesThrowAndChangeNoEntry) {
  receive_append({.commit_index = 2, .previous = {1, 1}, .entries = {{2, "x"}}});
  node.complete_writes();

  const std::vector<Append> appends = {
      {.previous = {3, 2}},
      {.previous = {0, 2}},
      {.previous = {2, LogIndex(~std::uint64_t{0})}},
      {.previous = {1, 2}},
      {.previous = {1, 1}, .entries = {{1, "conflicts with a committed entry"}}},
      {.previous = {2, 2}, .entries = {{1, "term decreases"}}},
      {.previous = {2, 2}, .entries = {{3, "term exceeds the frame's"}}},
      {.previous = {2, 9}, .entries = {{2, "x"}}, .snapshot = SnapshotPart{}},
      {.previous = {2, 9}, .snapshot = SnapshotPart{1, 1, 1, {"beyond total_piece_count"}}},
      {.previous = {2, 9}, .snapshot = SnapshotPart{1, 1, 0, {"bad piece"}}},
  };
  for (const Append& append : appends) {
    EXPECT_THROW(receive_append(append), DecodeError);
  }
  const Bytes frame = encode(
      Frame{.term = 2, .append = Append{.previous = {2, 2}}, .incarnations = node.incarnations});
  for (std::size_t size = 0; size < frame.size(); ++size) {
    EXPECT_THROW(node.replica->handle_frame(make_replica_id(1), frame.substr(0, size), node.now),
                 DecodeError);
  }
  for (const NodeId sender : {make_replica_id(0), make_replica_id(2), NodeId{Role::kShard, 0, 1}}) {
    EXPECT_THROW(node.replica->handle_frame(sender, frame, node.now), DecodeError);
  }
  node.run_step();
  EXPECT_EQ(node.state_machine.entries.size(), 2);
  EXPECT_EQ(node.store.get_pending_write_count(), 0);
}

TEST(RaftFrame, HeartbeatMatchesTheDocumentedBytes) {
  const Frame frame = {.term = 2,
                       .append = Append{.sequence = 7, .commit_index = 5, .previous = {2, 5}},
                       .incarnations = {{{1, 2}, {3, 4}, {5, 6}}},
                       .clock = {.wall_time = 9, .send_time_us = 3, .echoed_time_us = 1},
                       .majority_losses = {8, 6}};
  const Bytes expected =
      encode(Term{2}) + Bytes("\0\0\0\0\1", 5) +
      encode(SequenceNumber{7}, ReadNumber{0}, LogIndex{5}, Term{2}, LogIndex{5}) +
      Bytes(13, '\0') + encode(std::array<std::uint64_t, 10>{1, 2, 3, 4, 5, 6}) +
      encode(WallTime{9}, std::int64_t{0}, std::int64_t{3}, true, std::int64_t{1},
             std::uint8_t{3}) +
      encode(std::uint64_t{8}, std::uint64_t{6});
  EXPECT_EQ(encode(frame), expected);
}

TEST(RaftReplay, AppliesCommittedEntriesAndRetainsOnlyATail) {
  MemoryLogStore::Disk disk = make_disk(2, {1, 2, 2, 2, 2});
  disk.commit_index = 4;
  const std::weak_ptr<const void> first_command = disk.entries.front().command.owner;
  ScriptedReplica node(std::move(disk), {.retained_log_size = 100});
  EXPECT_EQ(node.state_machine.entries.size(), 4);
  EXPECT_EQ(first_command.use_count(), 1) << "only the store may hold the entry";
}

}  // namespace
}  // namespace tallytree::raft
