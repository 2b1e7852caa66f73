// FIFO queues that stop allocating once they have reached their working size.
#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <utility>

#include "base/bytes.h"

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

  T& append_default() { return append(T()); }

  // Frees the capacity that an earlier burst left behind.
  void release_memory() {
    const std::size_t capacity = std::max<std::size_t>(16, 2 * this->size());
    if (this->capacity() > 2 * capacity) {
      this->set_capacity(capacity);
    }
  }
};

class ByteQueue {
 public:
  // Precondition: `bytes` has fewer than 128 bytes.
  void append_string(ByteView bytes) {
    if (offset_ > bytes_.size() / 2) {
      bytes_.erase(0, std::exchange(offset_, 0));
    }
    bytes_.push_back(static_cast<char>(bytes.size()));
    bytes_.append(bytes);
  }

  // Removes the first `count` strings, and returns them with their length prefixes. The result is
  // valid until the next call of another method.
  ByteView take_strings(std::size_t count) {
    const std::size_t begin_offset = offset_;
    for (; count > 0; --count) {
      offset_ += 1 + static_cast<unsigned char>(bytes_[offset_]);
    }
    return {bytes_.data() + begin_offset, offset_ - begin_offset};
  }

  // Frees the capacity that an earlier burst left behind.
  void release_memory() {
    if (bytes_.capacity() > std::max<std::size_t>(1024, 4 * (bytes_.size() - offset_))) {
      bytes_.erase(0, std::exchange(offset_, 0));
      bytes_.shrink_to_fit();
    }
  }

 private:
  Bytes bytes_;
  std::size_t offset_ = 0;
};

}  // namespace tallytree
