#include <gtest/gtest.h>

#include "protocol/replica/leader_policy.h"
#include "unit/raft/scripted_replica.h"

namespace tallytree {
namespace {

class HandoverTest : public testing::Test {
 protected:
  HandoverTest() {
    node.recover_unchanged();
    node.establish_leader();
    receive_reply_that_reaches_root();
  }

  void receive_reply_that_reaches_root() {
    node.receive_reply(1, {.match_index = 2, .is_electable = true, .flags = 1});
  }
  void run_without_root(Duration duration) {
    for (const TimePoint end = node.now + duration; node.now < end; node.run_step()) {
      EXPECT_GT(policy.flush({.has_lost_root = true}, node.now), node.now);
    }
  }

  raft::ScriptedReplica node{raft::make_disk(1, {1})};
  LeaderPolicy policy{*node.replica};
};

TEST_F(HandoverTest, TransfersToAFollowerThatStillReachesTheRoot) {
  run_without_root(40ms);
  receive_reply_that_reaches_root();
  run_without_root(30ms);
  EXPECT_TRUE(node.replica->get_leader_term());
  run_without_root(10ms);
  EXPECT_FALSE(node.replica->get_leader_term());
}

TEST_F(HandoverTest, IgnoresFlagsFromBeforeTheFailure) {
  run_without_root(200ms);
  EXPECT_TRUE(node.replica->get_leader_term());
}

}  // namespace
}  // namespace tallytree
