#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tallytree {

// What a node knows about the active gateways at or below it. It travels upwards in every frame,
// and a shard leader times holds and offers by it. Each field is the maximum over the gateways.
// A gateway that is cut off from one shard counts for none, because load balancers drop it.
struct GatewayEvidence {
  // When a gateway last was ready and reached the root. kNever on such a gateway itself.
  TimePoint ready_time = TimePoint::min();
  // When an overloaded gateway last left requests of its clients unread.
  TimePoint throttle_time = TimePoint::min();
  // A ready gateway has sent the events of this version.
  std::uint64_t directory_version = 0;

  void merge_evidence(const GatewayEvidence& other) {
    ready_time = std::max(ready_time, other.ready_time);
    throttle_time = std::max(throttle_time, other.throttle_time);
    directory_version = std::max(directory_version, other.directory_version);
  }
};

}  // namespace tallytree
