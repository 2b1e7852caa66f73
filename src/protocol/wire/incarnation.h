#pragma once

#include <array>
#include <compare>
#include <cstdint>

#include "base/node_id.h"

namespace tallytree {

// Orders the processes that have run under one replica id; see docs/replication.md. The default
// value precedes all others and means "none".
struct Incarnation {
  std::uint64_t number = 0;
  // Random. Orders two processes that chose the same number.
  std::uint64_t tie_breaker = 0;

  [[nodiscard]] bool is_set() const { return number != 0; }

  friend bool operator==(const Incarnation&, const Incarnation&) = default;
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 reports the generated comparison with 0.
  friend std::strong_ordering operator<=>(const Incarnation&, const Incarnation&) = default;
};

// Indexed by replica index. Those beyond the size of the group are unset.
using GroupIncarnations = std::array<Incarnation, kMaxReplicaCount>;

// Is exact once a replica has recovered, for which it learns the incarnations of all ids but one.
[[nodiscard]] inline std::uint32_t infer_group_size(const GroupIncarnations& incarnations) {
  return incarnations[kDefaultReplicaCount].is_set() || incarnations.back().is_set()
             ? kMaxReplicaCount
             : kDefaultReplicaCount;
}

}  // namespace tallytree
