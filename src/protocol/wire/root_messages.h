// The messages between a shard leader and the root leader. They carry counts, never keys.
#pragma once

#include <variant>
#include <vector>

#include "protocol/wire/packed_list.h"
#include "protocol/wire/raft_types.h"
#include "protocol/wire/read_messages.h"
#include "protocol/wire/requests.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// Assigns the seats from first_seat on to a range of one shard's ledger.
struct Block {
  IndexRange range;
  SeatNumber first_seat = 0;
  WallTime granted_at = 0;
};

struct SaleBlock {
  SaleId sale_id = 0;
  Block block;
};

// The length of the ledger prefix that has blocks.
struct AllocatedLength {
  SaleId sale_id = 0;
  LedgerIndex length = 0;
};

// The root's committed tick count. A shard logs it with new keys, so a root that is restored from a
// copy with a lower count is detected even if no shard has logged a later block.
struct RootTick {
  std::uint64_t count = 0;
};

// Identifies an entry of a shard's log.
struct EntryId {
  raft::Term term = 0;
  raft::LogIndex index = 0;

  friend auto operator<=>(const EntryId&, const EntryId&) = default;
};

// The last entry that has voided a key of one ledger, or changed one of its HoldStatuses.
struct LedgerChange {
  SaleId sale_id = 0;
  EntryId entry;
};

// From the shard.

// Starts a session; sent whenever either leader or their connection changes. Both sides ignore
// other messages until the JoinReply.
struct Join {
  std::uint64_t join_id = 0;
  raft::Term shard_term = 0;
  std::uint64_t directory_version = 0;
  RootTick logged_tick;
  std::vector<AllocatedLength> allocated_lengths;
  // The ledgers that had keys without a block when this leader's term began, with their lengths at
  // that time. An earlier leader may have delivered blocks for those keys.
  std::vector<AllocatedLength> inherited_lengths;
  // For each sale with holds, those that are logged or proposed.
  std::vector<SalePrefix> assignments;
  // The ledgers in which an earlier release may have shown seats beyond the allocated length.
  std::vector<AllocatedLength> deliverable_lengths;
};

// A request for a block. Both lengths are cumulative and committed, so a report is idempotent.
struct LedgerReport {
  SaleId sale_id = 0;
  LedgerIndex ledger_length = 0;
  // The root may forget the blocks below this index.
  LedgerIndex logged_block_length = 0;
  // Of the keys below ledger_length.
  std::uint32_t key_checksum = 0;
};

// One per flush of the shard leader.
struct Report {
  // A packed list of LedgerReports.
  ByteView ledgers;
};

// Echoed by the root after a ReadIndex, behind every directory change that precedes it.
struct Barrier {
  std::uint64_t number = 0;
  // Set in the echo while the root compares its log with the other nodes' state. It then withholds
  // blocks, and serves neither subscriptions nor admin requests.
  bool is_root_checking = false;
  // In the echo: the root's time at the arrival of the Barrier.
  WallTime time = 0;
};

// The shard's ledger lacks something that the root has seen, possibly because the shard has deleted
// it. The root ignores this for a sale that is deleted or stopped.
struct LossReport {
  SaleId sale_id = 0;
};

// Whether a replica of the shard is at its memory budget. Sent after each JoinReply and change.
struct MemoryReport {
  bool is_full = false;
};

// Everything in it is committed. The numbers of one session ascend.
struct ChangeReport {
  std::uint64_t number = 0;
  // A packed list of LedgerChanges.
  ByteView changes;
};

// The sender has still led its shard after the JoinReply.
struct JoinConfirmation {
  std::uint64_t join_id = 0;
};

using ShardMessage = std::variant<Join, Report, Barrier, LossReport, ReturnReport, MemoryReport,
                                  ChangeReport, JoinConfirmation, PrefixReport, LateGapReport,
                                  DeliveryReport, DeliveryBarrierReply>;

// From the root.

// The keys for which the root has created blocks. A shard that has lost commits can have others at
// the same indexes.
struct ReportedKeys {
  SaleId sale_id = 0;
  LedgerIndex ledger_length = 0;
  std::uint32_t key_checksum = 0;
};

struct JoinReply {
  std::uint64_t join_id = 0;
  std::vector<SaleBlock> retained_blocks;
  std::vector<AllocatedLength> allocated_lengths;
  // For each sale with a retained block.
  std::vector<ReportedKeys> reported_keys;
  std::vector<StreamState> streams;
  // What earlier sessions have reported to this root leader, which may not be logged yet.
  std::vector<SalePrefix> reported_returns;
  // The latest that the root has committed for each sale.
  std::vector<LedgerChange> changes;
  // The root's time at the arrival of the Join.
  WallTime time = 0;
};

// One shard's blocks of one cut.
struct BlockSet {
  // A packed list of SaleBlocks.
  ByteView blocks;
};

// The root has committed the session's ChangeReports up to this one.
struct ChangeAcknowledgement {
  std::uint64_t number = 0;
};

// Tells a shard leader that the leader of `shard_term` has replaced its session. Its own group can
// no longer tell it so if both other replicas have since got old disks.
struct SessionEnd {
  raft::Term shard_term = 0;
};

using RootMessage = std::variant<JoinReply, BlockSet, Barrier, PrefixRequest, DeliveryBarrier,
                                 RootTick, AssignmentRun, SessionEnd, ChangeAcknowledgement>;

}  // namespace tallytree
