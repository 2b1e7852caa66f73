#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "protocol/root/leader/leader_context.h"
#include "protocol/root/leader/publication_queue.h"
#include "protocol/root/leader/shard_sessions.h"
#include "protocol/tree/session_window.h"

namespace tallytree {

// The root leader's end of the streams of returns and assignments (wire/holds.h). It also publishes
// each sale's offered position.
class TransferRelay {
 public:
  // The references must outlive this object.
  TransferRelay(const RootLeaderContext& context, ShardSessions& sessions)
      : context_(context),
        sessions_(sessions),
        windows_(kMaxShardCount,
                 SessionWindow(context.environment.get_size_limits().session_item_count)) {}

  // Restarts the streams of a shard whose session starts with `reply`.
  void restart_streams(std::uint8_t shard, JoinReply& reply);
  void handle_report(std::uint8_t shard, const ReturnReport& report);
  void handle_change(SaleId sale_id) { changed_sales_.insert(sale_id); }
  // Precondition: the leader has compared its state with every shard's.
  [[nodiscard]] TimePoint flush(TimePoint now);

 private:
  // The stream lengths that a shard's session has been sent.
  struct SentLengths {
    std::uint64_t return_count = 0;
    std::uint64_t assignment_count = 0;
  };

  // Merges `report` into the stream's last one in reports_ if possible, so that the command stays
  // bounded while it waits and sessions repeat their returns.
  void queue_report(std::uint8_t shard, const ReturnReport& report);
  // Returns nullptr for a deleted or failed sale, whose shards acknowledge no assignments.
  [[nodiscard]] const SeatTransfers* find_active_transfers(SaleId sale_id) const;
  void send_run(SaleId sale_id, std::uint8_t shard, const SeatTransfers::ShardStreams& streams);
  [[nodiscard]] TimePoint publish_offers(TimePoint now);

  const RootLeaderContext& context_;
  const RootState& state_ = context_.state;
  ShardSessions& sessions_;
  // Of each shard's assignments.
  std::vector<SessionWindow> windows_;
  // Of the current flush.
  WallTime time_ = 0;
  std::vector<std::pair<std::uint8_t, ReturnReport>> reports_;
  // The index of each stream's last report in reports_.
  std::map<std::pair<SaleId, std::uint8_t>, std::size_t> report_indexes_;
  std::set<SaleId> changed_sales_;
  std::map<std::pair<SaleId, std::uint8_t>, SentLengths> sent_lengths_;
  std::map<std::pair<SaleId, std::uint8_t>, StreamPrefix> reported_returns_;
  PublicationQueue unpublished_sales_;
};

}  // namespace tallytree
