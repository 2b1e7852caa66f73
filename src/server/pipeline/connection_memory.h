#pragma once

#include <cstddef>

namespace tallytree {

// The memory of one authenticated connection beyond that of an idle one, or the sum for all.
struct ConnectionMemory {
  // The capacity of the input and output buffers, and the queued replies' text.
  std::size_t buffer_size = 0;
  // An estimate for the requests in flight, including those that wait for an earlier one.
  std::size_t request_size = 0;
  // An estimate. A limit on their number bounds the subscriptions.
  std::size_t subscription_size = 0;

  // Returns what counts toward ClientLimits::max_total_buffered_size.
  [[nodiscard]] std::size_t get_limited_size() const { return buffer_size + request_size; }

  // Updates a sum after one of its terms has changed.
  void replace_term(const ConnectionMemory& old_term, const ConnectionMemory& new_term) {
    buffer_size += new_term.buffer_size - old_term.buffer_size;
    request_size += new_term.request_size - old_term.request_size;
    subscription_size += new_term.subscription_size - old_term.subscription_size;
  }
};

}  // namespace tallytree
