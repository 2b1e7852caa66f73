#pragma once

#include <cstdint>
#include <vector>

#include "base/node_id.h"

namespace tallytree {

enum class Routing : std::uint8_t {
  // One parent at a time; the others are backups.
  kTree,
  // A random parent for each frame.
  kPyramid,
};

enum class Pacing : std::uint8_t {
  // A busy node sends its claims in rounds; see RoundClock.
  kRounds,
  // Every link sends whenever its interval allows.
  kIntervals,
};

// What a node needs to know about its position in the cluster.
struct TreeConfig {
  NodeId id;
  // Combiners in order of preference. Empty on a replica, and on a top-level combiner, whose
  // parents are the replicas of the root and of every shard.
  std::vector<NodeId> parents;
  std::uint8_t shard_count = 1;
  Routing routing = Routing::kTree;
  Pacing pacing = Pacing::kRounds;
};

// Returns the peers to which the node opens connections; every other peer connects to it.
[[nodiscard]] std::vector<NodeId> list_dialed_peers(const TreeConfig& config);

}  // namespace tallytree
