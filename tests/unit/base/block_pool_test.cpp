#include "base/block_pool.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "base/time.h"

namespace tallytree {
namespace {

bool wait_for_released_size(std::size_t expected_size) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 60s;
  while (get_released_pool_size() != expected_size && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  return get_released_pool_size() == expected_size;
}

TEST(BlockPoolRebalancerTest, RefillsTheReserveSlowlyAfterABurst) {
  constexpr std::size_t kReserveSize = std::size_t{16} << 20U;
  constexpr std::size_t kBurstSize = kReserveSize / 2;
  std::vector<MemoryBlock> blocks{allocate_block(kMemoryBlockSize)};
  const std::size_t initial_size = get_released_pool_size();
  const BlockPoolRebalancer rebalancer(kReserveSize);
  ASSERT_TRUE(wait_for_released_size(initial_size - kReserveSize));
  const TimePoint start_time = std::chrono::steady_clock::now();
  for (std::size_t size = 0; size < kBurstSize; size += kMemoryBlockSize) {
    blocks.push_back(allocate_block(kMemoryBlockSize));
  }
  ASSERT_TRUE(wait_for_released_size(initial_size - kReserveSize - kBurstSize));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 500ms);
}

TEST(BlockPoolTest, SplitsABlockIntoDisjointPartsAndMergesThem) {
  void* whole_block = allocate_block(kMemoryBlockSize).get();
  std::vector<MemoryBlock> parts;
  char* expected_address = static_cast<char*>(whole_block);
  for (const std::size_t size : {64, 64, 128, 256}) {
    EXPECT_EQ(parts.emplace_back(allocate_block(size)).get(), expected_address);
    expected_address += size;
  }
  parts.erase(parts.begin(), parts.end() - 1);
  EXPECT_NE(allocate_block(kMemoryBlockSize).get(), whole_block);
  parts.clear();
  EXPECT_EQ(allocate_block(kMemoryBlockSize).get(), whole_block);
}

}  // namespace
}  // namespace tallytree
