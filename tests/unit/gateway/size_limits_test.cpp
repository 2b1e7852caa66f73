// Valid requests whose log entries and messages once grew with their number of seats.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

constexpr int kSaleCount = 40;
constexpr int kKeyCount = 5;
// More than kStreamWindow.
constexpr SeatCount kSeatCount = kKeyCount * kMaxQuantity;

class SizeLimitsTest : public testing::Test {
 protected:
  static std::string get_sale_name(int index) { return "sale-" + std::to_string(index); }

  SaleReading read_sale(const std::string& sale) {
    const OperationResult result = cluster.run_operation(ReadSale{sale});
    return result.status == Status::kOk ? std::get<SaleReading>(result.value) : SaleReading();
  }

  // In each sale, kKeyCount keys hold every seat and as many wait.
  void create_waitlists(std::uint32_t hold_seconds) {
    for (int index = 0; index < kSaleCount; ++index) {
      const SaleSettings settings{.capacity = kSeatCount,
                                  .max_quantity = kMaxQuantity,
                                  .hold_seconds = hold_seconds,
                                  .waitlist_capacity = kSeatCount};
      ASSERT_EQ(cluster.run_operation(CreateSale{get_sale_name(index), settings}).status,
                Status::kCreated);
      cluster.run_batch(KeyAction::kClaim, get_sale_name(index), 0, 2 * kKeyCount);
      cluster.report_deliveries();
    }
    cluster.run_for(100ms);
  }

  void expect_bounded_transfers() {
    for (int index = 0; index < kSaleCount; ++index) {
      EXPECT_TRUE(cluster.run_until(
          [&] { return read_sale(get_sale_name(index)).offered_position == kSeatCount; }));
    }
    const std::size_t max_item_count = SizeLimits().session_item_count + kStreamWindow;
    constexpr std::size_t kMaxOtherSize = 16 << 10;
    EXPECT_LT((cluster.max_frame_sizes[{Role::kRoot, Role::kShard}]),
              max_item_count * sizeof(Assignment) + kMaxOtherSize);
    EXPECT_LT((cluster.max_frame_sizes[{Role::kShard, Role::kRoot}]),
              max_item_count * sizeof(SeatNumber) + kMaxOtherSize);
  }

  TestCluster cluster;
};

TEST_F(SizeLimitsTest, LogsTheReceiptsOfManySeatsInSmallEntries) {
  constexpr int kBatchCount = 80;
  constexpr SeatCount kGrantedCount = kBatchCount * kMaxBatchSize * kMaxQuantity;
  static_assert(kGrantedCount > ReceiptLog::kMaxUnappliedSeatCount);
  cluster.run_operation(CreateSale{"sale", {.capacity = kMaxCapacity, .max_quantity = 1000}});
  for (int index = 0; index < kBatchCount; ++index) {
    cluster.run_batch(KeyAction::kClaim, "sale", index * int{kMaxBatchSize}, kMaxBatchSize);
  }
  cluster.max_frame_sizes.clear();
  cluster.report_deliveries();
  cluster.get_gateway().begin_drain({});
  ASSERT_TRUE(cluster.run_until([this] { return cluster.get_gateway().is_drained(); }));
  EXPECT_LT((cluster.max_frame_sizes[{Role::kShard, Role::kShard}]), 64 << 10);

  cluster.restart_nodes();
  cluster.run_for(3s);
  const SaleReading reading = read_sale("sale");
  EXPECT_EQ(reading.granted, kGrantedCount);
  EXPECT_EQ(reading.unconfirmed + reading.gaps, 0);
}

// The next two restart from the disks with which each root leader, or each shard leader, aborted.
TEST_F(SizeLimitsTest, SendsThePendingOffersOfManySalesWithinAWindow) {
  create_waitlists(3600);
  cluster.cut_root_links();
  for (int index = 0; index < kSaleCount; ++index) {
    const EditSale edit{get_sale_name(index), {.capacity = 2 * kSeatCount}};
    ASSERT_EQ(cluster.run_operation(edit).status, Status::kOk);
  }
  cluster.restart_nodes();
  expect_bounded_transfers();
}

TEST_F(SizeLimitsTest, SendsThePendingReturnsOfManySalesWithinAWindow) {
  create_waitlists(3600);
  cluster.cut_root_links();
  for (int index = 0; index < kSaleCount; ++index) {
    cluster.run_batch(KeyAction::kRelease, get_sale_name(index), 0, kKeyCount);
  }
  cluster.restart_nodes();
  expect_bounded_transfers();
}

TEST_F(SizeLimitsTest, RefusesReleasesAndVoidsBeyondTheirBudgetOfSeats) {
  constexpr int kCount = 2 * kMaxBatchSize;
  for (const std::string sale : {"released", "voided"}) {
    cluster.run_operation(CreateSale{
        sale, {.capacity = kMaxCapacity, .max_quantity = kMaxQuantity, .hold_seconds = 3600}});
    cluster.run_batch(KeyAction::kClaim, sale, 0, kMaxBatchSize);
    cluster.run_batch(KeyAction::kClaim, sale, kMaxBatchSize, kMaxBatchSize);
    cluster.report_deliveries();
    std::vector<Operation> operations;
    for (int index = 0; index < kCount; ++index) {
      const std::string key = std::to_string(index);
      operations.push_back(sale == "voided" ? Operation(VoidKey{sale, key})
                                            : ChangeHold{sale, key, HoldAction::kRelease});
    }
    const std::size_t refused_count = cluster.run_operations(operations);
    EXPECT_GT(refused_count, 0);
    EXPECT_LE(refused_count, kMaxBatchSize);
    EXPECT_EQ(read_sale(sale).holds[HoldStatus::kHeld], refused_count * kMaxQuantity);
    EXPECT_EQ(cluster.run_operations({operations.begin() + kMaxBatchSize, operations.end()}), 0);
    EXPECT_EQ(read_sale(sale).holds[HoldStatus::kHeld], 0);
  }
}

TEST_F(SizeLimitsTest, CollectsTheHoldersOfOneSeatInSeveralAnswers) {
  constexpr SeatCount kHolderCount = 40;
  cluster.run_operation(CreateSale{"sale",
                                   {.capacity = kMaxQuantity,
                                    .max_quantity = kMaxQuantity,
                                    .waitlist_capacity = kHolderCount * kMaxQuantity}});
  cluster.run_batch(KeyAction::kClaim, "sale", 0, kHolderCount);
  cluster.report_deliveries();
  for (SeatCount index = 1; index < kHolderCount; ++index) {
    cluster.run_operation(VoidKey{"sale", std::to_string(index - 1)});
    ASSERT_TRUE(cluster.run_until(
        [&] { return read_sale("sale").offered_position == index * kMaxQuantity; }));
  }
  cluster.max_frame_sizes.clear();
  for (const SeatCount seat : {1, 2}) {
    const auto page =
        std::get<SeatPage>(cluster.run_operation(ListSeats{"sale", seat - 1, 1}).value);
    ASSERT_EQ(page.rows.size(), kHolderCount);
    for (SeatCount index = 0; index < kHolderCount; ++index) {
      EXPECT_EQ(page.rows[index].seat.get_value(), seat);
      EXPECT_EQ(page.rows[index].hold->position,
                index == 0 ? 0 : (index - 1) * kMaxQuantity + seat);
    }
    EXPECT_EQ(page.next_after, seat);
    EXPECT_LT((cluster.max_frame_sizes[{Role::kShard, Role::kGateway}]),
              get_encoded_size(page.rows) * 3 / 4);
  }
}

}  // namespace
}  // namespace tallytree
