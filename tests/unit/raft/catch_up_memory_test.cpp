// The memory that a catch-up takes, on the leader and on the follower.
#include <gtest/gtest.h>

#include <algorithm>

#include "group_fixture.h"

namespace tallytree::raft {
namespace {

constexpr std::uint64_t kMib = std::uint64_t{1} << 20U;

struct TestAccount final : MemoryAccount {
  [[nodiscard]] std::uint64_t get_max_backlog_size() const override { return max_backlog_size; }
  void set_backlog_size(std::uint64_t size) override {
    peak_backlog_size = std::max(peak_backlog_size, size);
  }
  [[nodiscard]] bool is_nearly_exhausted() const override { return is_exhausted; }

  std::uint64_t max_backlog_size = kMib;
  std::uint64_t peak_backlog_size = 0;
  bool is_exhausted = false;
};

TEST(RaftCatchUpMemory, LeaderReportsItsBacklogAndKeepsItWithinTheLimit) {
  TestAccount account;
  account.max_backlog_size = 6 * kMib;
  TestGroup group(1,
                  {.retained_log_size = 4 * kMib, .window_size = kMib, .memory_account = &account});
  const ReplicaIndex leader = initialize_group(group);
  group.set_disk_stalled(get_peers(leader)[0], true);
  start_load(group, 2ms, kMib / 16);
  group.run_for(500ms);
  EXPECT_GT(account.peak_backlog_size, kMib);
  EXPECT_LE(account.peak_backlog_size, account.max_backlog_size);
}

// The leader retains 50 entries for a lagging follower, and twice the size of its last snapshot.
class RaftSnapshotAdmission : public testing::Test {
 protected:
  void write_entries(int count) {
    for (; count > 0; --count) {
      group.propose_command(leader, Bytes(100, 'x'));
      group.run_for(2ms);
    }
  }
  [[nodiscard]] std::size_t get_snapshot_count() const {
    return group.get_state(follower).loaded_snapshot_count;
  }
  bool wait_for_convergence(Duration timeout) {
    return group.run_until([this] { return group.is_converged(); }, timeout);
  }

  TestAccount account;
  TestGroup group{1,
                  {.retained_log_size = 3000,
                   .batch_size = 1000,
                   .window_size = 8000,
                   .memory_account = &account}};
  ReplicaIndex leader = initialize_group(group);
  ReplicaIndex follower = get_peers(leader)[0];
};

TEST_F(RaftSnapshotAdmission, FollowerLoadsNoSnapshotWhileOneIsUnstored) {
  group.set_disk_stalled(follower, true);
  write_entries(3000);
  EXPECT_EQ(get_snapshot_count(), 1);

  group.set_disk_stalled(follower, false);
  EXPECT_TRUE(wait_for_convergence(5s));
}

TEST_F(RaftSnapshotAdmission, FollowerDiscardsASnapshotThatExhaustsTheMemoryAndRetries) {
  group.replace_disk(follower, {});
  write_entries(500);
  group.start_replica(follower);
  group.run_for(100ms);
  account.is_exhausted = true;
  std::size_t sent_size = 0;
  group.frame_router = [&, route_frame = group.frame_router](ReplicaIndex from, ReplicaIndex to,
                                                             const Bytes& frame) {
    const std::optional<Append> append = decode_frame(frame).append;
    sent_size += append && append->snapshot && !append->snapshot->pieces.empty() ? frame.size() : 0;
    route_frame(from, to, frame);
  };
  const Term term = group.get_status(leader).term;
  group.run_for(10s);
  EXPECT_EQ(get_snapshot_count(), 0);
  // One window for each attempt.
  EXPECT_LT(sent_size, 100'000);

  account.is_exhausted = false;
  EXPECT_TRUE(wait_for_convergence(70s));
  EXPECT_EQ(get_snapshot_count(), 1);
  EXPECT_EQ(group.get_status(leader).term, term);
}

}  // namespace
}  // namespace tallytree::raft
