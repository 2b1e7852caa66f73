#pragma once

#include <boost/container/devector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <vector>

#include "protocol/shard/holds/hold_server.h"
#include "protocol/shard/leader/root_session.h"
#include "protocol/shard/leader/sale_table.h"

namespace tallytree {

// A shard leader's part of the root's DeliveryBarriers. It replies to each barrier after a
// ReadIndex, and before that reports the counts that have changed. It visits only the sales that
// have both changed and a waiting read.
class DeliveryBarrierServer {
 public:
  // The references must outlive this object.
  DeliveryBarrierServer(LeaderContext& context, SaleTable& sales, raft::Replica& replica,
                        RootSession& root, const HoldServer& holds)
      : context_(context), sales_(sales), replica_(replica), root_(root), holds_(holds) {}

  void handle_request(const PrefixRequest& request);
  void handle_barrier(const DeliveryBarrier& barrier);
  // The root repeats its requests in a new session.
  void restart_session();
  // `has_reports` says that a frame is about to leave for the root anyway.
  [[nodiscard]] TimePoint flush(bool has_reports);

 private:
  // A prefix as of one barrier. It also stands for the later barriers up to the next checkpoint.
  struct Checkpoint {
    BarrierNumber barrier = 0;
    LedgerPrefix prefix;
    std::uint64_t revocation_count = 0;
    // Set once the checkpoint is counted.
    SeatCount granted = 0;
    SeatCount gaps = 0;
  };
  struct Watch {
    SaleId sale_id = 0;
    // From the last PrefixRequest.
    LedgerPrefix prefix;
    // Those with a seat in transit, oldest first. The first counted_count are reported.
    boost::container::devector<Checkpoint> checkpoints;
    std::size_t counted_count = 0;
    // The last one that has left `checkpoints`.
    Checkpoint settled_checkpoint;
    // The value of DeliveryCounts::permanent once the CountSeats for counted_length is applied.
    SeatCount proposed_permanent = 0;
    LedgerIndex counted_length = 0;
    // What the root has been told.
    std::optional<PrefixTotals> totals;
    BarrierNumber pending_barrier = kNoBarrier;
    std::optional<DeliveryCounts> deliveries;
    bool is_recount_scheduled = false;
  };
  // Sets of watches, as in a WatchWord.
  struct StaleWord {
    // Those that need a checkpoint at the next barrier that starts them.
    std::uint64_t prefix_mask = 0;
    // Those whose reports may differ from the last ones.
    std::uint64_t report_mask = 0;
    // Those with seats that can still become gaps, as of their last DeliveryCounts.
    std::uint64_t unconfirmed_mask = 0;
  };

  // Bit N of `mask` stands for the watch `first_index` + N.
  void prefetch_watches(WatchIndex first_index, std::uint64_t mask) const;
  void collect_changes();
  void mark_stale(WatchIndex index, bool needs_checkpoint);
  void add_checkpoint(Watch& watch);
  void send_reports(WatchIndex index, bool is_final);
  // `sale` is null if this shard does not know the sale.
  void count_checkpoints(SaleServer* sale, Watch& watch);
  // Returns nullopt if the checkpoint cannot be counted yet.
  [[nodiscard]] std::optional<PrefixTotals> count_checkpoint(SaleServer& sale,
                                                             Checkpoint& checkpoint) const;
  void settle_checkpoints(SaleServer& sale, Watch& watch);
  // Returns the next DeliveryCounts::permanent.
  [[nodiscard]] SeatCount count_permanent_seats(SaleServer& sale, Watch& watch,
                                                SeatCount acknowledged, bool is_final) const;
  void report_deliveries(SaleServer& sale, WatchIndex index, bool is_final);

  LeaderContext& context_;
  SaleTable& sales_;
  raft::Replica& replica_;
  RootSession& root_;
  const HoldServer& holds_;
  // By WatchIndex.
  std::vector<Watch> watches_;
  boost::unordered_flat_map<SaleId, WatchIndex> watch_indexes_;
  std::vector<StaleWord> stale_words_;
  DeliveryBarrier last_barrier_;
  // The barriers without a reply, each with its ReadIndex.
  std::deque<std::pair<raft::ReadNumber, BarrierNumber>> open_barriers_;
  // The watches whose DeliveryCounts change with time, each with the time of its next count.
  std::deque<std::pair<TimePoint, WatchIndex>> recounts_;
  TimePoint next_check_time_;
};

}  // namespace tallytree
