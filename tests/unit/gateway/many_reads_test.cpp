// The cost of reading many sales.
#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

constexpr int kSaleCount = 1000;
// Less than one byte for each sale.
constexpr std::size_t kSmallFrameSize = 800;

class ManyReadsTest : public testing::Test {
 protected:
  ManyReadsTest() {
    std::vector<Operation> creations;
    names.reserve(kSaleCount);
    for (int index = 0; index < kSaleCount; ++index) {
      const std::string& name = names.emplace_back("sale-" + std::to_string(index));
      creations.emplace_back(CreateSale{name, {.capacity = 2}});
      reads.emplace_back(ReadSale{name});
    }
    cluster.run_operations(creations);
    claim_each_sale("first");
    cluster.report_deliveries();
    cluster.run_for(2 * kMaxReadWait);
  }

  void claim_each_sale(std::string_view key) {
    for (const std::string& name : names) {
      cluster.start_claim(name, key);
    }
    EXPECT_TRUE(cluster.run_until([this] { return !cluster.has_pending_request(); }));
  }
  [[nodiscard]] std::size_t get_max_session_frame_size() {
    return std::max(cluster.max_frame_sizes[{Role::kRoot, Role::kShard}],
                    cluster.max_frame_sizes[{Role::kShard, Role::kRoot}]);
  }
  [[nodiscard]] std::ptrdiff_t count_alarms() {
    return std::ranges::count_if(names, [this](const std::string& name) {
      return cluster.get_gateway().find_sale(name)->has_alarm_fired;
    });
  }

  TestCluster cluster;
  std::vector<std::string> names;
  std::vector<Operation> reads;
};

TEST_F(ManyReadsTest, ShardExchangesNothingForAnUnchangedSale) {
  EXPECT_EQ(cluster.run_operations(reads), 0);
  cluster.run_batch(KeyAction::kClaim, names.back(), 0, 1, 1);
  cluster.report_deliveries();
  cluster.run_for(kReadPollInterval);
  cluster.max_frame_sizes.clear();
  EXPECT_EQ(cluster.run_operations(reads), 0);
  EXPECT_LT(get_max_session_frame_size(), kSmallFrameSize);
  EXPECT_EQ(std::get<SaleReading>(cluster.run_operation(reads.back()).value).granted, 2);
}

TEST_F(ManyReadsTest, ShardReportsNoChangeOfASaleWhoseReadsHaveEnded) {
  EXPECT_EQ(cluster.run_operations(reads), 0);
  cluster.run_for(2 * kReadPollInterval);
  std::vector<Operation> voids;
  for (const std::string& name : names) {
    voids.emplace_back(VoidKey{name, "first"});
  }
  EXPECT_EQ(cluster.run_operations(voids), 0);
  cluster.run_for(kReadPollInterval);
  cluster.max_frame_sizes.clear();
  const auto reading = std::get<SaleReading>(cluster.run_operation(reads.front()).value);
  EXPECT_EQ(reading.holds[HoldStatus::kVoided], 1);
  EXPECT_LT(get_max_session_frame_size(), kSmallFrameSize);
}

TEST_F(ManyReadsTest, AlarmsOfSimultaneousSellOutsFollowTheirReceipts) {
  claim_each_sale("last");
  cluster.run_for(kDeliveryTimeout / 2);
  EXPECT_EQ(count_alarms(), 0);
  cluster.report_deliveries();
  cluster.run_for(30ms);
  EXPECT_EQ(count_alarms(), kSaleCount);
}

}  // namespace
}  // namespace tallytree
