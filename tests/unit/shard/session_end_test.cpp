// The root tells a shard leader that it has been replaced.
#include <gtest/gtest.h>

#include "protocol/root/leader/shard_sessions.h"
#include "protocol/shard/leader/shard_leader.h"
#include "unit/raft/scripted_replica.h"
#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

constexpr raft::Term kTerm = 2;
// Downlink numbers its first connections from 0.
constexpr LinkKey kFirstLink = 0;
constexpr LinkKey kSecondLink = 1;

class SessionEndTest : public testing::Test,
                       public DownlinkHandler,
                       public UplinkHandler,
                       public CpuEnvironment {
 public:
  SessionEndTest() {
    node.recover_unchanged();
    node.establish_leader();
    root_links.handle_connect({Role::kShard, 0, 0});
    root_links.handle_connect({Role::kShard, 0, 1});
    EXPECT_TRUE(sessions.start_session(0, kFirstLink, kTerm));
  }

  void handle_run(const ReceivedRun& /*run*/, TimePoint /*now*/) override {}
  void handle_answer(const Origin& /*origin*/, ByteView /*request*/,
                     const Answer& /*answer*/) override {}

  // Passes the root's messages for the first link to a leader of kTerm.
  bool is_leader_replaced() {
    ShardLeader leader({*this, *node.replica, state, children, root}, 0, kTerm, node.now);
    (void)leader.flush();
    const auto join = Decoder(root.get_outgoing_messages()).read<ShardMessage>();
    leader.handle_root_messages(
        encode(RootMessage(JoinReply{.join_id = std::get<Join>(join).join_id})));
    EXPECT_TRUE(leader.is_serving());
    leader.handle_root_messages(root_links.get_outgoing_messages(kFirstLink));
    return leader.is_replaced();
  }

  raft::ScriptedReplica node{raft::make_disk(1, {1})};
  ShardState state;
  Downlink children{*this, *this};
  Uplink root{{.id = {Role::kShard, 0, 0}}, *this, *this};
  Downlink root_links{*this, *this};
  ShardSessions sessions{root_links};
};

TEST_F(SessionEndTest, JoinOfALaterTermReplacesTheLeader) {
  EXPECT_TRUE(sessions.start_session(0, kSecondLink, kTerm + 1));
  EXPECT_TRUE(is_leader_replaced());
}

TEST_F(SessionEndTest, JoinOfAnEarlierTermDoesNot) {
  EXPECT_FALSE(sessions.start_session(0, kSecondLink, kTerm - 1));
  EXPECT_FALSE(is_leader_replaced());
}

}  // namespace
}  // namespace tallytree
