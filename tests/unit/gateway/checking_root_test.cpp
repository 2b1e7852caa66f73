// A root that has restarted, and that waits for a stopped shard to verify its log.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

class CheckingRootTest : public testing::Test {
 protected:
  CheckingRootTest() {
    cluster.run_operation(CreateSale{"sale", {.capacity = 10, .hold_seconds = 4}});
    cluster.run_batch(KeyAction::kClaim, "sale", 0, 1, 1);
    cluster.run_for(100ms);
  }

  void restart_nodes(bool is_shard_missing, bool restores_backups = false) {
    cluster.set_missing_shard(is_shard_missing);
    cluster.restart_nodes(true, restores_backups);
    cluster.run_for(2s);
  }
  ClaimState look_up_key(const std::string& key) {
    return std::get<ClaimState>(cluster.run_operation(LookUpKey{"sale", key}).value);
  }

  TestCluster cluster;
};

TEST_F(CheckingRootTest, HoldsExpireOnlyWhileClientsCanSubscribe) {
  restart_nodes(true);
  cluster.run_for(10s);
  ASSERT_EQ(cluster.run_operation(ResolveSale{"sale"}).status, Status::kUnavailable);
  EXPECT_EQ(look_up_key("0").status, HoldStatus::kHeld);
  restart_nodes(false);
  cluster.run_for(5s);
  EXPECT_EQ(look_up_key("0").status, HoldStatus::kExpired);
}

TEST_F(CheckingRootTest, StoredKeyWithoutABlockIsNotDenied) {
  cluster.cut_root_links();
  cluster.start_claim("sale", "stored");
  cluster.run_for(3s);
  restart_nodes(true);
  for (const HoldAction action : {HoldAction::kConfirm, HoldAction::kRelease}) {
    EXPECT_EQ(cluster.run_operation(ChangeHold{"sale", "stored", action, 1}).status,
              Status::kUnavailable);
    EXPECT_EQ(cluster.run_operation(ChangeHold{"sale", "unknown", action, 1}).status,
              Status::kNoSeat);
  }
  // This check ends by itself, after kWatermarkTimeout.
  cluster.set_missing_shard(false);
  cluster.restart_nodes(true, false);
  EXPECT_EQ(cluster.run_operation(ChangeHold{"sale", "stored", HoldAction::kRelease}).status,
            Status::kOk);
}

TEST_F(CheckingRootTest, GatewayRevealsAConfirmationThatBothGroupsLoseDuringTheCheck) {
  restart_nodes(true);
  cluster.back_up_disks(Role::kRoot);
  cluster.back_up_disks(Role::kShard);
  const ChangeHold confirmation{"sale", "0", HoldAction::kConfirm,
                                look_up_key("0").expires_at.value_or(0)};
  ASSERT_EQ(cluster.run_operation(confirmation).status, Status::kOk);
  restart_nodes(false, true);
  EXPECT_EQ(cluster.run_operation(ReadSale{"sale"}).status, Status::kDataLoss);
}

}  // namespace
}  // namespace tallytree
