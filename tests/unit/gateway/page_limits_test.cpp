// Pages whose scan or rows exceed what a shard does for one request.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

constexpr int kKeyCount = 1000;
constexpr SeatCount kSeatCount = kKeyCount * kMaxQuantity;

class PageLimitsTest : public testing::Test {
 protected:
  PageLimitsTest() {
    cluster.run_operation(CreateSale{
        "sale", {.capacity = kSeatCount, .max_quantity = kMaxQuantity, .hold_seconds = 3600}});
    cluster.run_batch(KeyAction::kClaim, "sale", 0, kKeyCount);
    cluster.report_deliveries();
    cluster.max_frame_sizes.clear();
  }

  TestCluster cluster;
};

TEST_F(PageLimitsTest, ConcurrentPagesShareOneStepOfBytes) {
  const std::vector<Operation> pages(16, ListSeats{"sale", 0, 100'000});
  EXPECT_EQ(cluster.run_operations(pages), 0);
  EXPECT_LT((cluster.max_frame_sizes[{Role::kShard, Role::kGateway}]),
            SizeLimits().page_step_size + 1024);
}

TEST_F(PageLimitsTest, SmallPagesOverlap) {
  EXPECT_EQ(cluster.run_operations(std::vector<Operation>(5000, ListSeats{"sale", 0, 20})), 0);
}

TEST_F(PageLimitsTest, PageOfOneSeatHasThousandsOfHolders) {
  constexpr int kHolderCount = 8000;
  cluster.run_operation(
      CreateSale{"seat", {.capacity = 1, .hold_seconds = 3600, .waitlist_capacity = kHolderCount}});
  cluster.run_batch(KeyAction::kClaim, "seat", 0, kHolderCount, 1);
  for (int index = 0; index + 1 < kHolderCount; ++index) {
    cluster.run_batch(KeyAction::kRelease, "seat", index, 1);
    ASSERT_TRUE(cluster.run_until([&] {
      const auto result = cluster.run_operation(LookUpKey{"seat", std::to_string(index + 1)});
      return std::get<ClaimState>(result.value).status == HoldStatus::kOffered;
    }));
  }
  const OperationResult result = cluster.run_operation(ListSeats{"seat", 0, 1});
  ASSERT_EQ(result.status, Status::kOk);
  EXPECT_EQ(std::get<SeatPage>(result.value).rows.size(), kHolderCount);
}

TEST_F(PageLimitsTest, LateFilteredPageContinuesToItsFirstRow) {
  cluster.run_batch(KeyAction::kRelease, "sale", kKeyCount - 1, 1);
  const HoldStatusMask statuses = 1U << static_cast<unsigned>(HoldStatus::kReleased);
  cluster.start_operation(ListSeats{.sale = "sale", .limit = 10, .statuses = statuses},
                          kRequestTimeout / 2);
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.has_pending_request(); }));
  const auto& page = std::get<SeatPage>(cluster.get_last_result().value);
  ASSERT_FALSE(page.rows.empty());
  EXPECT_EQ(page.rows.front().seat.get_value(), kSeatCount - kMaxQuantity + 1);
}

TEST_F(PageLimitsTest, FilteredPageFindsRowsBehindManyScans) {
  cluster.run_batch(KeyAction::kRelease, "sale", kKeyCount - 1, 1);
  const auto page = std::get<SeatPage>(
      cluster
          .run_operation(ListSeats{.sale = "sale",
                                   .limit = 2 * kMaxQuantity,
                                   .statuses = 1U << static_cast<unsigned>(HoldStatus::kReleased)})
          .value);
  ASSERT_EQ(page.rows.size(), kMaxQuantity);
  EXPECT_EQ(page.rows.back().seat.get_value(), kSeatCount);
  EXPECT_EQ(page.next_after, std::nullopt);
}

}  // namespace
}  // namespace tallytree
