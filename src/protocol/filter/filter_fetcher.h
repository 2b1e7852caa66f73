#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <map>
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
  // Returns whether every block of that shard's filter has arrived.
  [[nodiscard]] bool has_whole_filter(SaleId sale_id, std::uint8_t shard) const;
  // Returns true if most recent claims were refused. New client input then probably needs no
  // frame from a parent.
  [[nodiscard]] bool is_refusing_most_claims() const { return refusal_balance_ > 0; }
  [[nodiscard]] std::uint64_t get_refusal_count() const { return refusal_count_; }
  [[nodiscard]] std::size_t get_memory_size() const { return reserved_size_; }

 private:
  static constexpr int kMaxBalance = 32;

  // Orders the transfers: the highest credit first, in powers of four, and equals in turn. It thus
  // changes only a few times between two requests of a sale.
  struct Priority {
    // 0 for a negative credit, and lower for a higher one.
    int rank = 0;
    std::uint64_t turn = 0;

    friend auto operator<=>(const Priority&, const Priority&) = default;
  };
  struct Sale {
    // Each claim uses the members up to `stores`.
    // In the current retention period.
    std::size_t claim_count = 0;
    // The bytes that its claims have allowed and that are not requested yet. A request may make it
    // negative, and the next one then waits.
    std::int64_t credit = 0;
    int rank = 0;
    int incomplete_store_count = 0;
    // Both are empty until the transfer starts. The stores are by shard, and refer to `memory`.
    std::vector<FilterStore> stores;
    std::shared_ptr<char> memory;
    std::vector<LedgerIndex> final_lengths;
    // Of all its filters, once they are complete.
    std::size_t size = 0;
    std::size_t chunk_count = 0;
    // Positive while the shared segment is pending.
    int claims_until_retry = 0;
    // By shard: its key in that shard's queue, while the filter is incomplete. The ranks are equal.
    std::vector<Priority> priorities;
  };
  struct ShardQueue {
    // The sales with missing blocks.
    std::map<Priority, SaleId> sale_ids;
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
  // Counts a claim of a sale that had no stores.
  void record_unfiltered_claim(const SaleRecord& record);
  void start_transfer(const SaleRecord& record, Sale& sale);
  [[nodiscard]] SharedSegment map_memory(const SaleRecord& record, std::size_t size) const;
  // Moves the sale in every queue if the rank of its credit has changed.
  void update_rank(SaleId sale_id, Sale& sale);
  void set_priority(SaleId sale_id, Sale& sale, std::size_t shard, Priority priority);
  void update_filter(SaleId sale_id, std::uint8_t shard);
  void remove_sale(SaleId sale_id);
  void remove_idle_sales();
  [[nodiscard]] TimePoint get_due_time(const ShardQueue& queue) const;
  // Reserves the chunks of the next round, and charges their sales.
  [[nodiscard]] std::vector<FilterRequest> select_requests(std::uint8_t shard, TimePoint now);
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
  FilterUpdates updates_;
  std::uint64_t next_turn_ = 0;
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
