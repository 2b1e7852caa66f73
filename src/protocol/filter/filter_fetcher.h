#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "protocol/filter/filter_store.h"
#include "protocol/wire/frames.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree {

// Submits a request on a lane of the node's Uplink, which may answer inside the call.
using RequestSubmitter = std::function<void(LaneIndex lane, ByteView request, TimePoint now)>;
// As Environment::map_shared_memory.
using SharedMemoryMapper = std::function<SharedSegment(std::uint64_t id, std::size_t size)>;

// Tests use smaller values, so that small sales have several chunks and fill the budget.
struct FilterLimits {
  std::size_t budget_size = kFilterBudgetSize;
  std::uint32_t chunk_block_count = WinnerFilter::kMaxChunkBlockCount;
  // The bytes of a sale's filters that each of its claims allows a gateway to fetch. They cost less
  // CPU time than a claim that takes the tree. See journal/filter-transfer.md.
  std::int64_t size_per_claim = 64;
  // The blocks per kMaxChunkInterval that need no claims.
  std::uint32_t min_rate_block_count = WinnerFilter::kMaxChunkBlockCount;
};

// Returns whether the sale has filters that decide a claim with `options`.
[[nodiscard]] inline bool has_filter(const SaleRecord& record, ClaimOptions options) {
  return is_sealed(record.state) || (!options.waitlist && !record.seat_lengths.empty());
}

struct FilteredClaim {
  const SaleRecord* record;
  std::uint64_t key_hash;
  std::uint8_t shard;
  // The result of has_filter. Otherwise `key_hash` is not used.
  bool has_filter;
};

// Returns the answer to a claim that a filter of the sale excludes.
[[nodiscard]] inline Status get_filter_refusal(const SaleRecord& record) {
  return record.state == SaleState::kClosed ? Status::kClosed : Status::kSoldOut;
}

// The filters that have grown.
struct FilterUpdates {
  GroupMask groups = 0;
  boost::unordered_flat_set<SaleId> sale_ids;
};

// Fetches and holds the WinnerFilters of the finished sales that have traffic at a gateway. A sale
// has traffic if it gets as many claims in a retention period as it has chunks, so a stray retry
// costs no transfer. Beyond a full chunk per kMaxChunkInterval, a sale is fetched in proportion to
// its claims, so the transfers of all gateways together are bounded by the cluster's load.
//
// Each shard has at most one *round* in flight, so a shard without a leader delays no other. A
// round is the requests for up to one full chunk's bytes, of any sales, and leaves in one frame.
// Only its first request can exceed the credit of its sale.
class FilterFetcher {
 public:
  // Without `map_shared_memory`, this object fetches every chunk itself.
  explicit FilterFetcher(RequestSubmitter submit_request, const FilterLimits& limits = {},
                         SharedMemoryMapper map_shared_memory = {});

  // Counts the claims[N] that `candidates` selects, and returns those whose keys are known to be no
  // winners. The cache misses of one call overlap.
  [[nodiscard]] std::uint64_t find_excluded_claims(std::span<const FilteredClaim> claims,
                                                   std::uint64_t candidates);
  // The same for one claim. Returns kSoldOut or kClosed if it is excluded.
  [[nodiscard]] std::optional<Status> find_refusal(const SaleRecord& record, std::uint64_t key_hash,
                                                   std::optional<std::uint8_t> shard = {},
                                                   ClaimOptions options = {});
  void handle_sale_change(const SaleRecord& record);
  // `encoded_request` is a Request that this object has submitted.
  void handle_answer(ByteView encoded_request, const Answer& answer);
  // Submits the requests that are due, and drops the sales without traffic.
  void flush(TimePoint now);
  // Returns the time of the next required flush, which is after `now`.
  [[nodiscard]] TimePoint get_deadline(TimePoint now) const;

  // Returns the updates since the previous call.
  [[nodiscard]] FilterUpdates take_updates() { return std::exchange(updates_, {}); }
  // Lets the cache misses of has_filter_blocks overlap for several sales.
  void prefetch_filter(SaleId sale_id, std::uint8_t shard) const;
  // Returns whether any block of that shard's filter has arrived.
  [[nodiscard]] bool has_filter_blocks(SaleId sale_id, std::uint8_t shard) const;
  // Returns whether every block of that shard's filter has arrived.
  [[nodiscard]] bool has_whole_filter(SaleId sale_id, std::uint8_t shard) const;
  // Returns true if most recent claims were refused. New client input then probably needs no
  // frame from a parent.
  [[nodiscard]] bool is_refusing_most_claims() const { return refusal_balance_ > 0; }
  [[nodiscard]] std::uint64_t get_refusal_count() const { return refusal_count_; }
  [[nodiscard]] std::size_t get_memory_size() const { return reserved_size_; }

 private:
  static constexpr int kMaxBalance = 32;
  static constexpr std::uint32_t kNoTransfer = UINT32_MAX;

