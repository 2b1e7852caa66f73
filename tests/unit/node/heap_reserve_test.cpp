#include "server/node/heap_reserve.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

namespace tallytree {
namespace {

constexpr std::size_t kReserveSize = std::size_t{16} << 20U;
constexpr std::size_t kAllocationSize = std::size_t{256} << 10U;
constexpr std::size_t kPageSize = 4096;

long count_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;  // NOLINT(cppcoreguidelines-pro-type-union-access)
}

// Allocates, writes and frees `size` bytes. Returns the number of page faults.
long run_burst(std::size_t size) {
  const long initial_count = count_page_faults();
  std::vector<std::string> allocations(size / kAllocationSize, std::string(kAllocationSize, 'x'));
  const long fault_count = count_page_faults() - initial_count;
  EXPECT_EQ(allocations.back().back(), 'x');
  return fault_count;
}

// Returns the resident bytes among the last `size` of the heap.
std::size_t measure_resident_size(std::size_t size) {
  char* begin = static_cast<char*>(sbrk(0)) - size;
  begin -= reinterpret_cast<std::uintptr_t>(begin) % kPageSize;
  std::vector<unsigned char> pages(size / kPageSize);
  EXPECT_EQ(mincore(begin, size, pages.data()), 0);
  return kPageSize * std::count_if(pages.begin(), pages.end(), [](auto page) { return page & 1U; });
}

// malloc's options last as long as the process, so each case runs in a new one.
void run_in_new_process(void (*run_case)()) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT((run_case(), std::_Exit(testing::Test::HasFailure() ? 1 : 0)),
              testing::ExitedWithCode(0), "");
}

TEST(HeapReserveTest, MakesTheFreeSpaceResident) {
  run_in_new_process([] {
    HeapReserve heap;
    heap.populate_heap(kReserveSize);
    EXPECT_GE(mallinfo2().keepcost, kReserveSize);
    EXPECT_EQ(measure_resident_size(kReserveSize), kReserveSize);
  });
}

TEST(HeapReserveTest, RepeatedBurstsWithinTheReserveTakeFewPageFaults) {
  run_in_new_process([] {
    HeapReserve heap;
    heap.populate_heap(kReserveSize);
    for (int burst = 0; burst < 3; ++burst) {
      // Without the reserve, each of the 2,048 pages faults.
      EXPECT_LT(run_burst(kReserveSize / 2), 100);
    }
  });
}

TEST(HeapReserveTest, KeepsOnlyTheReserveAfterTemporaryAllocations) {
  run_in_new_process([] {
    HeapReserve heap;
    heap.populate_heap(kReserveSize);
    const std::size_t free_size = mallinfo2().keepcost;
    for (const std::size_t size : {kReserveSize / 2, 3 * kReserveSize / 2}) {
      heap.run_and_release([size] { run_burst(size); });
      EXPECT_LE(mallinfo2().keepcost, free_size + kPageSize);
      EXPECT_EQ(measure_resident_size(kReserveSize), kReserveSize);
    }
  });
}

TEST(HeapReserveTest, AnotherThreadMakesTheGrowthResident) {
  run_in_new_process([] {
    HeapReserve heap;
    heap.populate_heap(kReserveSize);
    int task_count = 0;
    const auto run_task = [&task_count](const std::function<void()>& task) {
      ++task_count;
      std::jthread thread(task);
    };
    heap.populate_growth(run_task);
    EXPECT_EQ(task_count, 0);

    const std::string allocation(3 * kReserveSize / 2, 'x');
    heap.populate_growth(run_task);
    heap.populate_growth(run_task);

    EXPECT_EQ(task_count, 1);
    EXPECT_EQ(measure_resident_size(kReserveSize), kReserveSize);
    EXPECT_EQ(allocation.back(), 'x');
  });
}

TEST(HeapReserveTest, ShrinksToTheReserveAfterALargerBurst) {
  run_in_new_process([] {
    HeapReserve heap;
    heap.populate_heap(kReserveSize);
    run_burst(8 * kReserveSize);
    EXPECT_GE(mallinfo2().keepcost, kReserveSize);
    EXPECT_LE(mallinfo2().keepcost, 3 * kReserveSize);
  });
}

}  // namespace
}  // namespace tallytree
