// A group loses commits of a sale that is finished or deleted.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

class FinishedSaleLossTest : public testing::Test {
 protected:
  Status control_sale(SaleAction action) {
    return cluster.run_operation(ControlSale{"sale", action}).status;
  }
  OperationResult read_sale() { return cluster.run_operation(ReadSale{"sale"}); }

  // The key "0" gets a seat, which is a gap unless `is_written`.
  void create_sale(const SaleSettings& settings, bool is_written = true) {
    cluster.run_operation(CreateSale{"sale", settings});
    cluster.run_batch(KeyAction::kClaim, "sale", 0, 1, 1);
    cluster.report_last_delivery(is_written);
    cluster.run_for(100ms);
  }
  void create_closed_sale(const SaleSettings& settings, bool is_written = true) {
    create_sale(settings, is_written);
    ASSERT_EQ(control_sale(SaleAction::kClose), Status::kOk);
    cluster.run_for(100ms);
  }
  void acknowledge_gap() {
    ASSERT_EQ(std::get<SaleReading>(read_sale().value).gaps, 1);
    cluster.run_batch(KeyAction::kClaim, "sale", 0, 1, 1);
    cluster.report_deliveries();
    ASSERT_EQ(std::get<SaleReading>(read_sale().value).gaps, 0);
  }
  void restart_replicas() {
    cluster.run_for(100ms);
    cluster.restart_nodes(true);
    cluster.run_for(3s);
  }
  void close_and_delete_sale() {
    ASSERT_EQ(control_sale(SaleAction::kClose), Status::kOk);
    ASSERT_EQ(control_sale(SaleAction::kDelete), Status::kOk);
  }

  TestCluster cluster;
};

TEST_F(FinishedSaleLossTest, MajorityLossOfAShardStopsAClosedSale) {
  create_closed_sale({.capacity = 10}, false);
  cluster.back_up_minority(Role::kShard);
  cluster.back_up_disks(Role::kRoot);
  acknowledge_gap();
  restart_replicas();
  EXPECT_EQ(read_sale().status, Status::kDataLoss);
}

TEST_F(FinishedSaleLossTest, OldCopiesOfAShardDoNotLowerTheCount) {
  create_closed_sale({.capacity = 10}, false);
  cluster.back_up_disks(Role::kShard);
  acknowledge_gap();
  restart_replicas();
  EXPECT_EQ(read_sale().status, Status::kDataLoss);
}

TEST_F(FinishedSaleLossTest, LostPauseStopsAClosedSaleWithHolds) {
  create_closed_sale({.capacity = 10, .hold_seconds = 600});
  cluster.back_up_disks(Role::kRoot);
  ASSERT_EQ(control_sale(SaleAction::kPause), Status::kOk);
  restart_replicas();
  EXPECT_EQ(read_sale().status, Status::kDataLoss);
  EXPECT_EQ(control_sale(SaleAction::kPause), Status::kInvalidState);
  EXPECT_EQ(control_sale(SaleAction::kDelete), Status::kOk);
}

TEST_F(FinishedSaleLossTest, LostVersionDoesNotPreventADeletion) {
  create_closed_sale({.capacity = 10});
  cluster.back_up_disks(Role::kRoot);
  ASSERT_EQ(control_sale(SaleAction::kClose), Status::kOk);
  restart_replicas();
  EXPECT_EQ(read_sale().status, Status::kOk);
  EXPECT_EQ(control_sale(SaleAction::kDelete), Status::kOk);
}

TEST_F(FinishedSaleLossTest, LostDeletionOfAnOpenSaleIsNotUndone) {
  create_sale({.capacity = 10});
  cluster.back_up_disks(Role::kRoot);
  close_and_delete_sale();
  const std::size_t change_count = cluster.get_sale_change_count();
  restart_replicas();
  EXPECT_EQ(cluster.get_sale_change_count(), change_count);
  EXPECT_EQ(read_sale().status, Status::kUnknownSale);
}

TEST_F(FinishedSaleLossTest, LostDeletionOfACompactedSaleIsNotUndone) {
  create_sale({.capacity = 10});
  cluster.back_up_disks(Role::kRoot);
  close_and_delete_sale();
  for (std::size_t index = 0; index < SaleDirectory::kRetainedDeletionCount; ++index) {
    const std::string sale = std::to_string(index);
    cluster.run_operation(CreateSale{sale, {.capacity = 1}});
    cluster.run_operation(ControlSale{sale, SaleAction::kClose});
    cluster.run_operation(ControlSale{sale, SaleAction::kDelete});
  }
  const std::size_t change_count = cluster.get_sale_change_count();
  restart_replicas();
  EXPECT_EQ(cluster.get_sale_change_count(), change_count);
}

TEST_F(FinishedSaleLossTest, LostEditStopsATourAndLostDeletionRestoresNone) {
  for (const char* tour : {"edited", "deleted"}) {
    ASSERT_EQ(cluster.run_operation(CreateTour{tour}).status, Status::kCreated);
  }
  cluster.run_for(100ms);
  cluster.back_up_disks(Role::kRoot);
  ASSERT_EQ(cluster.run_operation(EditTour{"edited", {.max_per_customer = 2}}).status, Status::kOk);
  ASSERT_EQ(cluster.run_operation(ControlTour{"deleted", SaleAction::kDelete}).status, Status::kOk);
  restart_replicas();
  EXPECT_EQ(cluster.run_operation(EditTour{"edited", {.max_per_customer = 3}}).status,
            Status::kDataLoss);
  EXPECT_EQ(cluster.run_operation(ControlTour{"edited", SaleAction::kDelete}).status, Status::kOk);
  EXPECT_TRUE(std::get<std::vector<TourRecord>>(cluster.run_operation(ListTours{}).value).empty());
}

TEST_F(FinishedSaleLossTest, ReadStopsASaleThatOnlyTheShardKnowsAsDeleted) {
  create_closed_sale({.capacity = 10});
  cluster.back_up_disks(Role::kRoot);
  close_and_delete_sale();
  cluster.restart_nodes_except(Role::kShard);
  cluster.run_for(3s);
  EXPECT_EQ(read_sale().status, Status::kDataLoss);
}

}  // namespace
}  // namespace tallytree
