#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "protocol/root/leader/shard_sessions.h"
#include "protocol/root/state/root_state.h"

namespace tallytree {

// A settlement fixes a sale's allocated lengths, and asks each shard for the gaps in its prefix.
// The other seats of the prefixes are the read's count, which includes every seat that was
// acknowledged before. The count is exact once that many seats have a receipt, whichever seats
// those are, or once no seat of the prefixes is in transit or unconfirmed.
//
// A settlement that ends with unconfirmed seats leaves the queue, and its readers wait for receipts
// until their answer_time. Meanwhile the sale is *polled* with settlements without readers, which
// find late gaps. The alarm also waits by polling.
class Settlements {
 public:
  struct Reader {
    Origin origin;
    // From this time on, the reader accepts a count that includes unconfirmed seats.
    TimePoint answer_time;
  };

  Settlements(const RootState& state, ShardSessions& sessions, Downlink& combiners)
      : state_(state), sessions_(sessions), combiners_(combiners) {}

  // Precondition: a ReadIndex that started after each read arrived is confirmed.
  void start_read(const ReadRequest& request, std::vector<Reader> readers, TimePoint now);
  // The alarm waits for the winners' receipts for at most `max_wait`.
  void start_alarm(SaleId sale_id, Duration max_wait, TimePoint now);
  void handle_reply(std::uint8_t shard, const SettleReply& reply);
  void handle_receipt_count(std::uint8_t shard, const ReceiptCount& receipts);
  // Repeats the open requests to a shard whose session has restarted.
  void resend_requests(std::uint8_t shard);

  // From now on, treats every unfinished sale as failed, ahead of the commit that makes it so.
  void declare_lost_commits();
  // Refuses the reads of sales that were deleted or failed meanwhile; no shard replies for those.
  void refuse_obsolete_reads();
  // Answers the reads that can end, and drops those that have timed out. Returns the sales whose
  // alarm may now be committed.
  [[nodiscard]] std::vector<SaleId> flush(TimePoint now);
  // As of the last flush.
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

 private:
  static constexpr std::size_t kInlineShardCount = 12;

  // One shard's part of a sale with holds.
  struct HoldPrefix {
    // Includes the positions.
    LedgerIndex allocated_length = 0;
    OfferPrefix offers;
    // From the latest reply.
    HoldCounts counts;
  };
  struct Settlement {
    std::uint64_t id = 0;
    TimePoint start_time;
    // Without the counts.
    SaleReading reading;
    // The sum of `shards`.
    PrefixCounts totals;
    // By shard: the latest reply, or only the allocated length.
    boost::container::small_vector<PrefixCounts, kInlineShardCount> shards;
    GroupMask shards_without_reply = 0;
    GroupMask unsettled_shards = 0;
    // In descending order of answer_time. Empty for a poll.
    std::vector<Reader> readers;
    // See ReadRequest.
    bool is_urgent = false;
    // See SettleRequest. The prefixes of a paused sale grow until every shard has settled them.
    bool is_draining = false;
    // Every shard has settled it, although it may have been queued again since.
    bool was_settled = false;
    // See SettleRequest. Only a final settlement may report a count that is not exact.
    bool is_final = false;
    // A poll that started after the last seat, and before the alarm was due.
    bool is_for_alarm = false;
    // By shard; empty unless the sale has holds.
    std::vector<HoldPrefix> holds;
  };
  struct PendingAlarm {
    // The end of the wait unless another receipt arrives.
    [[nodiscard]] TimePoint get_due_time() const;

    TimePoint deadline;
    // Until then, a seat can be in transit although no receipt arrives.
    TimePoint transit_end_time;
    TimePoint last_receipt_time;
  };
  // Exists while it has a settlement or an alarm.
  struct Sale {
    // In the order of their ids.
    std::deque<Settlement> settlements;
    // Those that have ended with unconfirmed seats, by the time of their next step.
    std::multimap<TimePoint, Settlement> waiting_settlements;
    // By shard, and their sum.
    std::vector<SeatCount> receipt_counts;
    std::uint64_t receipt_count = 0;
    // As of the last flush.
    std::uint64_t flushed_receipt_count = 0;
    std::optional<PendingAlarm> alarm;
    // kNever while nothing waits.
    TimePoint poll_time = kNever;
  };

  [[nodiscard]] Sale& get_or_create_sale(const SaleRecord& record);
  void start_settlement(const SaleRecord& record, std::vector<Reader> readers, bool is_urgent,
                        TimePoint now);
  // Gives `settlement` a new id, and sends its requests.
  void queue_settlement(Sale& sale, Settlement settlement);
  void add_hold_prefixes(Settlement& settlement) const;
  void send_request(std::uint8_t shard, const Sale& sale, const Settlement& settlement);
  [[nodiscard]] static bool is_exact(const Sale& sale, const Settlement& settlement);
  // Returns true if as many receipts as there are recent seats would make the count exact. These
  // are either the unconfirmed seats themselves, or show that the sale is fast enough.
  [[nodiscard]] bool expects_receipts(const Sale& sale, const Settlement& settlement) const;
  // Returns when a settlement with unconfirmed seats answers a reader, or else must become final.
  [[nodiscard]] static TimePoint get_step_time(const Settlement& settlement);
  void flush_queue(Sale& sale, TimePoint now);
  void finish_settlement(Sale& sale, Settlement settlement, TimePoint now);
  void flush_waiting_settlements(Sale& sale, TimePoint now);
  void poll_sale(SaleId sale_id, Sale& sale, TimePoint now);
  void answer_readers(const Settlement& settlement, std::span<const Reader> readers);
  // Returns the answer to a read of a sale that cannot be read.
  [[nodiscard]] std::optional<Status> find_refusal(SaleId sale_id) const;
  void send_answers(std::span<const Reader> readers, const Answer& answer);

  const RootState& state_;
  ShardSessions& sessions_;
  Downlink& combiners_;
  std::uint64_t last_settle_id_ = 0;
  boost::container::flat_map<SaleId, std::unique_ptr<Sale>> sales_;
  // The directory version at the last refuse_obsolete_reads.
  std::optional<std::uint64_t> checked_version_;
  bool has_lost_commits_ = false;
  TimePoint deadline_ = kNever;
};

}  // namespace tallytree
