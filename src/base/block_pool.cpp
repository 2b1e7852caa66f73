#include "base/block_pool.h"

#include <sys/mman.h>

#include <cstring>
#include <mutex>
#include <new>
#include <thread>
#include <vector>

#include "base/time.h"

namespace tallytree {
namespace {

constexpr std::size_t kHugePageSize = std::size_t{2} << 20U;
constexpr std::size_t kRegionSize = 32 * kHugePageSize;
constexpr Duration kKeeperInterval = 50ms;

class BlockPool {
 public:
  void* allocate() {
    const std::lock_guard lock(mutex_);
    return resident_blocks_.empty() ? take_released_block() : take_last(resident_blocks_);
  }

  void deallocate(void* block) {
    const std::lock_guard lock(mutex_);
    resident_blocks_.push_back(block);
  }

  // Moves one block towards a reserve of one to two times `count`. Returns false if none had to.
  bool adjust_reserve(std::size_t count) {
    std::unique_lock lock(mutex_);
    const bool is_short = resident_blocks_.size() < count;
    if (!is_short && resident_blocks_.size() <= 2 * count) {
      return false;
    }
    void* block = is_short ? take_released_block() : take_last(resident_blocks_);
    lock.unlock();
    if (is_short) {
      std::memset(block, 0, kMemoryBlockSize);
    } else {
      madvise(block, kMemoryBlockSize, MADV_DONTNEED);
    }
    lock.lock();
    (is_short ? resident_blocks_ : released_blocks_).push_back(block);
    return true;
  }

 private:
  static void* take_last(std::vector<void*>& blocks) {
    void* block = blocks.back();
    blocks.pop_back();
    return block;
  }

  void* take_released_block() {
    if (released_blocks_.empty()) {
      std::size_t size = kRegionSize + kHugePageSize;
      void* region =
          mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      if (region == MAP_FAILED) {
        throw std::bad_alloc();
      }
      std::align(kHugePageSize, kRegionSize, region, size);
      madvise(region, kRegionSize, MADV_HUGEPAGE);
      for (std::size_t end = kRegionSize; end > 0; end -= kMemoryBlockSize) {
        released_blocks_.push_back(static_cast<char*>(region) + end - kMemoryBlockSize);
      }
    }
    return take_last(released_blocks_);
  }

  std::mutex mutex_;
  // The free blocks with and without physical memory.
  std::vector<void*> resident_blocks_;
  std::vector<void*> released_blocks_;
};

// Each block shares the pool, which therefore outlives it.
const std::shared_ptr<BlockPool>& get_pool() {
  static const auto kPool = std::make_shared<BlockPool>();
  return kPool;
}

}  // namespace

MemoryBlock allocate_pooled_block() {
  return {get_pool()->allocate(), [pool = get_pool()](void* block) { pool->deallocate(block); }};
}

MemoryBlock allocate_heap_block(std::size_t size) {
  return {::operator new(size), [](void* block) { ::operator delete(block); }};
}

struct BlockPoolKeeper::Thread {
  std::jthread thread;
};

BlockPoolKeeper::BlockPoolKeeper(std::size_t reserve_size)
    : thread_(
          std::make_unique<Thread>(Thread{std::jthread([reserve_size](const std::stop_token& stop) {
            while (!stop.stop_requested()) {
              if (!get_pool()->adjust_reserve(reserve_size / kMemoryBlockSize)) {
                std::this_thread::sleep_for(kKeeperInterval);
              }
            }
          })})) {}

BlockPoolKeeper::~BlockPoolKeeper() = default;

}  // namespace tallytree
