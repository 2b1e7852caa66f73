#include "protocol/tree/session_window.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

TEST(SessionWindowTest, ServesWaitingStreamsRoundRobin) {
  SessionWindow window(10);
  EXPECT_EQ(window.update_stream(1, {0, 0, 12}), 12);
  EXPECT_EQ(window.update_stream(2, {0, 0, 12}), 0);
  EXPECT_EQ(window.update_stream(3, {0, 0, 5}), 0);
  EXPECT_EQ(window.find_ready_stream(), std::nullopt);

  // The first stream has more items, and queues behind the others.
  EXPECT_EQ(window.update_stream(1, {12, 12, 24}), 12);
  EXPECT_EQ(window.find_ready_stream(), SaleId(2));
  EXPECT_EQ(window.update_stream(2, {0, 0, 12}), 12);
  EXPECT_EQ(window.find_ready_stream(), std::nullopt);
  EXPECT_EQ(window.update_stream(2, {12, 12, 12}), 12);
  EXPECT_EQ(window.find_ready_stream(), SaleId(3));
  EXPECT_EQ(window.update_stream(3, {0, 0, 5}), 5);
  EXPECT_EQ(window.find_ready_stream(), SaleId(1));
}

TEST(SessionWindowTest, RemovedStreamsNeitherOccupyTheWindowNorWait) {
  SessionWindow window(10);
  for (const SaleId sale_id : {SaleId(1), SaleId(2), SaleId(3), SaleId(4)}) {
    (void)window.update_stream(sale_id, {0, 0, 10});
  }
  window.remove_stream(3);
  window.remove_stream(2);
  window.remove_stream(1);
  EXPECT_EQ(window.find_ready_stream(), SaleId(4));
}

// No further acknowledgement would free them.
TEST(SessionWindowTest, RepeatedItemsThatAreAcknowledgedDoNotCount) {
  SessionWindow window(10);
  EXPECT_EQ(window.update_stream(1, {20, 0, 20}), 20);
  EXPECT_EQ(window.update_stream(2, {0, 0, 1}), 1);
}

}  // namespace
}  // namespace tallytree
