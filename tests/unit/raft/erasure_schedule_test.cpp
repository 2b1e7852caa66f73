#include "protocol/raft/erasure_schedule.h"

#include <gtest/gtest.h>

#include <limits>

namespace tallytree::raft {
namespace {

constexpr std::uint64_t kMebibyte = std::uint64_t{1} << 20U;

// Every entry is a deletion.
class DeletingStateMachine final : public StateMachine {
 public:
  void apply_entry(const LogEntry& /*entry*/) override { ++deletion_count_; }
  [[nodiscard]] std::vector<SharedBytes> create_snapshot() const override { return {}; }
  [[nodiscard]] std::uint64_t estimate_snapshot_size() const override { return 0; }
  [[nodiscard]] std::unique_ptr<SnapshotLoader> create_loader() override { return nullptr; }
  [[nodiscard]] std::uint64_t get_deletion_count() const override { return deletion_count_; }
  [[nodiscard]] std::uint64_t estimate_key_size() const override { return key_size; }

  std::uint64_t key_size = 0;

 private:
  std::uint64_t deletion_count_ = 0;
};

class ErasureScheduleTest : public testing::Test {
 protected:
  void append_deletion() { log.append_entry({log.get_last_index() + 1, 1, share_bytes("delete")}); }
  void append_empty_entry(LogIndex index) { log.append_entry({index, 2, {}}); }
  void apply_entries(LogIndex last_index) {
    log.raise_commit_index(last_index);
    log.apply_entries(state_machine, last_index, std::numeric_limits<std::uint64_t>::max());
  }
  void apply_deletion(std::uint64_t key_size, Duration time) {
    append_deletion();
    apply_entries(log.get_last_index());
    state_machine.key_size = key_size;
    schedule.observe_deletions(TimePoint(time));
  }
  [[nodiscard]] bool is_due(Duration time) const {
    return schedule.is_compaction_due(TimePoint(time));
  }

  Log log;
  DeletingStateMachine state_machine;
  ErasureSchedule schedule{log, state_machine};
};

TEST_F(ErasureScheduleTest, DelayGrowsWithTheSnapshot) {
  schedule.observe_deletions({});
  EXPECT_FALSE(is_due(1h));
  apply_deletion(100 * kMebibyte, 0s);
  EXPECT_FALSE(is_due(104s));
  EXPECT_TRUE(is_due(105s));
  schedule.record_compaction();
  EXPECT_FALSE(is_due(1h));
}

TEST_F(ErasureScheduleTest, DeletionOfTheLargestSaleShortensTheDelay) {
  apply_deletion(100 * kMebibyte, 0s);
  apply_deletion(0, 1s);
  EXPECT_TRUE(is_due(6s));
}

TEST_F(ErasureScheduleTest, ContinuousDeletionsWriteAtMostOneMebibytePerSecond) {
  int compaction_count = 0;
  for (Duration time = 0s; time < 1100s; time += 1s) {
    // The last entry is never applied, as under load.
    append_deletion();
    apply_entries(log.get_last_index() - 1);
    state_machine.key_size = 100 * kMebibyte;
    schedule.observe_deletions(TimePoint(time));
    if (is_due(time)) {
      schedule.record_compaction();
      ++compaction_count;
    }
  }
  EXPECT_EQ(compaction_count, 10);
}

TEST_F(ErasureScheduleTest, WaitsForEntriesThatMayShareAWriteWithTheDeletion) {
  append_deletion();
  append_empty_entry(2);
  apply_entries(1);
  schedule.observe_deletions({});
  schedule.record_compaction();
  EXPECT_FALSE(is_due(5s));
  apply_entries(2);
  EXPECT_TRUE(is_due(5s));
}

TEST_F(ErasureScheduleTest, ReplacedEntriesAreErased) {
  append_deletion();
  append_empty_entry(1);
  apply_entries(1);
  schedule.observe_deletions({});
  EXPECT_TRUE(is_due(5s));
}

}  // namespace
}  // namespace tallytree::raft
