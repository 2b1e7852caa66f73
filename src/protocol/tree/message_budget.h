// Divides a node's message limit among its links. Rates count frames sent plus received.
#pragma once

#include <cstdint>

#include "protocol/wire/protocol_node.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// The rest of kMessageLimit absorbs pacer bursts, frames that queued during a pause, and the time
// that children take to learn a longer interval.
inline constexpr double kMessageBudget = 0.9 * kMessageLimit;

// A child stops sending at this many frames without an echo, plus those of one round trip. That
// bounds what a parent finds queued after a pause.
inline constexpr std::size_t kMaxUnechoedFrameCount = 24;

// What a parent grants to each child.
struct LinkShare {
  Duration active_interval{};
  Duration backup_interval{};
};

[[nodiscard]] LinkShare divide_among_children(double rate, std::size_t active_count,
                                              std::size_t backup_count);

// Returns the rate of a link that sends one frame per `interval` in each direction.
[[nodiscard]] double get_link_rate(Duration interval);
// Returns the interval at which `link_count` links together reach `rate`.
[[nodiscard]] Duration divide_rate(double rate, std::size_t link_count);

// Returns the interval between a shard leader and the root leader.
[[nodiscard]] Duration get_report_interval(std::size_t shard_count);
// Returns the rate that the root leader can spend on its links to shard replicas.
[[nodiscard]] double get_root_shard_rate(std::size_t shard_count, GroupSizes sizes);
// Return the rate that a leader can spend on its links to combiners.
[[nodiscard]] double get_shard_child_rate(std::size_t shard_count, GroupSizes sizes);
[[nodiscard]] double get_root_child_rate(std::size_t shard_count, GroupSizes sizes);
// Returns the shortest interval that a combiner accepts on each of `parent_count` active links.
[[nodiscard]] Duration get_min_parent_interval(std::size_t parent_count);

}  // namespace tallytree
