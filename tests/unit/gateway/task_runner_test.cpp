#include "protocol/gateway/task_runner.h"

#include <gmock/gmock.h>

#include <ctime>

#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

class TaskRunnerTest : public testing::Test,
                       public CpuEnvironment,
                       public UplinkHandler,
                       public ClientHandler {
 public:
  TaskRunnerTest() { runner.set_client_handler(*this); }

  void handle_answer(const Origin& /*origin*/, ByteView /*request*/,
                     const Answer& /*answer*/) override {}
  void handle_sale_change(const SaleRecord& /*record*/) override {}
  void complete_claim(RequestToken token, const ClaimResult& /*result*/) override {
    completed_tokens.push_back(token);
  }
  void complete_operation(RequestToken /*token*/, const OperationResult& /*result*/) override {}

  // Starts `count` tasks, the Nth at get_offset(N) after `now`, and lets them expire. Returns the
  // CPU time that this took.
  template <class GetOffset>
  std::clock_t measure_tasks(int count, GetOffset get_offset) {
    const std::clock_t start_time = std::clock();
    for (int index = 0; index < count; ++index) {
      (void)runner.start_task(index, true, now + get_offset(index));
    }
    now += 2 * kRequestTimeout;
    runner.advance_time(now);
    runner.flush();
    EXPECT_TRUE(runner.is_idle());
    return std::clock() - start_time;
  }

  Uplink uplink{{.id = {Role::kGateway, 0, 0}}, *this, *this};
  TaskRunner runner{uplink};
  TimePoint now{1h};
  std::vector<RequestToken> completed_tokens;
};

TEST_F(TaskRunnerTest, TasksExpireInTheOrderOfTheirStartTimes) {
  measure_tasks(4, [](int index) { return std::array{3ms, 1ms, 3ms, 2ms}.at(index); });
  EXPECT_THAT(completed_tokens, testing::ElementsAre(1, 3, 0, 2));
}

// After an opening, the shards return the same period's claims one shard after another.
TEST_F(TaskRunnerTest, StartingTasksOutOfOrderIsNotQuadratic) {
  constexpr int kShardCount = 3;
  constexpr int kCount = kMaxGatewayClaimCount;
  const std::clock_t ordered_time = measure_tasks(kCount, [](int index) { return index * 1ns; });
  const std::clock_t unordered_time =
      measure_tasks(kCount, [](int index) { return index % (kCount / kShardCount) * 1ns; });
  // The ratio is about 2 with a tree, and about 270 with a sorted sequence.
  EXPECT_LT(unordered_time, 50 * ordered_time);
}

TEST_F(TaskRunnerTest, ResumesWaitingBatchesOverSeveralFlushes) {
  constexpr std::size_t kBatchSize = kMaxRequestRunCount;
  constexpr std::size_t kBatchCount = 1600;
  const Bytes version = encode(runner.get_directory().get_version());
  std::size_t resumed_count = 0;
  for (std::size_t index = 0; index < kBatchCount; ++index) {
    const TaskPointer task = runner.start_task(index * kBatchSize, true, now);
    task->item_count = kBatchSize;
    runner.wait_for_directory(task, {.body = version}, [&, task, index] {
      EXPECT_EQ(resumed_count++, index);
      runner.dismiss_task(*task);
    });
  }
  while (resumed_count < kBatchCount) {
    const std::size_t previous_count = resumed_count;
    ASSERT_LE(runner.get_deadline(), now + 1us);
    runner.flush();
    ASSERT_GT(resumed_count, previous_count);
    EXPECT_LT((resumed_count - previous_count - 1) * kBatchSize, TaskRunner::kMaxResumedItemCount);
  }
  EXPECT_EQ(runner.get_deadline(), kNever);
}

}  // namespace
}  // namespace tallytree
