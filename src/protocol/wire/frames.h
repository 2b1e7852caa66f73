// The frames between a child and its parent: gateway to combiner, combiner to combiner, combiner to
// replica, and shard to root.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/bit_mask.h"
#include "base/node_id.h"
#include "protocol/wire/raft_types.h"
#include "protocol/wire/requests.h"
#include "protocol/wire/watermark.h"

namespace tallytree {

// Group 0 is the root and group S + 1 is shard S.
using GroupIndex = std::uint8_t;
using GroupMask = std::uint64_t;
inline constexpr GroupIndex kRootGroup = 0;

[[nodiscard]] inline GroupIndex get_shard_group(std::uint8_t shard) { return shard + 1; }
[[nodiscard]] inline GroupIndex get_replica_group(NodeId id) {
  return id.role == Role::kRoot ? kRootGroup : get_shard_group(id.shard);
}
[[nodiscard]] inline GroupMask get_group_bit(GroupIndex group) { return GroupMask{1} << group; }
// Returns the groups of the shards below `shard_count`.
[[nodiscard]] inline GroupMask get_shard_groups(std::uint8_t shard_count) {
  return (get_group_bit(shard_count) - 1) << get_shard_group(0);
}
// Calls visit(group) for each of `groups`, in ascending order.
template <class Visitor>
void visit_groups(GroupMask groups, Visitor&& visit) {
  visit_bits(groups, [&visit](unsigned group) { visit(static_cast<GroupIndex>(group)); });
}

// A lane is one child's numbered stream of requests to one group. Receipts have a lane of their
// own, so that consecutive claims stay consecutive and one block answers them all. The confirmation
// lane carries what a customer needs to keep a seat: confirmations, and the lookups of sales with
// holds. It has its own quota, so that no number of claims displaces these requests.
using LaneIndex = std::uint8_t;
using SequenceNumber = std::uint64_t;
inline constexpr LaneIndex kLanesPerGroup = 3;
inline constexpr LaneIndex kLaneCount = 64 * kLanesPerGroup;

[[nodiscard]] inline LaneIndex get_request_lane(GroupIndex group) { return group * kLanesPerGroup; }
[[nodiscard]] inline LaneIndex get_receipt_lane(GroupIndex group) {
  return get_request_lane(group) + 1;
}
[[nodiscard]] inline LaneIndex get_confirmation_lane(GroupIndex group) {
  return get_request_lane(group) + 2;
}
[[nodiscard]] inline GroupIndex get_lane_group(LaneIndex lane) { return lane / kLanesPerGroup; }
[[nodiscard]] inline bool is_receipt_lane(LaneIndex lane) { return lane % kLanesPerGroup == 1; }
[[nodiscard]] inline bool is_confirmation_lane(LaneIndex lane) {
  return lane % kLanesPerGroup == 2;
}
// Returns true for the two lanes of a shard whose requests are admitted and batched as claims.
[[nodiscard]] inline bool is_claim_lane(LaneIndex lane) {
  return get_lane_group(lane) != kRootGroup && !is_receipt_lane(lane);
}

// The number of requests that a child and its descendants hold or have recently refused in one
// claim lane.
struct LaneDemand {
  LaneIndex lane = 0;
  std::uint32_t count = 0;
};

// What a parent allows a child in one claim lane.
struct LaneQuota {
  // The most requests that are sent and unanswered.
  std::uint32_t window = 0;
  // The most requests, sent or queued, that a gateway admits.
  std::uint32_t max_pending_count = 0;
  // The round trip up to which `window` sustains the granted rate.
  std::uint16_t window_ms = 0;
};

struct QuotaAssignment {
  LaneIndex lane = 0;
  LaneQuota quota;
};

inline constexpr std::uint16_t kUnknownGatewayAge = UINT16_MAX;

// An upward frame is an UpHeader followed by RequestRuns.
struct UpHeader {
  std::uint64_t frame_number = 0;
  std::uint64_t directory_version = 0;
  // The shortest interval that the child's own message budget allows.
  std::uint32_t min_interval_us = 0;
  // The current interval between the child's batches; see BatchClock.
  std::uint32_t batch_interval_us = 0;
  // False on a backup link.
  bool is_active = false;
  // Towards a replica: no leader of that replica's group answers; see Router::get_sought_groups.
  bool is_seeking_leader = false;
  // The number of shards in the child's configuration. A child of the root dials only those.
  std::uint8_t shard_count = kMaxShardCount;
  // The child's GatewayEvidence, with the time since its ready_time and since its throttle_time.
  std::uint16_t gateway_age_ms = kUnknownGatewayAge;
  std::uint16_t throttle_age_ms = kUnknownGatewayAge;
  std::uint64_t gateway_directory_version = 0;
  Watermark watermark;
  // Not 0 while the child needs GrantUpdates. Each new value asks for a complete one.
  std::uint32_t grant_subscription = 0;
  // Consecutive LaneDemands. The demand of every other lane is 0.
  ByteView demands;
  // Consecutive ShardMessages; empty on other links.
  ByteView messages;
  // Consecutive TraceIds.
  ByteView traces;
};

// Requests with consecutive sequence numbers. `requests` holds each as a length-prefixed Request.
struct RequestRun {
  LaneIndex lane = 0;
  SequenceNumber first_sequence = 0;
  // The time until the gateway gives up on these requests, as of the sending of this frame.
  std::uint16_t remaining_ms = 0;
  ByteView requests;
};
inline constexpr std::size_t kMaxRequestRunCount = 64;

// Changed records. They take effect together, with the update that has a `version`.
struct DirectoryUpdate {
  std::vector<SaleRecord> records;
  std::optional<std::uint64_t> version;
  // A packed list of SaleChanges. Empty unless this update is the only part.
  Bytes changes;
  std::vector<TourRecord> tours;
};

struct GrantCount {
  SaleId sale_id = 0;
  SeatCount granted = 0;
  // The returned seats that await a position, and the positions that await a seat.
  SeatCount returned = 0;
  SeatCount waiting = 0;
  // The root's applied index when it took these counts. Of two GrantCounts, the later one is valid.
  raft::LogIndex root_index = 0;
};

struct GrantUpdate {
  // False if `counts` has only the changes since the previous update on this link.
  bool is_complete = false;
  // Consecutive GrantCounts.
  ByteView counts;
};

// What a parent can do for its children.
struct Service {
  // The groups whose leader the parent reaches. A replica has its own bit set while it leads.
  GroupMask groups = 0;
  // The Raft term of a leader, otherwise 0. A leader discards its requests when its term ends.
  raft::Term term = 0;
  // The shards that the root hears from, and the root if a shard's leader reaches it, unless they
  // are in `groups`. A child that reaches none of them by another parent is cut off, whereas any
  // other group is down for everyone. Towards a shard, a root replica that does not lead sets the
  // root's bit if it could win an election.
  GroupMask other_groups = 0;

