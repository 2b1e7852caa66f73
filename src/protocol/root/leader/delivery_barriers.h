#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <queue>
#include <vector>

#include "protocol/root/leader/sale_watch.h"

namespace tallytree {

// Serves the reads of all sales, and the wait of their alarms. A flush sends each shard at most one
// DeliveryBarrier, with a bit for each sale that is being read. Beyond that, the two sides exchange
// only the prefixes and counts that have changed, so the cost of a read does not depend on the
// number of shards. See journal/one-barrier-for-all-reads.md.
class DeliveryBarriers {
 public:
  using Reader = SaleWatch::Reader;

  DeliveryBarriers(const RootState& state, ShardSessions& sessions, Downlink& combiners)
      : context_{state, sessions, combiners} {}
  DeliveryBarriers(const DeliveryBarriers&) = delete;
  DeliveryBarriers& operator=(const DeliveryBarriers&) = delete;

  // Precondition: a ReadIndex that started after the read arrived is confirmed.
  void start_read(SaleId sale_id, const Reader& reader, TimePoint now);
  // The alarm waits for the winners' receipts for at most `max_wait`.
  void start_alarm(SaleId sale_id, Duration max_wait, TimePoint now);
  void prefetch_watch(SaleId sale_id, std::uint8_t shard) const {
    if (const auto entry = watch_indexes_.find(sale_id); entry != watch_indexes_.end()) {
      slots_[entry->second].watch->prefetch_for_report(shard);
    }
  }
  // Takes a PrefixReport, LateGapReport or DeliveryReport.
  template <class SaleReport>
  void handle_report(std::uint8_t shard, const SaleReport& report) {
    const auto entry = watch_indexes_.find(report.sale_id);
    if (entry != watch_indexes_.end() && shard < slots_[entry->second].watch->get_shard_count()) {
      schedule_flush(entry->second).handle_report(shard, report);
    }
  }
  void handle_reply(std::uint8_t shard, const DeliveryBarrierReply& reply);
  // Must follow each JoinReply.
  void restart_session(std::uint8_t shard);

  // From now on, treats every unfinished sale as failed, ahead of the commit that makes it so.
  void declare_lost_commits();
  // Answers the reads that can end, refuses those of sales that were deleted or have failed, and
  // sends the next barrier. Returns the sales whose alarm may now be committed.
  [[nodiscard]] std::vector<SaleId> flush(TimePoint now);
  // As of the last flush.
  [[nodiscard]] TimePoint get_deadline() const {
    return std::min(timers_.empty() ? kNever : timers_.top().first, barrier_time_);
  }

 private:
  struct Slot {
    // Null while the index is free.
    std::unique_ptr<SaleWatch> watch;
    // Its earliest element of timers_.
    TimePoint timer_time = kNever;
    // Whether it is in scheduled_indexes_, and in awaiting_indexes_.
    bool is_scheduled = false;
    bool is_awaiting = false;
  };
  using Timer = std::pair<TimePoint, WatchIndex>;

  // Precondition: the sale can be read.
  [[nodiscard]] WatchIndex get_or_create_watch(SaleId sale_id);
  SaleWatch& schedule_flush(WatchIndex index);
  // Returns the answer to a read of a sale that cannot be read.
  [[nodiscard]] std::optional<Status> find_refusal(SaleId sale_id) const;
  // Removes the sale's watch if the sale cannot be read, or adapts it to another shard_count.
  void check_watch(SaleId sale_id);
  void check_watches();
  void schedule_completed_watches();
  // Returns the last barrier to which all shards of the sale have replied.
  [[nodiscard]] BarrierNumber get_replied_barrier(const SaleWatch& watch) const {
    return common_barriers_[watch.get_shard_count() - 1];
  }
  // Returns true if the sale's alarm is due.
  [[nodiscard]] bool flush_watch(WatchIndex index, TimePoint now);
  void send_barrier(TimePoint now);

  SaleWatch::Context context_;
  // By WatchIndex. A sale keeps its watch until it is deleted or fails.
  std::vector<Slot> slots_;
  std::vector<WatchIndex> free_indexes_;
  boost::unordered_flat_map<SaleId, WatchIndex> watch_indexes_;
  // The watches that the next flush visits.
  std::vector<WatchIndex> scheduled_indexes_;
  // The watches with a snapshot to which a shard has not replied.
  std::vector<WatchIndex> awaiting_indexes_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;

  BarrierNumber next_barrier_ = 1;
  // The sets of that barrier, by word_index, and when it is due.
  std::vector<WatchWord> words_;
  TimePoint barrier_time_ = kNever;
  // By shard: its last reply, and the lowest among those of the shards up to it.
  std::array<BarrierNumber, kMaxShardCount> replied_barriers_{};
  std::array<BarrierNumber, kMaxShardCount> common_barriers_{};
  // Bit i is set if a watch has had i + 1 shards.
  GroupMask last_shards_ = 0;

  // The directory version as of the last flush. Reset if any sale may have become obsolete.
  std::optional<std::uint64_t> checked_version_;
  bool has_lost_commits_ = false;
};

}  // namespace tallytree
