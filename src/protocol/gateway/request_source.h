#pragma once

#include "protocol/tree/origin.h"

namespace tallytree {

// A gateway has no children, so the lowest bits of Origin::link say which component submitted a
// request.
inline constexpr unsigned kSourceBitCount = 2;
inline constexpr LinkKey kClaimSource = 0;  // Origin::sequence is the client's RequestToken.
inline constexpr LinkKey kReceiptSource = 1;
inline constexpr LinkKey kTaskSource = 2;
// An operation with a single step. Origin::sequence is the client's RequestToken.
inline constexpr LinkKey kOperationSource = 3;

[[nodiscard]] inline LinkKey get_request_source(const Origin& origin) {
  return origin.link % (1U << kSourceBitCount);
}

// The other bits of the link of a batch's element hold its start time in milliseconds, modulo 12
// days, so that a resubmitted claim or release keeps its deadline without any state per request.
[[nodiscard]] inline LinkKey create_claim_link(TimePoint start_time) {
  return static_cast<LinkKey>(start_time.time_since_epoch() / 1ms) << kSourceBitCount;
}

// Returns the start time of a batch's element, or a time up to 1 ms earlier.
[[nodiscard]] inline TimePoint get_claim_start_time(const Origin& origin, TimePoint now) {
  const LinkKey start_link = origin.link - get_request_source(origin);
  const LinkKey age_ms = (create_claim_link(now) - start_link) >> kSourceBitCount;
  return std::chrono::floor<std::chrono::milliseconds>(now) - age_ms * 1ms;
}

}  // namespace tallytree
