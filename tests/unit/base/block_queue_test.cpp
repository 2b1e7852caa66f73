#include "base/block_queue.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

TEST(BlockQueueTest, KeepsTheOrderAcrossBlocksAtEveryLength) {
  // Four elements fill a block.
  using Element = std::array<int, 1024>;
  BlockQueue<Element> queue;
  int pushed_count = 0;
  int popped_count = 0;
  for (int length = 1; length < 20; ++length) {
    for (int index = 0; index < length; ++index) {
      queue.push_back({pushed_count++});
      ASSERT_EQ(queue.back()[0], pushed_count - 1);
    }
    ASSERT_EQ(queue.size(), length);
    for (; !queue.empty(); queue.pop_front()) {
      ASSERT_EQ(queue.front()[0], popped_count++);
    }
  }
  EXPECT_EQ(popped_count, pushed_count);
}

}  // namespace
}  // namespace tallytree
