#include "base/block_pool.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/unordered/unordered_flat_set.hpp>
#include <condition_variable>
#include <cstdint>
#include <functional>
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

// A set of addresses that yields the lowest. Unlike std::set, it allocates nothing per element, and
// an operation reads few cache lines.
class AddressSet {
 public:
  [[nodiscard]] bool is_empty() const { return addresses_.empty(); }

  void add_address(char* address) {
    if (heap_.size() > 2 * addresses_.size() + kMinHeapSize) {
      heap_.assign(addresses_.begin(), addresses_.end());
      std::ranges::make_heap(heap_, std::greater());
    }
    addresses_.insert(address);
    heap_.push_back(address);
    std::ranges::push_heap(heap_, std::greater());
  }

  // Returns false if the set lacks `address`.
  bool remove_address(char* address) { return addresses_.erase(address) > 0; }

  // Precondition: !is_empty().
  char* take_lowest() {
    char* address = nullptr;
    do {
      std::ranges::pop_heap(heap_, std::greater());
      address = heap_.back();
      heap_.pop_back();
    } while (!remove_address(address));
    return address;
  }

 private:
  static constexpr std::size_t kMinHeapSize = 64;

  boost::unordered_flat_set<char*> addresses_;
  // Has each of addresses_, and removed ones.
  std::vector<char*> heap_;
};

class BlockPool {
 public:
  // In both, the block has 2^size_bits bytes.
  void* allocate(unsigned size_bits) {
    const std::lock_guard lock(mutex_);
    unsigned bits = size_bits;
    while (bits < kMemoryBlockSizeBits && free_parts_[bits].is_empty()) {
      ++bits;
    }
    auto* block = static_cast<char*>(bits < kMemoryBlockSizeBits ? free_parts_[bits].take_lowest()
                                                                 : take_whole_block());
    while (bits-- > size_bits) {
      free_parts_[bits].add_address(block + (std::size_t{1} << bits));
    }
    return block;
  }

  void deallocate(void* memory, unsigned size_bits) {
    const std::lock_guard lock(mutex_);
    auto* block = static_cast<char*>(memory);
    for (; size_bits < kMemoryBlockSizeBits; ++size_bits) {
      const std::size_t size = std::size_t{1} << size_bits;
      char* buddy =
          (reinterpret_cast<std::uintptr_t>(block) & size) == 0 ? block + size : block - size;
      if (!free_parts_[size_bits].remove_address(buddy)) {
        free_parts_[size_bits].add_address(block);
        return;
      }
      block = std::min(block, buddy);
    }
    resident_blocks_.push_back(block);
  }

  // Returns after kRebalanceInterval, or when an allocation leaves fewer than `min_count` resident
  // blocks.
  void wait_for_shortage(std::size_t min_count) {
    std::unique_lock lock(mutex_);
    shortage_count_ = min_count;
    shortage_.wait_for(lock, kRebalanceInterval,
                       [this, min_count] { return shortage_count_ != min_count; });
    shortage_count_ = 0;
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

  void* take_whole_block() {
    is_in_use_ = true;
    if (shortage_count_ > 0 && resident_blocks_.size() <= shortage_count_) {
      shortage_count_ = 0;
      shortage_.notify_one();
    }
    return resident_blocks_.empty() ? take_released_block() : take_last(resident_blocks_);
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
  // The free parts of split blocks, by the logarithm of their size. This is a buddy allocator that
  // prefers low addresses, so that the other blocks become whole again.
  std::array<AddressSet, kMemoryBlockSizeBits> free_parts_;
  bool is_in_use_ = false;
  std::condition_variable shortage_;
  // The min_count of wait_for_shortage while that waits, and otherwise 0.
  std::size_t shortage_count_ = 0;
};

// Each block shares the pool, which therefore outlives it.
const std::shared_ptr<BlockPool>& get_pool() {
  static const auto kPool = std::make_shared<BlockPool>();
  return kPool;
}

}  // namespace

MemoryBlock allocate_block(std::size_t size) {
  if (!std::has_single_bit(size) || size < kCacheLineSize || size > kMemoryBlockSize) {
    constexpr std::align_val_t kAlignment{kCacheLineSize};
    return {::operator new(size, kAlignment),
            [](void* block) { ::operator delete(block, kAlignment); }};
  }
  const auto size_bits = static_cast<unsigned>(std::countr_zero(size));
  return {get_pool()->allocate(size_bits),
          [pool = get_pool(), size_bits](void* block) { pool->deallocate(block, size_bits); }};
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
                // The margin below count / 4 limits the number of wakeups.
                get_pool()->wait_for_shortage(count * 3 / 16);
                min_count = std::min(min_count + kRefillBlockCount, count);
              }
            }
          })})) {}

BlockPoolRebalancer::~BlockPoolRebalancer() = default;

}  // namespace tallytree
