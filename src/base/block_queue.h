#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <deque>
#include <memory>
#include <new>
#include <type_traits>
#include <utility>

#include "base/prefetch.h"

namespace tallytree {

// A queue for one element per request. Unlike the packaged deques, it has large blocks, reuses the
// last one that it has emptied, and prefetches the elements, which leave the cache while they wait.
template <class T>
class BlockQueue {
 public:
  BlockQueue() = default;
  BlockQueue(const BlockQueue&) = delete;
  BlockQueue& operator=(const BlockQueue&) = delete;

  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] T& front() { return *front_; }
  [[nodiscard]] const T& front() const { return *front_; }
  // Returns the element `offset` positions behind the first, or nullptr if that is in no block or
  // in a later one.
  [[nodiscard]] const T* peek_element(std::size_t offset) const {
    return offset < std::min<std::size_t>(size_, front_limit_ - front_) ? front_ + offset : nullptr;
  }
  [[nodiscard]] T& back() { return back_end_[-1]; }

  // Appends the result of create(), which is constructed in place. Copying a temporary would load
  // whole words that were just stored in parts, which stalls.
  template <class Factory>
  void emplace_result(Factory&& create) {
    if (back_end_ == back_limit_) [[unlikely]] {
      add_block();
    }
    ++size_;
    prefetch_ahead(back_end_);
    T* element = back_end_++;
    new (element) T(create());
  }
  void push_back(const T& value) {
    emplace_result([&value] { return value; });
  }
  void pop_front() {
    --size_;
    prefetch_ahead(front_);
    if (++front_ == front_limit_) [[unlikely]] {
      remove_block();
    }
  }

 private:
  static_assert(std::is_trivially_destructible_v<T>);
  static constexpr std::size_t kBlockLength = (std::size_t{16} << 10U) / sizeof(T);
  static constexpr std::size_t kPrefetchDistance = 8 * kCacheLineSize;

  // Leaves its elements uninitialized.
  union Block {
    Block() {}  // NOLINT(modernize-use-equals-default, cppcoreguidelines-pro-type-member-init)

    std::array<T, kBlockLength> elements;
  };

  static void prefetch_ahead(const T* element) {
    prefetch_address(reinterpret_cast<const char*>(element) + kPrefetchDistance);
  }

  [[gnu::noinline]] void add_block() {
    blocks_.push_back(spare_block_ ? std::move(spare_block_) : std::make_unique<Block>());
    back_end_ = blocks_.back()->elements.data();
    back_limit_ = back_end_ + kBlockLength;
    if (blocks_.size() == 1) {
      front_ = back_end_;
      front_limit_ = back_limit_;
    }
  }
  [[gnu::noinline]] void remove_block() {
    spare_block_ = std::move(blocks_.front());
    blocks_.pop_front();
    if (!blocks_.empty()) {
      front_ = blocks_.front()->elements.data();
      front_limit_ = front_ + kBlockLength;
    }
  }

  // The first element and the end of its block, and the end of the last element and of its block.
  T* front_ = nullptr;
  T* front_limit_ = nullptr;
  T* back_end_ = nullptr;
  T* back_limit_ = nullptr;
  std::size_t size_ = 0;
  std::deque<std::unique_ptr<Block>> blocks_;
  std::unique_ptr<Block> spare_block_;
};

}  // namespace tallytree
