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

  // Has no effect unless the queue is empty.
  void release_memory() {
    if (this->empty()) {
      this->set_capacity(0);
    }
  }
};

class ByteQueue {
 public:
  void append(ByteView bytes) {
    if (offset_ > bytes_.size() / 2) {
      bytes_.erase(0, std::exchange(offset_, 0));
    }
    bytes_.append(bytes);
  }

  // Removes the first `size` bytes. The result is valid until the next non-take call.
  ByteView take(std::size_t size) {
    offset_ += size;
    return {bytes_.data() + offset_ - size, size};
  }

  // Has no effect unless the queue is empty.
  void release_memory() {
    if (offset_ == bytes_.size()) {
      Bytes().swap(bytes_);
      offset_ = 0;
    }
  }

 private:
  Bytes bytes_;
  std::size_t offset_ = 0;
};

}  // namespace tallytree
