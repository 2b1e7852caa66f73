#pragma once

#include <span>
#include <vector>

#include "base/node_id.h"

namespace tallytree {

// How the scheduler treats one node.
struct CorePlacement {
  // Empty if the node keeps all its cores.
  std::vector<int> cores;
  bool has_low_priority = false;
  // NodeOptions::has_separate_cores.
  bool has_separate_cores = false;
};

// Returns the placement of `id`, one of the `nodes` that share `cores`. Only a crowd of gateways
// beside the nodes that they wait for changes the defaults. See journal/core-placement.md.
[[nodiscard]] CorePlacement select_core_placement(std::span<const NodeId> nodes, NodeId id,
                                                  std::span<const int> cores);

// Returns the part of `cores` that select_core_placement gives to shard replicas alone.
[[nodiscard]] std::span<const int> list_shard_cores(std::span<const NodeId> nodes,
                                                    std::span<const int> cores);

}  // namespace tallytree
