// Flow control: how a shard leader's capacity becomes the quota of each gateway. See
// docs/architecture.md and journal/flow-control.md.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "base/node_id.h"
#include "protocol/wire/frames.h"
#include "protocol/wire/timing.h"

namespace tallytree {

using Seconds = std::chrono::duration<double>;

// The bounds of a window of kTargetDelay. The upper one bounds every lane's memory.
inline constexpr std::uint32_t kMinWindow = 2048;
inline constexpr std::uint32_t kMaxWindow = 512 * 1024;
// The corresponding rates, in claims per second.
inline constexpr double kMinRate = kMinWindow / Seconds(kTargetDelay).count();
inline constexpr double kMaxRate = kMaxWindow / Seconds(kTargetDelay).count();

// The share of its capacity that `plan` gives a shard leader at the peak. The backlog of a stall of
// length L then drains in L * 60 / (100 - 60).
inline constexpr int kPlannedLoadPercent = 60;

// Over all lanes of one gateway. It is below the number of requests at which the gateway stops
// reading from its clients, so that they get a refusal instead of no reply.
inline constexpr std::uint32_t kMaxGatewayClaimCount = 384 * 1024;

// Returns the quota of a shard that serves `rate` claims per second, where `base_latency` is the
// time from the start of a claim to its answer without any queue.
[[nodiscard]] constexpr LaneQuota compute_quota(double rate, Duration base_latency) {
  rate = std::clamp(rate, kMinRate, kMaxRate);
  const Duration duration = std::min(kTargetDelay + base_latency, kMaxQueueDelay);
  return {static_cast<std::uint32_t>(rate * Seconds(duration).count()),
          static_cast<std::uint32_t>(rate * Seconds(kMaxQueueDelay).count()),
          static_cast<std::uint16_t>(duration / 1ms)};
}

// Returns `quota` with the same rate, and limits that also cover a link's `round_trip`.
[[nodiscard]] constexpr LaneQuota extend_quota(LaneQuota quota, Duration round_trip) {
  const std::int64_t window_ms = std::min(quota.window_ms * 1ms + round_trip, kMaxQueueDelay) / 1ms;
  const auto window = static_cast<std::uint32_t>(quota.window * window_ms / quota.window_ms);
  return {window, std::max(quota.max_pending_count, window), static_cast<std::uint16_t>(window_ms)};
}

// Returns the most claims that a shard leader keeps in its backlog. It should have only its
// window, but gets more under a quota that then shrinks, and the gateways' queues wait behind it.
[[nodiscard]] constexpr std::size_t get_max_backlog_count(LaneQuota quota) {
  return std::max(std::size_t{quota.max_pending_count} * 2 / 3, std::size_t{quota.window} * 3 / 2);
}

// Every child gets at least this, so that its first requests need not wait for a quota.
inline constexpr LaneQuota kMinQuota{8, 8 * kMaxQueueDelay / kTargetDelay, kTargetDelay / 1ms};
// Applies until a parent has sent a quota: the requests wait for it and are not refused.
inline constexpr LaneQuota kInitialQuota{kMinQuota.window, 8192, kMinQuota.window_ms};

// Returns the part of `quota` for a child with `demand`, where `total_demand` is the sum over
// `child_count` children.
//
// While the window covers every demand, each child gets its own and an equal part of the rest.
// Otherwise the parts are proportional to demand, so that claims wait equally long at every
// gateway. A child whose demand is far below an equal part is exempt, so that the quiet sales that
// only it serves do not wait.
[[nodiscard]] constexpr LaneQuota divide_quota(LaneQuota quota, std::uint64_t demand,
                                               std::uint64_t total_demand, std::size_t child_count,
                                               Role child_role) {
  const std::uint64_t total = std::max<std::uint64_t>(total_demand, quota.window);
  child_count = std::max<std::size_t>(child_count, 1);
  const std::uint64_t exempt_demand =
      std::min<std::uint64_t>(demand, quota.window / child_count / 8);
  const std::uint64_t part = std::max(demand + (total - total_demand) / child_count,
                                      (exempt_demand * total + quota.window - 1) / quota.window);
  // Any child may queue what is unused, since its demand may have grown. If all do, the excess
  // waits for the next quota. That takes longer below a combiner, so there the whole window counts
  // as used.
  const auto used_count = static_cast<std::uint32_t>(std::min<std::uint64_t>(
      child_role == Role::kGateway ? total_demand - demand : total, quota.max_pending_count));
  return {std::max(static_cast<std::uint32_t>(quota.window * part / total), kMinQuota.window),
          std::max({static_cast<std::uint32_t>(quota.max_pending_count * part / total),
                    quota.max_pending_count - used_count, kMinQuota.max_pending_count}),
          quota.window_ms};
}

}  // namespace tallytree
