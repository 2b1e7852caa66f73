// Reads and the alarm while seats have no receipt.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

// Covers the round trips of a request in a TestCluster.
constexpr Duration kTolerance = 30ms;

class LateReceiptTest : public testing::Test {
 protected:
  // Grants `seat_count` seats, whose deliveries the gateway does not report.
  void start_sale(SeatCount capacity, int seat_count) {
    cluster.run_operation(CreateSale{"sale", {.capacity = capacity}});
    claim_seats(seat_count);
  }
  void claim_seats(int count) {
    cluster.run_batch(KeyAction::kClaim, "sale", std::exchange(key_count, key_count + count), count,
                      1);
  }

  // Starts a read, and expects it to be pending after `duration`.
  void start_waiting_read(Duration duration) {
    cluster.start_operation(ReadSale{"sale"});
    cluster.run_for(duration);
    EXPECT_TRUE(cluster.has_pending_request());
  }
  SeatCount wait_for_count(Duration max_duration) {
    cluster.run_for(max_duration);
    EXPECT_FALSE(cluster.has_pending_request());
    const auto reading = std::get<SaleReading>(cluster.get_last_result().value);
    return reading.granted - reading.gaps;
  }
  // Reads after the gateway's reports have arrived.
  SeatCount read_count() {
    cluster.run_for(2 * kReceiptRetryInterval);
    cluster.start_operation(ReadSale{"sale"});
    return wait_for_count(kRequestTimeout);
  }
  void change_shard_leader() {
    cluster.run_for(kTolerance);
    cluster.stop_leader(Role::kShard);
    cluster.run_for(2s);
  }
  [[nodiscard]] bool has_alarm_fired() {
    return cluster.get_gateway().find_sale("sale")->has_alarm_fired;
  }

  TestCluster cluster;
  int key_count = 0;
};

TEST_F(LateReceiptTest, ReadOfASlowSaleWaitsForALaterSeat) {
  start_sale(10, 1);
  cluster.run_for(1s);
  start_waiting_read(kMaxReadWait - 4 * kTolerance);
  cluster.start_claim("sale", "later");
  cluster.run_for(kTolerance);
  cluster.report_last_delivery(true);
  EXPECT_EQ(wait_for_count(kTolerance), 1);
}

TEST_F(LateReceiptTest, ReadOfASoldOutSaleWaitsForALateReceipt) {
  start_sale(1, 1);
  cluster.run_for(1s);
  start_waiting_read(kMaxReadWait - 2 * kTolerance);
  cluster.report_last_delivery(true);
  EXPECT_EQ(wait_for_count(kTolerance), 1);
}

TEST_F(LateReceiptTest, ReadOfAPausedSaleWaitsForALateReceipt) {
  start_sale(10, 1);
  cluster.run_operation(ControlSale{"sale", SaleAction::kPause});
  start_waiting_read(600ms);
  cluster.report_last_delivery(true);
  EXPECT_EQ(wait_for_count(kReadPollInterval + kTolerance), 1);
}

TEST_F(LateReceiptTest, PauseCountsTheLastSeatThatItsDrainAllocates) {
  // One of these intervals commits the key, and delays its block until the seal has arrived.
  for (Duration sync_interval = 1ms; sync_interval <= 10ms; sync_interval += 1ms) {
    const std::string sale = "sale" + std::to_string(sync_interval / 1ms);
    cluster.run_operation(CreateSale{sale, {.capacity = 2}});
    cluster.run_batch(KeyAction::kClaim, sale, 0, 1, 1);
    cluster.report_deliveries();
    cluster.run_for(kTolerance);
    cluster.stall_disks(Role::kShard, 2 * kTolerance);
    cluster.start_claim(sale, "last");
    cluster.run_for(kTolerance);
    cluster.start_operation(ControlSale{sale, SaleAction::kPause});
    cluster.run_for(kTolerance + sync_interval);
    cluster.stall_disks(Role::kShard, 100ms);
    ASSERT_TRUE(cluster.run_until([this] { return !cluster.has_pending_request(); }));
    const auto reading = std::get<SaleReading>(cluster.get_last_result().value);
    EXPECT_EQ(reading.granted, 2) << sale;
    EXPECT_EQ(reading.gaps, 0) << sale;
  }
}

TEST_F(LateReceiptTest, ReadAfterTheAlarmExcludesALateGap) {
  start_sale(1, 1);
  cluster.run_for(1s);
  start_waiting_read(kMaxReadWait - kFinalCountTime - kTolerance);
  cluster.report_last_delivery(false);
  EXPECT_EQ(wait_for_count(kReadPollInterval + 2 * kTolerance), 0);
}

