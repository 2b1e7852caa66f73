#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

class ChangeFeedTest : public testing::Test {
 protected:
  ChangeFeedTest() {
    cluster.run_operation(CreateSale{"sale", {.capacity = 10}});
    request.after =
        std::get<ChangePage>(cluster.run_operation(ReadChanges{JournalStart::kLatest}).value)
            .next_after;
  }

  TestCluster cluster;
  ReadChanges request{.start = JournalStart::kPosition};
};

TEST_F(ChangeFeedTest, LeaderWithoutAQuorumDoesNotReportTheEndOfItsJournal) {
  cluster.isolate_shard_leader();
  cluster.start_operation(request);
  cluster.run_for(raft::kHeartbeatInterval);
  EXPECT_TRUE(cluster.has_pending_request());
}

TEST_F(ChangeFeedTest, DrainEndsAWaitWithTheCursor) {
  request.max_wait = 30s;
  cluster.start_operation(request);
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.has_pending_request());
  cluster.get_gateway().begin_drain(cluster.get_time());
  cluster.run_for(100ms);
  EXPECT_TRUE(cluster.get_gateway().is_drained());
  EXPECT_EQ(std::get<ChangePage>(cluster.get_last_result().value).next_after.positions,
            request.after.positions);
}

}  // namespace
}  // namespace tallytree
