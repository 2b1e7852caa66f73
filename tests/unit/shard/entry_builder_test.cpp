#include "protocol/shard/leader/entry_builder.h"

#include <gmock/gmock.h>

#include "protocol/shard/state/shard_state.h"
#include "unit/raft/scripted_replica.h"

namespace tallytree {
namespace {

using testing::ElementsAre;

constexpr SaleId kSaleId = 7;

class EntryBuilderTest : public testing::Test {
 protected:
  EntryBuilderTest() {
    node.recover_unchanged();
    node.establish_leader();
  }

  // Returns the commands that one flush proposes, without their SetEntryTime.
  std::vector<Bytes> propose_entries(EntryBuilder& entries) {
    const raft::LogIndex previous_index = node.replica->get_last_index();
    (void)entries.flush(*node.replica, node.now);
    node.run_step();
    node.complete_writes();
    std::vector<Bytes> commands;
    for (const raft::LogEntry& entry : node.store.get_disk().entries) {
      if (entry.index > previous_index) {
        EXPECT_TRUE(starts_with_operation<SetEntryTime>(entry.command.view.substr(1)));
        commands.emplace_back(entry.command.view).erase(1, 1 + sizeof(SetEntryTime));
      }
    }
    return commands;
  }

  raft::ScriptedReplica node{raft::make_disk(1, {1})};
};

// One barrier of the root can release hundreds of thousands of deferred claims.
TEST_F(EntryBuilderTest, SplitsClaimsWithLongKeysAndLosesNone) {
  constexpr int kClaimCount = 20'000;
  EntryBuilder entries;
  entries.append_deferrable(CreateLedger{kSaleId});
  for (int index = 0; index < kClaimCount; ++index) {
    Bytes key = std::to_string(index);
    key.resize(kMaxKeySize, '-');
    entries.append_claim({kSaleId, 1, key}, {});
  }
  ShardState state;
  for (const Bytes& command : propose_entries(entries)) {
    EXPECT_LT(command.size(), SizeLimits().entry_size + 2 * kMaxKeySize);
    state.apply_entry({1, 1, share_bytes(command)});
  }
  EXPECT_EQ(state.get_ledgers().at(kSaleId)->keys.get_key_count(), kClaimCount);
}

TEST_F(EntryBuilderTest, ExtendsNoRangeOfAClosedEntry) {
  const DeclareGap first{kSaleId, {0, 2}};
  const DeclareGap second{kSaleId, {2, 2}};
  const DeclareGap third{kSaleId, {4, 2}};
  EntryBuilder entries(1);
  for (const DeclareGap& gap : {first, second, third}) {
    entries.append_range(gap);
  }
  EXPECT_THAT(propose_entries(entries),
              ElementsAre(encode_shard_entry(first), encode_shard_entry(second),
                          encode_shard_entry(third)));
}

TEST_F(EntryBuilderTest, LogsTheRootTickWithTheFirstUrgentEntry) {
  const LoggedClaim first{kSaleId, 1, "a"};
  const LoggedClaim second{kSaleId, 1, "b"};
  EntryBuilder entries(1);
  entries.set_root_tick({5});
  entries.append_claim(first, {});
  entries.append_claim(second, {});
  EXPECT_THAT(propose_entries(entries),
              ElementsAre(encode_shard_entry(SeenTick{5}, first), encode_shard_entry(second)));
}

TEST_F(EntryBuilderTest, KeepsAContinuationInItsEntry) {
  const ReturnVoidedSeats hold{kSaleId, "key"};
  const AdminVoid voiding{kSaleId, "key"};
  EntryBuilder entries(1);
  entries.append_urgent(hold);
  entries.append_continuation(voiding);
  entries.append_urgent(hold);
  EXPECT_THAT(propose_entries(entries),
              ElementsAre(encode_shard_entry(hold, voiding), encode_shard_entry(hold)));
}

}  // namespace
}  // namespace tallytree