  struct Sale {
    // Each claim uses the members up to `stores`.
    // In the current retention period.
    std::size_t claim_count = 0;
    // The bytes that its claims have allowed and that are not requested yet. A request may make it
    // negative, and the next one then waits.
    std::int64_t credit = 0;
    // In transfers_, while a filter is incomplete.
    std::uint32_t transfer_index = kNoTransfer;
    // Equals that of its Transfer.
    std::int8_t rank = 0;
    bool has_started = false;
    // By shard. They refer to `memory`. A small sale has none until its first request.
    std::vector<FilterStore> stores;
    std::shared_ptr<char> memory;
    std::vector<LedgerIndex> final_lengths;
    // Of all its filters, once they are complete.
    std::size_t size = 0;
    std::size_t chunk_count = 0;
    // Positive while the shared segment is pending.
    int claims_until_retry = 0;
  };
  // A sale with missing blocks. Each round scans these, which costs less than ordering them at
  // every change: most sales of a tour wait for a long time.
  struct Transfer {
    SaleId sale_id = 0;
    // Bit N is set while the filter of shard N is incomplete.
    std::uint64_t missing_shards = 0;
    // 0 for a negative credit, and higher by 1 for each power of four. The highest goes first.
    std::int8_t rank = 0;
    // With a lower rank, the credit does not cover a chunk.
    std::int8_t chunk_rank = 0;
  };
  struct ShardQueue {
    // The Transfers that miss this shard.
    std::size_t transfer_count = 0;
    // Transfers of equal rank take turns, from this index on.
    std::size_t next_index = 0;
    // Unless 0, the large sale whose chunks from other gateways each flush looks for.
    SaleId polled_sale_id = 0;
    // The unanswered requests of the current round.
    std::size_t pending_count = 0;
    TimePoint send_time;
    TimePoint retry_time = TimePoint::min();
    // While other gateways fetch the missing chunks, the latest time to check on them.
    TimePoint poll_time = TimePoint::min();
  };

  // Precondition: each of `candidates` has a filter.
  [[nodiscard]] std::uint64_t filter_sealed_claims(std::span<const FilteredClaim> claims,
                                                   std::uint64_t candidates);
  // Counts a claim of a sale whose transfer had not started.
  void record_unfiltered_claim(const SaleRecord& record);
  // Filters that fit one chunk cost less to fetch than to share, and are not worth a mapping.
  [[nodiscard]] bool is_large(const Sale& sale) const {
    return sale.size > limits_.chunk_block_count * WinnerFilter::kBlockSize;
  }
  void start_transfer(const SaleRecord& record, Sale& sale);
  // Returns the offset of each shard's FilterStore in the sale's memory, and then its size.
  [[nodiscard]] std::vector<std::size_t> list_offsets(const Sale& sale) const;
  [[nodiscard]] SharedSegment map_memory(const SaleRecord& record, std::size_t size) const;
  // Allocates `sale.memory` if that is null.
  void create_stores(Sale& sale) const;
  // Precondition: the sale has a Transfer.
  void set_credit(Sale& sale, std::int64_t credit);
  // Precondition: the sale has stores.
  void update_filter(SaleId sale_id, std::uint8_t shard);
  // Ends the sale's Transfer for `shards`, and removes it after the last one.
  void finish_transfer(Sale& sale, std::uint64_t shards);
  void remove_sale(SaleId sale_id);
  void remove_idle_sales();
  [[nodiscard]] TimePoint get_due_time(std::size_t shard) const;
  // Returns the sales that may get a request in the next round, in their order, or none if no
  // round is due after all.
  [[nodiscard]] std::vector<SaleId> select_sales(std::uint8_t shard, TimePoint now);
  // Reserves the chunks of the next round, and charges their sales.
  [[nodiscard]] std::vector<FilterRequest> select_requests(std::uint8_t shard,
                                                           std::span<const SaleId> sale_ids,
                                                           TimePoint now);
  void submit_round(std::uint8_t shard, TimePoint now);

  RequestSubmitter submit_request_;
  FilterLimits limits_;
  SharedMemoryMapper map_shared_memory_;
  boost::unordered_flat_map<SaleId, Sale> sales_;
  // The total size of the sales whose transfer has started.
  std::size_t reserved_size_ = 0;
  TimePoint period_end_time_;
  // By shard.
  std::vector<ShardQueue> queues_;
  std::vector<Transfer> transfers_;
  // Bit N is set if a Transfer that misses shard N may have credit.
  std::uint64_t credited_shards_ = 0;
  FilterUpdates updates_;
  std::size_t next_shard_ = 0;
  TimePoint next_send_time_ = TimePoint::min();
  // From this time on, one request needs no credit.
  TimePoint free_send_time_ = TimePoint::min();
  // The send time of a round that has completed since the last flush.
  std::optional<TimePoint> answered_send_time_;
  Duration round_trip_{};
  std::uint64_t refusal_count_ = 0;
  // A saturating counter of the refused claims minus the others.
  int refusal_balance_ = 0;
};

}  // namespace tallytree