  friend bool operator==(const Service&, const Service&) = default;
};

// A downward frame is a DownHeader followed by AnswerRuns.
// When a busy combiner sends its batches.
struct BatchSchedule {
  // From this frame to the next batch.
  std::uint32_t delay_us = 0;
  // Between two batches; 0 if the parent does not hold requests.
  std::uint32_t interval_us = 0;
};

struct DownHeader {
  std::uint64_t echoed_frame_number = 0;
  Service service;
  // The child's share of the parent's message budget.
  std::uint32_t interval_us = 0;
  // The child must send busy heartbeats, and ask the same of one child of its own. A shard leader
  // times holds by UpHeader::gateway_age_ms, and a combiner detects a cut by the missing echo.
  bool needs_heartbeats = false;
  // The highest share of the recent time for which a shard leader at or above the parent has waited
  // for a core; see WakeupPacer.
  std::uint8_t leader_wait_percent = 0;
  // Consecutive QuotaAssignments. Every other lane keeps its quota.
  ByteView quotas;
  // Of the parent's Watermark, so they include the cut of every block, grant and change in this
  // frame.
  std::uint64_t cut_count = 0;
  std::uint32_t change_count = 0;
  std::optional<DirectoryUpdate> directory_update;
  std::optional<GrantUpdate> grant_update;
  // Consecutive RootMessages; empty on other links.
  ByteView messages;
  // Consecutive TraceReplies.
  ByteView traces;
  BatchSchedule batch_schedule;
};

// Answers `count` consecutive requests.
struct AnswerRun {
  LaneIndex lane = 0;
  SequenceNumber first_sequence = 0;
  std::uint32_t count = 0;
  Answer answer;
};
inline constexpr std::uint32_t kMaxAnswerRunCount = 65'536;

}  // namespace tallytree
