// The blocks that a root leader sends to a joining shard before its log is verified.
#include <gmock/gmock.h>

#include "protocol/root/leader/root_leader.h"
#include "unit/raft/scripted_replica.h"
#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WithheldBlocksTest : public testing::Test, public DownlinkHandler, public CpuEnvironment {
 public:
  // The shard has two blocks of one seat each, and has logged neither.
  WithheldBlocksTest() {
    node.recover_unchanged();
    node.establish_leader();
    state.apply_entry({1, 1,
                       share_bytes(root_format::encode_command(root_format::CreateCommand{
                           .name = "sale", .settings = {.capacity = 10}, .shard_count = 1}))});
    sale_id = state.get_directory().find_by_name("sale")->id;
    for (const SeatCount length : {1U, 2U}) {
      const Bytes section =
          encode(root_format::CutSection{0, encode(LedgerReport{sale_id, LedgerIndex(length)})});
      state.apply_entry(
          {raft::LogIndex(1 + length), 1,
           share_bytes(root_format::encode_command(root_format::CutCommand{0, section}))});
    }
    shards.handle_connect({Role::kShard, 0, 0});
  }

  void handle_run(const ReceivedRun& /*run*/, TimePoint /*now*/) override {}

  // Returns the first seat of each block in the reply to `join`.
  [[nodiscard]] std::vector<SeatNumber> list_sent_blocks(const Join& join) {
    const ShardCounts counts{1, 1};
    RootLeader leader({*this, *node.replica, state, combiners, shards, grants, counts, node.now},
                      2);
    leader.handle_shard_messages(0, kLink, encode(ShardMessage(join)), node.now);
    node.run_step();
    node.receive_reply(1, {.read_number = node.replica->get_confirmed_read() + 1});
    (void)leader.flush(node.now);
    const auto reply =
        std::get<JoinReply>(Decoder(shards.get_outgoing_messages(kLink)).read<RootMessage>());
    std::vector<SeatNumber> seats;
    for (const SaleBlock& block : reply.retained_blocks) {
      seats.push_back(block.block.first_seat);
    }
    return seats;
  }

  static constexpr LinkKey kLink = 0;

  raft::ScriptedReplica node{raft::make_disk(1, {1})};
  RootState state;
  Downlink combiners{*this, *this};
  Downlink shards{*this, *this};
  GrantSampler grants;
  SaleId sale_id;
};

TEST_F(WithheldBlocksTest, WithholdsEveryBlockThatTheShardLacks) {
  EXPECT_THAT(list_sent_blocks({}), IsEmpty());
}

TEST_F(WithheldBlocksTest, SendsOnlyTheBlocksThatAnEarlierReleaseMayHaveShown) {
  EXPECT_THAT(list_sent_blocks({.deliverable_lengths = {{sale_id, LedgerIndex(1)}}}),
              ElementsAre(SeatNumber(1)));
}

}  // namespace
}  // namespace tallytree
