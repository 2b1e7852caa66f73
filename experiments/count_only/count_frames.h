#pragma once

#include "single_owner/frame_filter.h"

namespace tallytree::experiments {

// Returns the filter that replaces consecutive claims of one sale and quantity by their count. The
// receiver sees that many claims with an empty key.
[[nodiscard]] FrameFilter create_count_filter();

}  // namespace tallytree::experiments
