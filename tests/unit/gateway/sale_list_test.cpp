#include <gtest/gtest.h>

#include "test_cluster.h"

namespace tallytree {
namespace {

TEST(SaleListTest, OneFlushBuildsOnlyOneListOfManySales) {
  TestCluster cluster;
  std::vector<Operation> creations;
  for (std::size_t index = 0; index < TaskRunner::kMaxResumedItemCount; ++index) {
    creations.emplace_back(CreateSale{"sale-" + std::to_string(index), {.capacity = 1}});
  }
  cluster.run_operations(creations);
  for (int index = 0; index < 10; ++index) {
    cluster.start_operation(ListSales{});
  }
  while (cluster.has_pending_request()) {
    const std::size_t previous_count = cluster.get_result_count();
    cluster.run_for(1ms);
    ASSERT_LE(cluster.get_result_count() - previous_count, 1);
  }
  EXPECT_EQ(std::get<std::vector<SaleRecord>>(cluster.get_last_result().value).size(),
            creations.size());
}

}  // namespace
}  // namespace tallytree
