#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/block_pool.h"
#include "base/prefetch.h"
#include "protocol/shard/state/element_codec.h"

namespace tallytree {

// An array in copy-on-write chunks. Growing it copies at most one chunk, and sharing it with a
// snapshot or destroying it takes one step for each chunk.
template <class T>
class ChunkedArray {
 public:
  ChunkedArray() = default;
  ChunkedArray(ChunkedArray&& other) noexcept
      : chunks_(std::exchange(other.chunks_, {})), size_(std::exchange(other.size_, 0)) {}
  ChunkedArray& operator=(ChunkedArray&& other) noexcept {
    chunks_ = std::exchange(other.chunks_, {});
    size_ = std::exchange(other.size_, 0);
    return *this;
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::uint64_t get_byte_count() const { return size_ * kElementSize<T>; }
  [[nodiscard]] T operator[](std::size_t index) const {
    return read_element<T>(chunks_[index / kChunkLength].get_data(), index % kChunkLength);
  }
  [[nodiscard]] T back() const { return (*this)[size_ - 1]; }
  void prefetch_back() const {
    if (size_ > 0) {
      prefetch_address(chunks_[(size_ - 1) / kChunkLength].get_data() +
                       (size_ - 1) % kChunkLength * kElementSize<T>);
    }
  }
  // Returns the index of the first element for which is_before(element) is false, or the size.
  template <class Predicate>
  [[nodiscard]] std::size_t find_partition_point(Predicate&& is_before) const {
    return find_partition_index(size_,
                                [&](std::size_t index) { return is_before((*this)[index]); });
  }

  void set_element(std::size_t index, const T& value) {
    Chunk& chunk = chunks_[index / kChunkLength];
    const std::size_t offset = index % kChunkLength * kElementSize<T>;
    if (offset < chunk.shared_size) {
      chunk.reallocate(chunk.capacity);
    }
    write_encoded(chunk.get_data() + offset, value);
  }
  void push_back(const T& value) {
    if (size_ == chunks_.size() * kChunkLength) {
      // The first chunk doubles, so that a small sale stays small.
      chunks_.emplace_back().reallocate(size_ == 0 ? kFirstChunkSize : kMemoryBlockSize);
    } else if (Chunk& first = chunks_.front();
               size_ < kChunkLength && get_byte_count() + kElementSize<T> > first.capacity) {
      first.reallocate(2 * first.capacity);
    }
    set_element(size_++, value);
  }
  void pop_back() {
    // One empty chunk remains, so that alternating with push_back allocates nothing.
    if (--size_ + 2 * kChunkLength <= chunks_.size() * kChunkLength) {
      chunks_.pop_back();
    }
  }

  // Returns the encoded elements, in order. Later changes do not affect the result.
  [[nodiscard]] std::vector<SharedBytes> share_chunks() const {
    std::vector<SharedBytes> pieces;
    for (std::size_t index = 0; index < size_; index += kChunkLength) {
      const Chunk& chunk = chunks_[index / kChunkLength];
      const std::size_t size = std::min(size_ - index, kChunkLength) * kElementSize<T>;
      chunk.shared_size = std::max(chunk.shared_size, size);
      pieces.push_back({chunk.memory, {chunk.get_data(), size}});
    }
    return pieces;
  }

 private:
  static constexpr std::size_t kChunkLength = kMemoryBlockSize / kElementSize<T>;
  static constexpr std::size_t kFirstChunkSize = 64;
  static_assert(kElementSize<T> <= kFirstChunkSize);

  struct Chunk {
    MemoryBlock memory;
    std::size_t capacity = 0;
    // Another thread may be reading this many bytes.
    mutable std::size_t shared_size = 0;

    [[nodiscard]] char* get_data() const { return static_cast<char*>(memory.get()); }
    void reallocate(std::size_t new_capacity) {
      MemoryBlock copy = allocate_block(new_capacity);
      std::copy_n(get_data(), capacity, static_cast<char*>(copy.get()));
      *this = {std::move(copy), new_capacity};
    }
  };

  std::vector<Chunk> chunks_;
  std::size_t size_ = 0;
};

}  // namespace tallytree
