#pragma once

#include <vector>

#include "protocol/root/state/root_state.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree {

// Returns up to `max_count` sales that are not deleted: open and paused ones first, and within each
// of these two classes the most recently changed first.
[[nodiscard]] std::vector<SaleSummary> summarize_sales(const RootState& state,
                                                       std::size_t max_count);

}  // namespace tallytree
