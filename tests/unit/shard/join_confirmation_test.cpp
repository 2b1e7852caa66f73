// Only a shard's current leader can verify the root's log.
#include <gtest/gtest.h>

#include "protocol/root/leader/loss_detector.h"
#include "protocol/shard/leader/shard_leader.h"
#include "unit/raft/scripted_replica.h"
#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

class JoinConfirmationTest : public testing::Test,
                             public DownlinkHandler,
                             public UplinkHandler,
                             public CpuEnvironment {
 public:
  JoinConfirmationTest() {
    node.recover_unchanged();
    node.establish_leader();
  }

  void handle_run(const ReceivedRun& /*run*/, TimePoint /*now*/) override {}
  void handle_answer(const Origin& /*origin*/, ByteView /*request*/,
                     const Answer& /*answer*/) override {}

  [[nodiscard]] bool has_sent_confirmation(ShardLeader& leader) {
    (void)leader.flush();
    for (Decoder decoder(root.get_outgoing_messages()); !decoder.is_empty();) {
      if (std::holds_alternative<JoinConfirmation>(decoder.read<ShardMessage>())) {
        return true;
      }
    }
    return false;
  }

  raft::ScriptedReplica node{raft::make_disk(1, {1})};
  Downlink children{*this, *this};
  Uplink root{{.id = {Role::kShard, 0, 0}}, *this, *this};
};

TEST_F(JoinConfirmationTest, FollowsAReadIndexThatStartsAfterTheJoinReply) {
  ShardState state;
  ShardLeader leader({*this, *node.replica, state, children, root}, 0, 2, node.now);
  (void)leader.flush();
  const raft::ReadNumber earlier_read = node.replica->request_read();
  node.run_step();
  const auto join = std::get<Join>(Decoder(root.get_outgoing_messages()).read<ShardMessage>());
  leader.handle_root_messages(encode(RootMessage(JoinReply{.join_id = join.join_id})));
  node.run_step();

  node.receive_reply(1, {.read_number = earlier_read});
  EXPECT_FALSE(has_sent_confirmation(leader));
  node.receive_reply(1, {.read_number = earlier_read + 1});
  EXPECT_TRUE(has_sent_confirmation(leader));
}

TEST_F(JoinConfirmationTest, JoinNamesTheKeysWhoseSeatsAnEarlierReleaseMayHaveShown) {
  constexpr SaleId kSaleId = 7;
  ShardState state;
  for (const ShardOperation& operation :
       std::vector<ShardOperation>{CreateLedger{kSaleId}, LoggedClaim{kSaleId, 1, "old"},
                                   TrackChanges{kSaleId}, LoggedClaim{kSaleId, 1, "new"}}) {
    state.apply_entry({1, 1, share_bytes(encode_shard_entry(operation))});
  }
  ShardLeader leader({*this, *node.replica, state, children, root}, 0, 2, node.now);
  (void)leader.flush();
  const auto join = std::get<Join>(Decoder(root.get_outgoing_messages()).read<ShardMessage>());
  ASSERT_EQ(join.deliverable_lengths.size(), 1);
  EXPECT_EQ(join.deliverable_lengths.front().length, LedgerIndex(1));
}

TEST_F(JoinConfirmationTest, VerifiesTheLogOfTheRoot) {
  const RootState state;
  LossDetector detector(state, *node.replica, 1, node.now);
  detector.check_join(0, {});
  detector.check_watermark({}, node.now);
  EXPECT_TRUE(detector.is_checking());
  EXPECT_FALSE(node.replica->is_log_verified());

  detector.confirm_join(0);
  detector.check_watermark({}, node.now);
  EXPECT_FALSE(detector.is_checking());
  EXPECT_TRUE(node.replica->is_log_verified());
}

}  // namespace
}  // namespace tallytree
