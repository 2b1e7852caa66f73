#pragma once

#include <boost/container/devector.hpp>
#include <map>
#include <optional>
#include <vector>

#include "protocol/root/leader/shard_sessions.h"
#include "protocol/root/state/root_state.h"

namespace tallytree {

// The root leader's running totals of one sale, and the reads and the alarm that wait for them.
//
// A *snapshot* fixes the sale's allocated lengths at a barrier. The seats of those prefixes that
// are not gaps are its count, which includes every seat that was acknowledged before. It is
// *complete* once every shard has replied, and *exact* once that many seats have a receipt,
// whichever seats those are. It can answer every read that arrived before its barrier.
//
// A read whose count lacks only unconfirmed seats waits for further receipts until its answer_time.
// It ends after the shards have prevented those seats from becoming gaps, so no count falls.
class SaleWatch {
 public:
  struct Reader {
    Origin origin;
    // From this time on, the reader accepts a count that includes unconfirmed seats.
    TimePoint answer_time;
    // See ReadRequest.
    bool is_urgent = false;
  };
  struct Context {
    const RootState& state;
    ShardSessions& sessions;
    Downlink& combiners;
  };
  // What the sale needs after a flush.
  struct Demand {
    // See WatchWord.
    bool is_active = false;
    bool is_final = false;
    bool is_alarm_due = false;
    // The time of the next flush, unless a report arrives or a snapshot becomes complete earlier.
    TimePoint deadline = kNever;
  };

  // `context` and `record` must outlive this object.
  SaleWatch(const Context& context, const SaleRecord& record, WatchIndex index)
      : context_(context),
        record_(record),
        sale_id_(record.id),
        index_(index),
        shards_(record.shard_count),
        unsent_shards_(get_group_bit(record.shard_count) - 1) {}

  [[nodiscard]] SaleId get_sale_id() const { return sale_id_; }
  [[nodiscard]] std::size_t get_shard_count() const { return shards_.size(); }
  // Returns the barrier of the oldest snapshot that is not complete, or kNoBarrier.
  [[nodiscard]] BarrierNumber get_awaited_barrier() const {
    return complete_count_ < snapshots_.size() ? snapshots_[complete_count_].barrier : kNoBarrier;
  }

  void prefetch_for_report(std::uint8_t shard) const {
    prefetch_object(*this);
    if (shard < shards_.size()) {
      prefetch_object(shards_[shard]);
    }
    if (!snapshots_.empty()) {
      prefetch_members(snapshots_.back().barrier, snapshots_.back().totals);
    }
  }

  // In the next two, `barrier` is the next one to be sent.
  void add_reader(const Reader& reader, BarrierNumber barrier, TimePoint now);
  void start_alarm(Duration max_wait, BarrierNumber barrier, TimePoint now);
  void handle_report(std::uint8_t shard, const PrefixReport& report);
  void handle_report(std::uint8_t shard, const LateGapReport& report);
  void handle_report(std::uint8_t shard, const DeliveryReport& report);
  // The shard has forgotten the sale's prefix and the barriers without a reply.
  void restart_session(std::uint8_t shard);
  // Adopts the record's shard_count. Precondition: the previous one had no seats.
  void update_shard_count();
  void refuse_readers(Status status);

  // Answers the reads that can end, and drops those that have timed out. Every shard of the sale
  // has replied to `replied_barrier`.
  [[nodiscard]] Demand flush(BarrierNumber replied_barrier, TimePoint now);
  // If the sale needs a snapshot, takes it, sends the prefixes that have changed, and returns true.
  // `barrier` must then start the sale.
  [[nodiscard]] bool take_snapshot(BarrierNumber barrier, TimePoint now);

 private:
  struct Snapshot {
    BarrierNumber barrier = 0;
    TimePoint start_time;
    PrefixTotals totals;
    // Without the counts.
    SaleReading reading;

    [[nodiscard]] SeatCount get_count() const { return totals.granted - totals.gaps; }
  };
  struct PendingRead {
    Reader reader;
    // The first one that was sent after the read arrived.
    BarrierNumber barrier = 0;
    TimePoint deadline;
  };
  struct PendingAlarm {
    BarrierNumber barrier = 0;
    TimePoint deadline;
    // Until then, a seat can be in transit although no receipt arrives.
    TimePoint transit_end_time;
    TimePoint last_receipt_time;
    // The acknowledged seats as of last_receipt_time.
    SeatCount receipt_count = 0;
  };
  // The last values that were exchanged with one shard.
  struct Shard {
    LedgerIndex length = 0;
    std::uint64_t assignment_count = 0;
    PrefixTotals totals;
    BarrierNumber pending_barrier = kNoBarrier;
    DeliveryCounts deliveries;
  };
  // Changes whenever the prefix of any shard does.
  struct Progress {
    SeatCount granted = 0;
    SeatCount position_count = 0;
    SeatCount passed_position = 0;

    friend bool operator==(const Progress&, const Progress&) = default;
  };

  void send_prefixes(const SeatTransfers* transfers);
  void complete_snapshots(BarrierNumber replied_barrier, TimePoint now);
  // Discards the snapshots directly before `position` that have a higher count than it.
  void discard_higher_snapshots(std::size_t position);
  // Returns the oldest complete snapshot from `barrier` on, or nullptr.
  [[nodiscard]] const Snapshot* find_snapshot(BarrierNumber barrier) const;
  [[nodiscard]] bool is_exact(const Snapshot& snapshot) const {
    return deliveries_.acknowledged >= snapshot.get_count();
  }
  // Returns true if the count lacks no seat that is in transit.
  [[nodiscard]] bool is_settled(const Snapshot& snapshot) const;
  // Returns true if as many receipts as there are recent seats would make the count exact. These
  // are either the unconfirmed seats themselves, or show that the sale is fast enough.
  [[nodiscard]] bool expects_receipts(const Reader& reader, const Snapshot& snapshot) const;
  void flush_queued_reads(TimePoint now);
  void flush_waiting_reads(TimePoint now, Demand& demand);
  void flush_alarm(TimePoint now, Demand& demand);
  void answer_reader(const Reader& reader, const Snapshot& snapshot);

  const Context& context_;
  const SaleRecord& record_;
  SaleId sale_id_;
  WatchIndex index_;
  std::vector<Shard> shards_;
  // The sums over shards_.
  PrefixTotals totals_;
  DeliveryCounts deliveries_;
  // The shards with a pending_barrier.
  GroupMask pending_shards_ = 0;
  // The shards that get their prefix with the next snapshot, even if it has not changed.
  GroupMask unsent_shards_;
  // As of the last snapshot. The version is 0 unless the sale was paused or closed.
  Progress sent_progress_;
  std::uint64_t sent_version_ = 0;
  // In the order of their barriers. The first complete_count_ are complete, and their counts
  // ascend.
  boost::container::devector<Snapshot> snapshots_;
  std::size_t complete_count_ = 0;
  // When the next snapshot is due, if the sale is active.
  TimePoint snapshot_time_;
  // In order of arrival, until their snapshot is settled.
  boost::container::devector<PendingRead> queued_reads_;
  // Then by answer_time.
  std::multimap<TimePoint, PendingRead> waiting_reads_;
  std::optional<PendingAlarm> alarm_;
};

}  // namespace tallytree
