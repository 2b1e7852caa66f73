#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/node_id.h"
#include "protocol/wire/timing.h"

namespace tallytree {

enum class Routing : std::uint8_t {
  // One parent at a time; the others are backups.
  kTree,
  // A random parent for each frame. This evens out uneven gateways, but delays more of them behind
  // a slow combiner, so it is off: use it when a few gateways saturate their combiner. See
  // journal/routing-and-levels.md.
  kPyramid,
};

struct TreeTuning {
  // Returns the least silence after which a child leaves a combiner.
  [[nodiscard]] Duration get_combiner_timeout() const {
    return hedge_delay > 0s ? std::min(hedge_delay, kEchoTimeout) : kEchoTimeout;
  }

  Duration hedge_delay = kDefaultHedgeDelay;
  // The time between two commits of a busy Raft group. At 6 ms a compact cluster needs a fifth less
  // CPU time and its median latency triples, so increase it only when cores are scarce. See
  // journal/cpu-per-claim.md.
  Duration commit_interval = kRaftInterval;
};

// Returns the time within which a parent echoes a frame, if its children wait for `min_timeout`.
[[nodiscard]] constexpr Duration get_echo_delay(Duration min_timeout) {
  return std::min(kMaxEchoDelay, min_timeout / 2);
}

// What a node needs to know about its position in the cluster.
struct TreeConfig {
  NodeId id;
  // Combiners in order of preference. Empty on a replica, and on a top-level combiner or gateway,
  // whose parents are the replicas of the root and of every shard.
  std::vector<NodeId> parents;
  std::uint8_t shard_count = 1;
  Routing routing = Routing::kTree;
  TreeTuning tuning;
  GroupSizes group_sizes;
  // The combiners and whole groups that a reload has replaced as parents. They finish the requests
  // that they hold, and get new ones only for a group that no other parent offers.
  std::vector<NodeId> former_parents;
};

// Returns the peers to which the node opens connections; every other peer connects to it.
[[nodiscard]] std::vector<NodeId> list_dialed_peers(const TreeConfig& config);

}  // namespace tallytree
