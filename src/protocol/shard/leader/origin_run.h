#pragma once

#include <utility>

#include "protocol/tree/origin.h"

namespace tallytree {

// Consecutive requests of one batch, which one call of Downlink::send_answer can answer.
struct OriginRun {
  Origin first;
  std::uint32_t count = 1;

  // Returns false, with no effect, unless `next` continues this run.
  bool try_append(const OriginRun& next) {
    const bool is_next = next.first.sequence == first.sequence + count &&
                         next.first.link == first.link && next.first.lane == first.lane &&
                         next.first.batch == first.batch &&
                         count + next.count <= kMaxAnswerRunCount;
    count += is_next ? next.count : 0;
    return is_next;
  }
  // Removes and returns the first `prefix_count` requests. Precondition: prefix_count <= count.
  OriginRun take_prefix(std::uint32_t prefix_count) {
    count -= prefix_count;
    return {std::exchange(first, first.advance_by(prefix_count)), prefix_count};
  }
};

}  // namespace tallytree
