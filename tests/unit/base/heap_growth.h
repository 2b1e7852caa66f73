#pragma once

#include <malloc.h>

#include <cstddef>
#include <functional>

namespace tallytree {

// Calls operation(index) for each index below `call_count`. Returns the number of calls that
// increased the allocated part of glibc's heap, which is 0 under a sanitizer's allocator.
inline int count_heap_increases(int call_count, const std::function<void(int)>& operation) {
  int increase_count = 0;
  for (int index = 0; index < call_count; ++index) {
    const std::size_t previous_size = mallinfo2().uordblks;
    operation(index);
    increase_count += mallinfo2().uordblks > previous_size ? 1 : 0;
  }
  return increase_count;
}

}  // namespace tallytree
