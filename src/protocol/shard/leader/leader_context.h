#pragma once

#include "base/windowed_minimum.h"
#include "protocol/replica/read_queue.h"
#include "protocol/shard/leader/blocked_claims.h"
#include "protocol/shard/leader/change_reporter.h"
#include "protocol/shard/leader/failed_attempts.h"
#include "protocol/shard/leader/receipt_log.h"
#include "protocol/tree/downlink.h"

namespace tallytree {

// A claim whose answer does not depend on a new log entry. It waits for a ReadIndex, because a
// deposed leader may not know of a later void or of a key that its successor logged.
struct UnloggedClaim {
  // More than one only if they share a refusal.
  OriginRun origins;
  SaleId sale_id = 0;
  // kGranted if the key is in the ledger as `record`.
  Status status = Status::kUnavailable;
  KeyRecord record;
};

// What the sales of one shard leader share.
struct LeaderContext {
  // Adds `claims` to unlogged_claims, where equal refusals share an item.
  void add_unlogged_claims(const UnloggedClaim& claims) {
    UnloggedClaim* last =
        claims.status == Status::kGranted ? nullptr : unlogged_claims.find_open_item();
    if (last == nullptr || last->status != claims.status ||
        !last->origins.try_append(claims.origins)) {
      unlogged_claims.add_item(claims);
    }
  }

  std::uint8_t shard = 0;
  raft::Term term = 0;
  TimePoint start_time;
  TimePoint now;
  Downlink& combiners;
  EntryBuilder entries;
  ReadQueue<UnloggedClaim> unlogged_claims;
  ReceiptLog receipts{entries};
  // Sends each answer that can show a void or a change of a HoldStatus.
  ChangeReporter changes{combiners};
  // The claims that are logged, postponed or blocked, and not yet answered.
  std::size_t waiting_claim_count = 0;
  // At this many, new keys are refused.
  std::size_t max_waiting_claim_count = SIZE_MAX;
  // A replica of the shard is at its memory budget.
  bool is_memory_full = false;
  // That of the last Barrier.
  bool is_root_checking = false;
  // The memory that the seats of further claims may reserve before the next measurement.
  std::int64_t memory_headroom = INT64_MAX;
  // Below this headroom, each key is looked up first, so that retries cannot use up all of it.
  std::int64_t lookup_headroom = 0;
  // See LedgerMemory.
  std::uint64_t unknown_void_size = 0;
  // From the commit of a key to that of its block. The root handles only lengths, so it has no
  // queue.
  WindowedMinimum root_latency{kMaxQueueDelay};
  // Has each sale with a claim that is not answered, or a key without a block. Periodic work visits
  // only these.
  std::vector<SaleId> busy_sales;
  // See SaleServer::watch_counts.
  std::vector<SaleId> changed_sale_ids;
  FailedAttempts failed_attempts;
  BlockedClaims blocked_claims;
  // Temporary storage for encoding one request.
  Bytes request_buffer;
};

}  // namespace tallytree
