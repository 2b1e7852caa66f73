#pragma once

#include <cstddef>
#include <memory>

namespace tallytree {

inline constexpr unsigned kMemoryBlockSizeBits = 16;
inline constexpr std::size_t kMemoryBlockSize = std::size_t{1} << kMemoryBlockSizeBits;

// Uninitialized memory at the start of a cache line. The last owner may be on any thread.
using MemoryBlock = std::shared_ptr<void>;

// A block whose size is a power of two, from a cache line to kMemoryBlockSize, comes from a
// process-wide pool on transparent huge pages, and any other from the heap. A first touch of
// ordinary pages costs a shard more than the rest of a claim; see journal/key-index.md.
[[nodiscard]] MemoryBlock allocate_block(std::size_t size);

// Returns the size of the pool's free blocks that are mapped and not resident. Thread-safe.
[[nodiscard]] std::size_t get_released_pool_size();

// While it exists, a thread keeps about `reserve_size` bytes of the pool's free blocks resident, so
// that allocating takes no page fault, and returns the other free blocks to the system. It replaces
// the first three quarters of the reserve slowly, and only once allocations pause.
class BlockPoolRebalancer {
 public:
  explicit BlockPoolRebalancer(std::size_t reserve_size);
  BlockPoolRebalancer(const BlockPoolRebalancer&) = delete;
  BlockPoolRebalancer& operator=(const BlockPoolRebalancer&) = delete;
  ~BlockPoolRebalancer();

 private:
  struct Thread;
  std::unique_ptr<Thread> thread_;
};

}  // namespace tallytree
