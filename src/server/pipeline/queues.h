// FIFO queues that stop allocating once they have reached their working size.
#pragma once

#include <algorithm>
#include <bit>
#include <boost/circular_buffer.hpp>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "protocol/wire/codec.h"

namespace tallytree {

template <class T>
class RingQueue : public boost::circular_buffer<T> {
 public:
  T& append(T value) {
    if (this->full()) {
      this->set_capacity(std::max<std::size_t>(4, 2 * this->capacity()));
    }
    this->push_back(std::move(value));
    return this->back();
  }

  // Frees the capacity that an earlier burst left behind.
  void release_memory() {
    const std::size_t capacity = std::max<std::size_t>(16, 2 * this->size());
    if (this->capacity() > 2 * capacity) {
      this->set_capacity(capacity);
    }
  }
};

// Numbers its items consecutively. The numbers wrap around.
template <class T>
class NumberedQueue {
 public:
  using Id = std::uint32_t;

  [[nodiscard]] bool is_empty() const { return count_ == 0; }
  [[nodiscard]] Id get_count() const { return count_; }
  [[nodiscard]] Id get_first_id() const { return first_id_; }
  [[nodiscard]] Id get_next_id() const { return first_id_ + count_; }
  [[nodiscard]] bool contains(Id id) const { return id - first_id_ < count_; }
  // Precondition: contains(id).
  [[nodiscard]] T& operator[](Id id) { return items_[id & mask_]; }
  [[nodiscard]] const T& operator[](Id id) const { return items_[id & mask_]; }

  // Invalidates references to items. The new items keep the values of removed ones.
  void append_items(Id count) {
    if (count_ + count > items_.size()) {
      set_capacity(count_ + count);
    }
    count_ += count;
  }
  // Removes the first `count` items without destroying them.
  void remove_items(Id count) {
    first_id_ += count;
    count_ -= count;
  }
  // Removes and destroys every item. Their numbers are not reused.
  void clear() {
    remove_items(count_);
    items_ = std::vector<T>();
  }
  // Frees the capacity that an earlier burst left behind.
  void release_memory() {
    const Id capacity = std::max<Id>(16, 2 * count_);
    if (items_.size() > 2 * std::size_t{capacity}) {
      set_capacity(capacity);
    }
  }

 private:
  [[gnu::noinline]] void set_capacity(Id min_capacity) {
    const Id mask = std::bit_ceil(min_capacity) - 1;
    std::vector<T> items(std::size_t{mask} + 1);
    for (Id id = first_id_; id != get_next_id(); ++id) {
      items[id & mask] = std::move((*this)[id]);
    }
    items_ = std::move(items);
    mask_ = mask;
  }

  // Empty, or mask_ + 1 items.
  std::vector<T> items_;
  Id mask_ = 0;
  Id first_id_ = 0;
  Id count_ = 0;
};

// Holds strings with their length prefixes.
class ByteQueue {
 public:
  // Counts the bytes that were ever appended, and wraps around.
  using Offset = std::uint32_t;

  void append_string(ByteView bytes) {
    if (offset_ > bytes_.size() / 2) {
      erase_removed_bytes();
    }
    if (bytes.size() < kMinLongSize) [[likely]] {
      bytes_.push_back(static_cast<char>(bytes.size()));
      bytes_.append(bytes);
    } else {
      append_encoded(bytes_, bytes);
    }
  }

  [[nodiscard]] Offset get_end_offset() const {
    return erased_size_ + static_cast<Offset>(bytes_.size());
  }
  // The result is valid until the next call of another method.
  [[nodiscard]] ByteView get_strings(Offset begin_offset, Offset end_offset) const {
    return ByteView(bytes_).substr(begin_offset - erased_size_, end_offset - begin_offset);
  }
  void remove_strings_before(Offset offset) { offset_ = offset - erased_size_; }

  // Frees the capacity that an earlier burst left behind.
  void release_memory() {
    if (bytes_.capacity() > std::max<std::size_t>(1024, 4 * (bytes_.size() - offset_))) {
      erase_removed_bytes();
      bytes_.shrink_to_fit();
    }
  }

 private:
  // The length prefix of a shorter string is one byte.
  static constexpr std::size_t kMinLongSize = 128;

  void erase_removed_bytes() {
    erased_size_ += offset_;
    bytes_.erase(0, std::exchange(offset_, 0));
  }

  Bytes bytes_;
  Offset erased_size_ = 0;
  // The index in bytes_ of the first string.
  Offset offset_ = 0;
};

}  // namespace tallytree
