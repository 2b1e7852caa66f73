#pragma once

#include <array>
#include <cstdint>

#include "base/node_id.h"

namespace tallytree::raft {

// The position of a replica in its group's order of preferred leaders. Lower values come first.
struct ReplicaRank {
  // The index of the replica's zone in `leader_zones`, or the size of that list.
  std::uint8_t zone = 0;
  // Among all replicas of the group, and so also ascending with `zone`.
  std::uint8_t position = 0;

  friend bool operator==(const ReplicaRank&, const ReplicaRank&) = default;
};

// By replica index. Safety does not depend on the replicas having the same values.
using GroupRanks = std::array<ReplicaRank, kMaxReplicaCount>;

}  // namespace tallytree::raft