TEST_F(LateReceiptTest, ReadEndsWhileEverySeatBecomesAGap) {
  start_sale(1000, 1);
  start_waiting_read(kTolerance);
  // A later seat is in transit at every moment.
  for (int index = 0; index < 3; ++index) {
    cluster.start_claim("sale", std::to_string(key_count++));
    cluster.run_for(kTolerance);
    cluster.report_first_delivery(false);
  }
  EXPECT_EQ(wait_for_count(kTolerance), 0);
}

TEST_F(LateReceiptTest, ReadWithoutAReceiptEndsBeforeItsDeadlineAndItsCountNeverFalls) {
  start_sale(10, 1);
  start_waiting_read(kMaxReadWait - kTolerance);
  EXPECT_EQ(wait_for_count(2 * kTolerance), 1);
  cluster.report_last_delivery(false);
  cluster.run_for(100ms);
  cluster.start_operation(ReadSale{"sale"});
  EXPECT_EQ(wait_for_count(kTolerance), 1);
}

TEST_F(LateReceiptTest, ReadDoesNotWaitForOldSeatsUnlessTheSaleIsFastEnough) {
  start_sale(10, 2);
  cluster.run_for(kMaxReadWait);
  claim_seats(1);
  cluster.report_last_delivery(true);
  cluster.start_operation(ReadSale{"sale"});
  EXPECT_EQ(wait_for_count(kTolerance), 3);
  claim_seats(1);
  cluster.report_last_delivery(true);
  start_waiting_read(kMaxReadWait - kTolerance);
}

TEST_F(LateReceiptTest, PositionsMakeNoReadWait) {
  cluster.run_operation(CreateSale{"sale", {.capacity = 1, .waitlist_capacity = 10}});
  claim_seats(1);
  cluster.run_for(kMaxReadWait);
  claim_seats(5);
  cluster.start_operation(ReadSale{"sale"});
  EXPECT_EQ(wait_for_count(kTolerance), 1);
}

TEST_F(LateReceiptTest, ReadOfAPausedSaleCountsNoSeatFromAfterTheResume) {
  start_sale(10, 1);
  cluster.run_operation(ControlSale{"sale", SaleAction::kPause});
  start_waiting_read(kTolerance);
  cluster.start_operation(ControlSale{"sale", SaleAction::kResume});
  cluster.run_for(kDeliveryTimeout + kTolerance);
  cluster.start_claim("sale", "later");
  EXPECT_EQ(wait_for_count(kMaxReadWait - kDeliveryTimeout), 1);
}

TEST_F(LateReceiptTest, ReadThatWaitedInAPipelineMeetsItsDeadline) {
  start_sale(10, 1);
  cluster.run_for(1s);
  cluster.start_operation(ReadSale{"sale"}, kMaxReadWait);
  EXPECT_EQ(wait_for_count(kTolerance), 1);
}

TEST_F(LateReceiptTest, RootFailoverDoesNotRestartTheWaitOfARead) {
  start_sale(10, 1);
  start_waiting_read(kMaxReadWait - kTolerance);
  cluster.stop_leader(Role::kRoot);
  EXPECT_EQ(wait_for_count(kReadAnswerMargin), 1);
}

TEST_F(LateReceiptTest, NextShardLeaderMakesAGapOfAClaimThatHasTimedOut) {
  start_sale(10, 1);
  cluster.report_last_delivery(true);
  cluster.stall_disks(Role::kRoot, 3s);
  cluster.start_claim("sale", "key");
  cluster.run_for(kRequestTimeout + kTolerance);
  ASSERT_FALSE(cluster.has_pending_request());
  cluster.stop_leader(Role::kShard);
  cluster.run_for(3s);
  const auto reading = std::get<SaleReading>(cluster.run_operation(ReadSale{"sale"}).value);
  EXPECT_EQ(std::tuple(reading.granted, reading.gaps, reading.unconfirmed), std::tuple(2U, 1U, 0U));
}

TEST_F(LateReceiptTest, NextShardLeaderMakesAGapOfASeatWhoseClientHasLeft) {
  start_sale(10, 1);
  change_shard_leader();
  cluster.report_last_delivery(false);
  EXPECT_EQ(read_count(), 0);
}

TEST_F(LateReceiptTest, NextShardLeaderMakesNoGapOfASeatThatAReadHasCounted) {
  start_sale(10, 1);
  EXPECT_EQ(read_count(), 1);
  change_shard_leader();
  cluster.report_last_delivery(false);
  EXPECT_EQ(read_count(), 1);
}

