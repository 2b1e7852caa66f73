#include "protocol/root/leader/publication_queue.h"

#include <gmock/gmock.h>

namespace tallytree {
namespace {

using testing::ElementsAre;

TEST(PublicationQueueTest, PublishesAtMost200SalesInASecond) {
  PublicationQueue queue;
  for (SaleId sale_id = 1; sale_id <= 1000; ++sale_id) {
    queue.add_sale(sale_id);
  }
  for (TimePoint now; now < TimePoint(5s);) {
    std::size_t count = 0;
    for (const TimePoint end = now + 1s; now < end; now += 1ms) {
      count += queue.take_due_sales(now).size();
    }
    EXPECT_EQ(count, 200);
  }
  EXPECT_EQ(queue.get_deadline(), kNever);
}

TEST(PublicationQueueTest, GivesEachSaleItsTurn) {
  PublicationQueue queue;
  const auto take_turn = [&queue](TimePoint now) {
    for (SaleId sale_id = 1; sale_id <= 6; ++sale_id) {
      queue.add_sale(sale_id);
    }
    return queue.take_due_sales(now);
  };
  EXPECT_THAT(take_turn(TimePoint()), ElementsAre(1, 2, 3, 4));
  EXPECT_THAT(take_turn(TimePoint(kOfferEventInterval)), ElementsAre(5, 6, 1, 2));
}

}  // namespace
}  // namespace tallytree
