#pragma once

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
  void prefetch_stream(SaleId sale_id, std::uint8_t shard) const {
    if (const auto entry = sales_.find(sale_id);
        entry != sales_.end() && shard < entry->second.streams.size()) {
      prefetch_object(entry->second.streams[shard]);
    }
  }
  void handle_report(std::uint8_t shard, const ReturnReport& report);
  // See RootObserver::handle_transfer_change.
  void handle_change(SaleId sale_id, std::uint64_t shards);
  // The shards acknowledge no assignment of a deleted or failed sale.
  void remove_sale(SaleId sale_id);
  // Precondition: the leader has compared its state with every shard's.
  [[nodiscard]] TimePoint flush(TimePoint now);

 private:
  struct Stream {
    // What the shard's sessions have reported to this leader, which may not be applied yet.
    StreamPrefix reported_returns;
    std::uint64_t reported_assignment_count = 0;
    // What the current session has been sent.
    std::uint64_t sent_return_count = 0;
    std::uint64_t sent_assignment_count = 0;
  };
  struct Sale {
    // By shard.
    std::vector<Stream> streams;
    // Bit N is set if shard N may need an AssignmentRun.
    std::uint64_t changed_shards = 0;
    // It is in changed_sales_.
    bool is_changed = false;
  };

  // Returns nullptr for a deleted or failed sale. The pointer is valid until the next call.
  [[nodiscard]] Sale* find_or_create_sale(SaleId sale_id);
  void send_changed_runs();
  void send_run(SaleId sale_id, const Allocation& allocation, std::uint8_t shard, Stream& stream);
  [[nodiscard]] TimePoint publish_offers(TimePoint now);

  const RootLeaderContext& context_;
  ShardSessions& sessions_;
  // Of each shard's assignments.
  std::vector<SessionWindow> windows_;
  // Of the current flush.
  WallTime time_ = 0;
  // The next TransferCommand::runs. No return is in it twice, so it stays bounded while it waits
  // and sessions repeat their returns.
  Bytes runs_;
  // The buffer of ReturnRun::returns.
  Bytes returns_;
  boost::unordered_flat_map<SaleId, Sale> sales_;
  std::vector<SaleId> changed_sales_;
  // Bit N is set if the window of shard N may have got room.
  std::uint64_t changed_windows_ = 0;
  PublicationQueue unpublished_sales_;
};

}  // namespace tallytree
