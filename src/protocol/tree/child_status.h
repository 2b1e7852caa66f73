#pragma once

#include <cstdint>

#include "base/node_id.h"

namespace tallytree {

// A set of children of one role. Beyond kChildMaskWidth children, several share a bit.
using ChildMask = std::uint32_t;
inline constexpr unsigned kChildMaskWidth = 31;
inline constexpr ChildMask kAllChildren = (ChildMask{1} << kChildMaskWidth) - 1;

[[nodiscard]] inline ChildMask get_child_bit(NodeId child) {
  return ChildMask{1} << ((child.shard * kMaxReplicaCount + child.index) % kChildMaskWidth);
}

// What a replica hears from its children. Combiners substitute for each other, so a minority of
// them is in neither set.
struct ChildStatus {
  // The children without a recent frame, including those that have failed to connect.
  ChildMask silent = 0;
  // The children whose recent frame seeks a leader.
  ChildMask seeking = 0;
};

}  // namespace tallytree
