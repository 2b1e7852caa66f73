#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/node_id.h"

namespace tallytree {

// A multiset of shard counts, each at most kMaxShardCount, with its maximum in constant time.
class ShardCountHistogram {
 public:
  void insert_count(std::uint8_t shard_count) {
    ++frequencies_.at(shard_count);
    used_counts_ |= std::uint64_t{1} << shard_count;
  }
  // Precondition: the set contains `shard_count`.
  void erase_count(std::uint8_t shard_count) {
    if (--frequencies_.at(shard_count) == 0) {
      used_counts_ ^= std::uint64_t{1} << shard_count;
    }
  }
  // Returns 0 if the set is empty.
  [[nodiscard]] std::uint8_t get_maximum() const {
    return static_cast<std::uint8_t>(std::bit_width(used_counts_ >> 1U));
  }

 private:
  std::array<std::uint32_t, kMaxShardCount + 1> frequencies_{};
  std::uint64_t used_counts_ = 0;
};

}  // namespace tallytree
