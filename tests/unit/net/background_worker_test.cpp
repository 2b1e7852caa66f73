#include "io/net/background_worker.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <stdexcept>
#include <vector>

namespace tallytree::net {
namespace {

TEST(BackgroundWorkerTest, RunsTasksInOrderOnAnotherThreadAndWakesTheLoop) {
  EventLoop loop;
  std::latch submission(1);
  std::vector<int> indexes;
  std::atomic<bool> is_complete = false;
  BackgroundWorker worker(loop);
  worker.submit_task([&submission] { submission.wait(); });
  for (int index = 0; index < 3; ++index) {
    worker.submit_task([&indexes, index] { indexes.push_back(index); });
  }
  worker.submit_task([&is_complete] { is_complete = true; });
  Timer timer(loop, [&submission] { submission.count_down(); });
  timer.set_timeout(10ms);
  const TimePoint start_time = loop.update_now();
  ASSERT_TRUE(loop.run_until([&is_complete] { return is_complete.load(); }, 60s));
  EXPECT_LT(loop.get_now() - start_time, 60s);
  EXPECT_EQ(indexes, std::vector({0, 1, 2}));
}

TEST(BackgroundWorkerTest, LoopRethrowsTheExceptionOfATask) {
  EventLoop loop;
  BackgroundWorker worker(loop);
  worker.submit_task([] { throw std::length_error("task failed"); });
  EXPECT_THROW(loop.run_until([] { return false; }, 60s), std::length_error);
}

}  // namespace
}  // namespace tallytree::net
