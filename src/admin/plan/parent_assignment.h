#pragma once

#include <span>

#include "server/config/cluster_config.h"

namespace tallytree {

// Sets `parents` of each child to min(parent_count, combiners.size()) of `combiners`.
//
// No combiner is the primary of more than its equal share of the children; within that limit, a
// child gets a primary on its own host. The backups of one primary's children are spread over the
// other combiners, preferably on other hosts and in other zones, so that a failure adds little load
// to each of them. A child keeps the parents that it has unless its primary is above its share.
// Unless `may_reassign`, a child keeps its parents even if its primary has more than its share.
void assign_parents(std::span<NodeConfig* const> children,
                    std::span<const NodeConfig* const> combiners, std::size_t parent_count,
                    bool may_reassign);

}  // namespace tallytree
