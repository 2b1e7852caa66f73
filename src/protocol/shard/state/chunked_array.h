#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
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
      : size_(std::exchange(other.size_, 0)), chunks_(std::exchange(other.chunks_, {})) {}
  ChunkedArray& operator=(ChunkedArray&& other) noexcept {
    chunks_ = std::exchange(other.chunks_, {});
    size_ = std::exchange(other.size_, 0);
    return *this;
  }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::uint64_t get_byte_count() const { return size_ * kElementSize<T>; }
  [[nodiscard, gnu::always_inline]] T operator[](std::size_t index) const {
    return read_element<T>(get_address(index));
  }
  [[nodiscard]] T back() const { return (*this)[size_ - 1]; }
  // No effect if `index` is not below the size.
  void prefetch_element(std::size_t index) const {
    if (index < size_) {
      const char* address = get_address(index);
      prefetch_address(address);
      if constexpr (kCacheLineSize % kElementSize<T> != 0) {
        prefetch_address(address + kElementSize<T> - 1);
      }
    }
  }
  // Prefetches the last element and the next.
  void prefetch_back() const {
    if (size_ > 0) {
      prefetch_bytes(get_address(size_ - 1), 2 * kElementSize<T>);
    }
  }
  // Returns the index of the first element for which is_before(element) is false, or the size.
  template <class Predicate>
  [[nodiscard]] std::size_t find_partition_point(Predicate&& is_before) const {
    return find_partition_index(size_,
                                [&](std::size_t index) { return is_before((*this)[index]); });
  }

  // Like find_partition_point, but takes time in proportion to the logarithm of the result's
  // distance from `guess`. Precondition: `guess` is below the size.
  template <class Predicate>
  [[nodiscard]] std::size_t find_partition_point(std::size_t guess, Predicate&& is_before) const {
    std::size_t begin = 0;
    std::size_t end = size_;
    std::size_t step = 1;
    if (is_before((*this)[guess])) {
      for (begin = guess + 1; begin + step <= size_ && is_before((*this)[begin + step - 1]);
           step *= 2) {
        begin += step;
      }
      end = std::min(size_, begin + step - 1);
    } else {
      for (end = guess; end >= step && !is_before((*this)[end - step]); step *= 2) {
        end -= step;
      }
      begin = end >= step ? end - step + 1 : 0;
    }
    return begin + find_partition_index(end - begin, [&](std::size_t offset) {
             return is_before((*this)[begin + offset]);
           });
  }

  void set_element(std::size_t index, const T& value) {
    write_encoded(get_mutable_address(index), value);
  }
  // Replaces each of the `count` elements from `index` on with update(element).
  template <class Update>
  void update_elements(std::size_t index, std::size_t count, Update&& update) {
    for (const std::size_t end = index + count; index < end;) {
      char* address = get_mutable_address(index);
      for (const std::size_t chunk_end = std::min(end, (index / kChunkLength + 1) * kChunkLength);
           index < chunk_end; ++index) {
        address = write_encoded(address, update(read_element<T>(address)));
      }
    }
  }
  void push_back(const T& value) {
    if (size_ == chunks_.size() * kChunkLength) {
      // The first chunk doubles, so that a small sale stays small.
      chunks_.emplace_back().reallocate(size_ == 0 ? kFirstChunkSize : kMemoryBlockSize);
    } else if (Chunk& first = chunks_.front();
               size_ < kChunkLength && get_byte_count() + kElementSize<T> > first.capacity) {
      first.reallocate(std::size_t{2} * first.capacity);
    }
    set_element(size_++, value);
  }
  void append_copies(const T& value, std::size_t count) requires(kElementSize<T> == 1) {
    while (count > 0) {
      // This leaves the last chunk writable up to its capacity.
      push_back(value);
      const Chunk& chunk = chunks_[(size_ - 1) / kChunkLength];
      const std::size_t offset = (size_ - 1) % kChunkLength + 1;
      const std::size_t fill_count = std::min(--count, chunk.capacity - offset);
      std::fill_n(chunk.get_data() + offset, fill_count, std::bit_cast<char>(value));
      size_ += fill_count;
      count -= fill_count;
    }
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
      chunk.shared_size = std::max(chunk.shared_size, static_cast<std::uint32_t>(size));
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
    std::uint32_t capacity = 0;
    // Another thread may be reading this many bytes.
    mutable std::uint32_t shared_size = 0;

    [[nodiscard]] char* get_data() const { return static_cast<char*>(memory.get()); }
    [[gnu::noinline]] void reallocate(std::size_t new_capacity) {
      MemoryBlock copy = allocate_block(new_capacity);
      std::copy_n(get_data(), capacity, static_cast<char*>(copy.get()));
      *this = {std::move(copy), static_cast<std::uint32_t>(new_capacity)};
    }
  };

  [[nodiscard, gnu::always_inline]] const char* get_address(std::size_t index) const {
    return chunks_[index / kChunkLength].get_data() + index % kChunkLength * kElementSize<T>;
  }
  // The rest of the element's chunk is writable too.
  [[nodiscard]] char* get_mutable_address(std::size_t index) {
    Chunk& chunk = chunks_[index / kChunkLength];
    const std::size_t offset = index % kChunkLength * kElementSize<T>;
    if (offset < chunk.shared_size) [[unlikely]] {
      chunk.reallocate(chunk.capacity);
    }
    return chunk.get_data() + offset;
  }

  std::size_t size_ = 0;
  // With many sales most arrays have one chunk, which then needs no further cache miss.
  boost::container::small_vector<Chunk, 1> chunks_;
};

}  // namespace tallytree
