#pragma once

#include <cstddef>
#include <functional>
#include <vector>

namespace tallytree {

// Places the main thread's heap on transparent huge pages, if the system has them, and keeps part
// of its free memory resident, so that the first burst after an idle period takes few page faults.
// See journal/runtime-cpu.md. Has no effect unless malloc is glibc's. Used by the main thread only.
class HeapReserve {
 public:
  // Aligns the heap's free space to a huge page. Construct it before any other thread starts.
  HeapReserve();

  // Makes the heap resident, with at least `free_size` free bytes that malloc does not release.
  void populate_heap(std::size_t free_size);
  // Places what the heap has gained since the last call on huge pages too, and passes `submit_task`
  // a task for another thread that makes it resident. The heap grows by the reserve at once, so the
  // main thread then takes few of its page faults. Makes no system call unless it has grown.
  void populate_growth(const std::function<void(std::function<void()>)>& submit_task);
  // Calls `function`, and returns to the system what its temporary allocations have added to the
  // heap, such as the document tree of a large cluster.toml. The reserve stays resident.
  void run_and_release(const std::function<void()>& function) const;

 private:
  // The first huge page boundary of the heap, or null if the allocator does not support this.
  char* begin_ = nullptr;
  // The end of the heap when it was last populated, or null before populate_heap.
  char* populated_end_ = nullptr;
  // Occupies the addresses below `begin_`, and is never written.
  std::vector<char> padding_;
};

}  // namespace tallytree
