#include "base/block_pool.h"

#include <mutex>
#include <new>
#include <thread>
#include <utility>
#include <vector>

#include "base/mapped_memory.h"
#include "base/prefetch.h"
#include "base/time.h"

namespace tallytree {
namespace {

constexpr std::size_t kRegionSize = 32 * kHugePageSize;
constexpr Duration kRebalanceInterval = 50ms;
// Per interval, which is 10 MiB/s. Allocations pause at the sell-out, but the load does not.
constexpr std::size_t kRefillBlockCount = 8;

class BlockPool {
 public:
  void* allocate() {
    const std::lock_guard lock(mutex_);
    is_in_use_ = true;
    return resident_blocks_.empty() ? take_released_block() : take_last(resident_blocks_);
  }

  void deallocate(void* block) {
    const std::lock_guard lock(mutex_);
    resident_blocks_.push_back(block);
  }

  std::size_t get_released_size() {
    const std::lock_guard lock(mutex_);
    return released_blocks_.size() * kMemoryBlockSize;
  }

  // Returns whether a block has been allocated since the previous call.
  bool poll_use() {
    const std::lock_guard lock(mutex_);
    return std::exchange(is_in_use_, false);
  }

  // Moves one block towards a reserve of min_count to max_count. Returns false if none had to.
  bool adjust_reserve(std::size_t min_count, std::size_t max_count) {
    std::unique_lock lock(mutex_);
    const bool is_short = resident_blocks_.size() < min_count;
    if (!is_short && resident_blocks_.size() <= max_count) {
      return false;
    }
    void* block = is_short ? take_released_block() : take_last(resident_blocks_);
    lock.unlock();
    const std::span bytes(static_cast<char*>(block), kMemoryBlockSize);
    if (is_short) {
      touch_pages(bytes);
    } else {
      release_pages(bytes);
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
      char* region = regions_.emplace_back(kRegionSize).get_bytes().data();
      for (std::size_t end = kRegionSize; end > 0; end -= kMemoryBlockSize) {
        released_blocks_.push_back(region + end - kMemoryBlockSize);
      }
    }
    return take_last(released_blocks_);
  }

  std::mutex mutex_;
  std::vector<MappedMemory> regions_;
  // The free blocks with and without physical memory.
  std::vector<void*> resident_blocks_;
  std::vector<void*> released_blocks_;
  bool is_in_use_ = false;
};

// Each block shares the pool, which therefore outlives it.
const std::shared_ptr<BlockPool>& get_pool() {
  static const auto kPool = std::make_shared<BlockPool>();
  return kPool;
}

}  // namespace

MemoryBlock allocate_block(std::size_t size) {
  if (size != kMemoryBlockSize) {
    constexpr std::align_val_t kAlignment{kCacheLineSize};
    return {::operator new(size, kAlignment),
            [](void* block) { ::operator delete(block, kAlignment); }};
  }
  return {get_pool()->allocate(), [pool = get_pool()](void* block) { pool->deallocate(block); }};
}

std::size_t get_released_pool_size() { return get_pool()->get_released_size(); }

struct BlockPoolRebalancer::Thread {
  std::jthread thread;
};

BlockPoolRebalancer::BlockPoolRebalancer(std::size_t reserve_size)
    : thread_(
          std::make_unique<Thread>(Thread{std::jthread([reserve_size](const std::stop_token& stop) {
            const std::size_t count = reserve_size / kMemoryBlockSize;
            for (std::size_t min_count = count; !stop.stop_requested();) {
              // A burst needs the CPU time that replacing all its blocks at once would take.
              min_count = get_pool()->poll_use() ? count / 4 : min_count;
              if (!get_pool()->adjust_reserve(min_count, count * 9 / 8)) {
                std::this_thread::sleep_for(kRebalanceInterval);
                min_count = std::min(min_count + kRefillBlockCount, count);
              }
            }
          })})) {}

BlockPoolRebalancer::~BlockPoolRebalancer() = default;

}  // namespace tallytree