TEST_F(LateReceiptTest, NextShardLeaderKnowsTheRetryOfASoldOutSale) {
  start_sale(1, 1);
  cluster.run_for(1s);
  cluster.run_batch(KeyAction::kClaim, "sale", 0, 1, 1);
  change_shard_leader();
  cluster.report_first_delivery(false);
  EXPECT_EQ(read_count(), 1);
}

TEST_F(LateReceiptTest, NextShardLeaderMakesAGapOnceEveryRetryHasFailed) {
  start_sale(1, 1);
  cluster.run_for(1s);
  cluster.run_batch(KeyAction::kClaim, "sale", 0, 1, 1);
  cluster.report_first_delivery(false);
  change_shard_leader();
  cluster.report_last_delivery(false);
  EXPECT_EQ(read_count(), 0);
}

TEST_F(LateReceiptTest, DeletionRefusesAWaitingRead) {
  start_sale(1, 1);
  cluster.run_for(1s);
  start_waiting_read(kTolerance);
  cluster.start_operation(ControlSale{"sale", SaleAction::kDelete});
  cluster.run_for(2 * kTolerance);
  EXPECT_FALSE(cluster.has_pending_request());
}

TEST_F(LateReceiptTest, UrgentReadsPagesAndControlsOvertakeAWaitingRead) {
  start_sale(10, 1);
  cluster.run_for(1s);
  start_waiting_read(kTolerance);
  for (const Operation& operation : {Operation(ReadSale{.sale = "sale", .is_urgent = true}),
                                     Operation(ListSeats{.sale = "sale", .limit = 10}),
                                     Operation(ControlSale{"sale", SaleAction::kPause})}) {
    const std::size_t result_count = cluster.get_result_count();
    cluster.start_operation(operation);
    cluster.run_for(kTolerance);
    EXPECT_EQ(cluster.get_result_count(), result_count + 1);
    EXPECT_EQ(cluster.get_last_result().status, Status::kOk);
  }
}

TEST_F(LateReceiptTest, UrgentReadOfAFastSaleWaitsForALaterSeat) {
  start_sale(10, 1);
  cluster.run_for(1s);
  claim_seats(1);
  cluster.report_last_delivery(true);
  cluster.start_operation(ReadSale{.sale = "sale", .is_urgent = true});
  cluster.run_for(kDeliveryTimeout - 4 * kTolerance);
  EXPECT_TRUE(cluster.has_pending_request());
  cluster.start_claim("sale", "later");
  cluster.run_for(kTolerance);
  cluster.report_last_delivery(true);
  EXPECT_EQ(wait_for_count(kTolerance), 2);
}

TEST_F(LateReceiptTest, AlarmWaitsWhileReceiptsArrive) {
  start_sale(3, 3);
  for (int index = 0; index < 3; ++index) {
    cluster.run_for(200ms);
    EXPECT_FALSE(has_alarm_fired());
    cluster.report_last_delivery(true);
  }
  cluster.run_for(kReadPollInterval + kTolerance);
  EXPECT_TRUE(has_alarm_fired());
}

TEST_F(LateReceiptTest, ReceiptsDelayTheAlarmByAtMostItsLimit) {
  start_sale(100, 100);
  for (Duration time{}; time < kMaxAlarmWait + kTolerance; time += kTolerance) {
    cluster.report_last_delivery(true);
    cluster.run_for(kTolerance);
  }
  EXPECT_TRUE(has_alarm_fired());
}

TEST_F(LateReceiptTest, SilentGatewayDelaysTheAlarmOnlyByTheDeliveryTimeout) {
  start_sale(1, 1);
  cluster.run_for(kDeliveryTimeout - kTolerance);
  EXPECT_FALSE(has_alarm_fired());
  cluster.run_for(2 * kTolerance);
  EXPECT_TRUE(has_alarm_fired());
}

TEST_F(LateReceiptTest, SlowCommitOfTheLastSeatShortensTheWaitOfTheAlarm) {
  cluster.run_operation(CreateSale{"sale", {.capacity = 1}});
  cluster.stall_disks(Role::kRoot, kDeliveryTimeout);
  cluster.start_claim("sale", "key");
  cluster.run_for(kMaxAlarmWait + kTolerance);
  EXPECT_TRUE(has_alarm_fired());
}

TEST_F(LateReceiptTest, NextRootLeaderWaitsOnlyForTheRestOfTheDeliveryTimeout) {
  start_sale(1, 1);
  cluster.stop_leader(Role::kRoot);
  cluster.run_for(kDeliveryTimeout - kTolerance);
  EXPECT_FALSE(has_alarm_fired());
  cluster.run_for(2 * kTolerance);
  EXPECT_TRUE(has_alarm_fired());
}

}  // namespace
}  // namespace tallytree
