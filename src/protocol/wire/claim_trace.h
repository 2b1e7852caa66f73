// The trace of a sampled claim. Each node adds the durations that it has measured to those of its
// parent, so no two nodes' clocks are compared.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "protocol/wire/frames.h"

namespace tallytree {

// In the order of a claim's path; docs/monitoring.md defines each. A link stage covers both
// directions.
enum class ClaimStage : std::uint8_t {
  kGatewayQueue,
  kGatewayLink,
  kCombinerQueue,
  kCombinerLink,
  kShardQueue,
  kShardCommit,
  kShardReport,
  kRootLink,
  kRootCommit,
  kRootAnswer,
  kShardAnswer,
  kCombinerAnswer,
};
inline constexpr auto kClaimStageNames = std::to_array<std::string_view>(
    {"gateway_queue", "gateway_link", "combiner_queue", "combiner_link", "shard_queue",
     "shard_commit", "shard_report", "root_link", "root_commit", "root_answer", "shard_answer",
     "combiner_answer"});
inline constexpr std::size_t kClaimStageCount = kClaimStageNames.size();
static_assert(static_cast<std::size_t>(ClaimStage::kCombinerAnswer) + 1 == kClaimStageCount);

// Microseconds by ClaimStage.
using StageDurations = std::array<std::uint32_t, kClaimStageCount>;

// Names a traced request on one link. A shard numbers its traces towards the root, in lane 0.
struct TraceId {
  LaneIndex lane = 0;
  SequenceNumber sequence = 0;

  friend bool operator==(const TraceId&, const TraceId&) = default;
};

struct TraceReply {
  TraceId id;
  StageDurations durations{};
};

// The traces of the granted claims of one gateway.
struct TraceLog {
  static constexpr std::size_t kMaxRecentCount = 4096;

  struct Trace {
    TimePoint end_time;
    StageDurations durations{};
    // With these, a client finds its own record of the claim.
    std::string sale;
    SeatCount seat = 0;
    WallTime started_at = 0;
    // From the answer's arrival until the reply was written, once it has been.
    std::optional<std::uint32_t> reply_order_us;
  };

  // Oldest first.
  std::deque<Trace> recent_traces;
  // Since the process started.
  std::uint64_t total_count = 0;
  std::array<std::uint64_t, kClaimStageCount> total_durations_us{};
};

}  // namespace tallytree
