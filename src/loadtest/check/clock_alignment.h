// Each generator starts by its own wall clock, so the times of two histories have an offset. Every
// generator reads the clocks of the root's replicas, which bounds that offset.
#pragma once

#include <optional>
#include <span>

#include "loadtest/check/history.h"

namespace tallytree {

struct ClockAlignment {
  // The largest difference between two generators' clocks, before and after the alignment.
  RunTime max_offset = 0;
  RunTime uncertainty = 0;
};

// Moves the times of `histories`, which have one generator each, to one clock. Returns nullopt, and
// changes nothing, unless one node has answered every generator.
[[nodiscard]] std::optional<ClockAlignment> align_clocks(std::span<History> histories);

}  // namespace tallytree
