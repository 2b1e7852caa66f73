#include "protocol/root/leader/publication_queue.h"

#include <gmock/gmock.h>

namespace tallytree {
namespace {

// Returns the sizes of the publications in one second, in which `sale_count` sales always wait.
std::vector<std::size_t> list_publication_sizes(SaleId sale_count) {
  PublicationQueue queue;
  std::vector<std::size_t> sizes;
  for (TimePoint now; now < TimePoint(1s); now += 1ms) {
    for (SaleId sale_id = 1; sale_id <= sale_count; ++sale_id) {
      queue.add_sale(sale_id);
    }
    if (const std::size_t size =
            queue.take_due_sales(now, [](SaleId /*sale_id*/) { return true; }).size();
        size > 0) {
      sizes.push_back(size);
    }
  }
  return sizes;
}

TEST(PublicationQueueTest, PublishesAFewSalesEvery20Milliseconds) {
  EXPECT_EQ(list_publication_sizes(6), std::vector<std::size_t>(50, 6));
}

TEST(PublicationQueueTest, PublishesEverySaleEachTimeAnd5000InASecond) {
  EXPECT_EQ(list_publication_sizes(1000), std::vector<std::size_t>(5, 1000));
}

}  // namespace
}  // namespace tallytree
