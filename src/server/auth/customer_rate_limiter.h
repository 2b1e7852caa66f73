#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "protocol/wire/sale.h"

namespace tallytree {

// Limits the requests of each customer with the generic cell rate algorithm, in a set-associative
// table of 1 MiB. A full set forgets the customer with the fewest recent requests, so a flood from
// many customers never refuses another one, and the busiest stay limited. Reads no clock. Not
// thread-safe.
class CustomerRateLimiter {
 public:
  static constexpr Duration kRequestInterval = 200ms;
  static constexpr int kBurstCount = 20;

  // Counts the request and returns zero, or returns the time until a request will be admitted.
  [[nodiscard]] Duration admit_request(std::string_view tag, TimePoint now);

 private:
  static constexpr std::size_t kSetCount = 8192;

  struct Entry {
    std::uint64_t tag_hash = 0;
    // When the customer has its whole burst again.
    TimePoint refill_time = TimePoint::min();
  };

  // Both are set by the first request. The key is random, so no client can choose colliding tags.
  std::vector<std::array<Entry, 8>> sets_;
  HashKey hash_key_{};
};

}  // namespace tallytree
