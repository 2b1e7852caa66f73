#include "server/node/sale_ranking.h"

#include <gmock/gmock.h>

namespace tallytree {
namespace {

using testing::Contains;
using testing::Not;

class SaleRankingTest : public testing::Test {
 protected:
  // A higher id has changed later.
  SaleRankingTest() {
    for (std::uint64_t id = 0; id < 300; ++id) {
      sales.push_back({.id = id, .is_in_progress = true});
    }
  }

  std::vector<std::uint64_t> select_ids(Duration elapsed_time) {
    now_ += elapsed_time;
    const auto visit_sales = [this](const SaleVisitor& visit) {
      ++scan_count;
      std::for_each(sales.rbegin(), sales.rend(), visit);
    };
    std::vector<std::uint64_t> ids;
    for (const SaleSummary& sale : ranking_.select_sales(visit_sales, now_)) {
      ids.push_back(sale.id);
    }
    return ids;
  }

  std::vector<SaleSummary> sales;
  int scan_count = 0;

 private:
  SaleRanking ranking_;
  TimePoint now_;
};

TEST_F(SaleRankingTest, FirstScrapePrefersAnOpenSaleWithGrantsToNewerAndFinishedOnes) {
  sales[0].granted_count = 5;
  sales[299] = {.id = 299, .granted_count = 1'000'000};
  const std::vector<std::uint64_t> ids = select_ids(0s);
  ASSERT_EQ(ids.size(), SaleRanking::kMaxSaleCount);
  EXPECT_EQ(ids[0], 0);
  EXPECT_EQ(ids[1], 298);
  EXPECT_THAT(ids, Not(Contains(299)));
}

TEST_F(SaleRankingTest, RanksByRecentGrantsAndNotByTheTotal) {
  for (SaleSummary& sale : sales) {
    sale.granted_count = 1000 * sale.id;
  }
  select_ids(0s);
  for (SaleSummary& sale : sales) {
    sale.granted_count += 300 - sale.id;
  }
  EXPECT_EQ(select_ids(5s).back(), 99);
  sales[200].granted_count += 10;
  EXPECT_EQ(select_ids(5min).front(), 200);
}

TEST_F(SaleRankingTest, KeepsASaleForAWhileAfterItHasSoldOut) {
  select_ids(0s);
  sales[0] = {.id = 0, .granted_count = 100};
  EXPECT_THAT(select_ids(5s), Contains(0));
  EXPECT_THAT(select_ids(1min), Contains(0));
  EXPECT_THAT(select_ids(10min), Not(Contains(0)));
}

TEST_F(SaleRankingTest, ScansManySalesAtMostOncePerSecond) {
  for (int index = 0; index < 2000; ++index) {
    select_ids(1ms);
  }
  EXPECT_EQ(scan_count, 2);
}

}  // namespace
}  // namespace tallytree
