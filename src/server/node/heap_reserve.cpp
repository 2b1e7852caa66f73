#include "server/node/heap_reserve.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/mapped_memory.h"

namespace tallytree {
namespace {

// Smaller allocations reuse the heap instead of mapping new pages. glibc accepts no larger value.
constexpr int kMmapThreshold = 32 << 20;
// MADV_COLLAPSE of Linux 6.1, which glibc 2.36 does not define.
constexpr int kCollapseAdvice = 25;

char* get_heap_end() { return static_cast<char*>(sbrk(0)); }

char* get_free_space_begin() { return get_heap_end() - mallinfo2().keepcost; }

bool set_malloc_option(int option, std::size_t value) {
  return mallopt(option, static_cast<int>(value)) == 1;  // NOLINT(concurrency-mt-unsafe)
}

// All three calls are optimizations, which older kernels refuse.
void make_resident(char* begin, const char* end) {
  const std::size_t size = end > begin ? end - begin : 0;
  madvise(begin, size, MADV_HUGEPAGE);
  madvise(begin, size, MADV_POPULATE_WRITE);
  madvise(begin, size, kCollapseAdvice);
}

}  // namespace

HeapReserve::HeapReserve() {
  if (set_malloc_option(M_MMAP_THRESHOLD, kMmapThreshold) && mallinfo2().keepcost > 0) {
    char* free_space_begin = get_free_space_begin();
    begin_ = align_to_huge_page(free_space_begin);
    padding_.reserve(begin_ - free_space_begin);
  }
}

void HeapReserve::populate_heap(std::size_t free_size) {
  if (begin_ == nullptr) {
    return;
  }
  char* free_space_begin = get_free_space_begin();
  const std::size_t size = align_to_huge_page(free_space_begin + free_size) - free_space_begin;
  // malloc trims the free space to M_TOP_PAD once it exceeds M_TRIM_THRESHOLD.
  set_malloc_option(M_TRIM_THRESHOLD, 2 * (size + kHugePageSize));
  // The heap grows by this allocation, and keeps its size afterwards. Volatile prevents elision.
  void* volatile block = ::operator new(size);
  ::operator delete(block);
  set_malloc_option(M_TOP_PAD, free_size);
  make_resident(begin_, get_heap_end());
  populated_end_ = get_heap_end();
}

void HeapReserve::populate_growth(const std::function<void(std::function<void()>)>& submit_task) {
  char* end = get_heap_end();
  if (populated_end_ == nullptr || end <= populated_end_) {
    populated_end_ = std::min(populated_end_, end);
    return;
  }
  madvise(begin_, end - begin_, MADV_HUGEPAGE);
  // Populating changes no contents, and fails harmlessly where the heap has shrunk since. Each call
  // holds a lock that the main thread needs to map memory, so it covers only one huge page.
  submit_task([begin = align_to_huge_page(std::exchange(populated_end_, end)), end] {
    for (char* page = begin; page < end; page += kHugePageSize) {
      madvise(page, std::min<std::size_t>(kHugePageSize, end - page), MADV_POPULATE_WRITE);
    }
  });
}

void HeapReserve::run_and_release(const std::function<void()>& function) const {
  char* previous_end = get_heap_end();
  function();
  if (get_heap_end() <= previous_end) {
    return;
  }
  // malloc_trim also discards the free pages inside the heap, including those of the reserve.
  malloc_trim(std::max<std::ptrdiff_t>(previous_end - get_free_space_begin(), 0));
  if (populated_end_ != nullptr) {
    make_resident(begin_, std::min(previous_end, get_heap_end()));
  }
}

}  // namespace tallytree
