#pragma once

#include <cstdint>
#include <vector>

#include "base/node_id.h"
#include "protocol/wire/timing.h"

namespace tallytree {

enum class Routing : std::uint8_t {
  // One parent at a time; the others are backups.
  kTree,
  // A random parent for each frame. This evens out uneven gateways, but delays more of them behind
  // a slow combiner, so it is
  // off: use it when a few gateways saturate their combiner. See journal/routing-and-levels.md.
  kPyramid,
};

struct TreeTuning {
  // Unless 0, a child leaves a combiner that has been silent for this long, instead of waiting for
  // kEchoTimeout, if the next combiner's windows have room for every unanswered claim. See
  // journal/routing-and-levels.md.
  Duration hedge_delay = kDefaultHedgeDelay;
};

// What a node needs to know about its position in the cluster.
struct TreeConfig {
  NodeId id;
  // Combiners in order of preference. Empty on a replica, and on a top-level combiner or gateway,
  // whose parents are the replicas of the root and of every shard.
  std::vector<NodeId> parents;
  std::uint8_t shard_count = 1;
  Routing routing = Routing::kTree;
  TreeTuning tuning;
};

// Returns the peers to which the node opens connections; every other peer connects to it.
[[nodiscard]] std::vector<NodeId> list_dialed_peers(const TreeConfig& config);

}  // namespace tallytree
