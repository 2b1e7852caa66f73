#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/block_queue.h"
#include "protocol/shard/holds/commit_prober.h"
#include "protocol/shard/holds/offer_announcements.h"
#include "protocol/shard/holds/return_budget.h"
#include "protocol/shard/holds/service_prober.h"
#include "protocol/shard/holds/timer_scheduler.h"
#include "protocol/shard/leader/root_session.h"
#include "protocol/shard/leader/sale_table.h"

namespace tallytree {

// A shard leader's work for the sales with holds: it logs confirmations, releases, expiries and
// assignments, and is the shard's end of the streams in wire/holds.h.
class HoldServer {
 public:
  // The references must outlive this object.
  HoldServer(LeaderContext& context, SaleTable& sales, ShardState& state, RootSession& root,
             raft::Replica& replica)
      : context_(context), sales_(sales), state_(state), root_(root), replica_(replica) {}

  // Must be called before the leader takes `block`.
  void prepare_block(const SaleServer& sale, const Block& block) {
    if (has_holds(sale.get_record().settings)) {
      set_block_hold(sale, block);
    }
  }
  // Logs a void, or refuses it with kOverloaded. An admin's has an `actor`, and a client's is
  // conditional.
  void append_void(const SaleServer& sale, const Origin& origin, ByteView key,
                   std::optional<ByteView> actor);
  // Returns true if the answer to `request` may depend on a block that has not arrived.
  [[nodiscard]] static bool needs_barrier(const SaleServer& sale, const HoldRequest& request);
  // Returns false if `request` is not logged and needs answer_probe, after a quorum check. It is
  // then a probe, or a confirmation of a key that is not served.
  [[nodiscard]] bool handle_request(const SaleServer& sale, const Origin& origin,
                                    const HoldRequest& request);
  void answer_probe(const SaleServer& sale, const Origin& origin, ByteView key, HoldAction action);
  // Logs those of `requests` whose keys have a block, and for a confirmation that expires_at, by
  // ledger index, so that no replica looks them up again; a probe among them is only answered.
  // Returns a mask of the others, which need handle_request. Precondition: they have one sale and
  // action, and its ledger has holds.
  [[nodiscard]] std::uint64_t handle_requests(const SaleServer& sale, const Origin& origin,
                                              std::span<const HoldRequest> requests);
  // Also for a sale without holds.
  void answer_lookup(const SaleServer& sale, const Origin& origin, ByteView key);
  void handle_applied_operation(const HoldOperation& operation);
  // Must be called for each applied block of a ledger with holds, and when a record changes.
  void handle_change(SaleId sale_id) { changed_sales_.insert(sale_id); }

  // Returns the assignments that each sale has logged or proposed.
  [[nodiscard]] std::vector<SalePrefix> list_assignments() const;
  // Restarts the streams. Returns the sales of which the root knows more than this shard.
  [[nodiscard]] std::vector<SaleServer*> handle_join_reply(const JoinReply& reply);
  // Returns false if `run` does not continue the sale's assignments.
  [[nodiscard]] bool handle_assignments(const SaleServer& sale, const AssignmentRun& run);
  // Returns true if the sale is closed, and a command from before the close may still make an
  // offer.
  [[nodiscard]] bool has_late_offer(const SaleRecord& record) const;
  [[nodiscard]] bool has_running_timers() const { return timers_.has_running_timers(); }
  [[nodiscard]] Duration get_degraded_time() const { return clock_.get_degraded_time(); }
  void record_confirmation_overload() { clock_.record_degradation(context_.now); }
  [[nodiscard]] TimePoint flush();

 private:
  struct Progress {
    StreamPrefix proposed_assignments;
    // That of the last EnableHolds.
    std::optional<std::uint32_t> hold_seconds;
    // The AdvanceTimers that is not applied yet may make a partial offer.
    bool may_offer = false;
    // What the current session has told the root, and how many returns the root has logged.
    std::uint64_t reported_assignment_count = 0;
    std::uint64_t reported_return_count = 0;
    std::uint64_t logged_return_count = 0;
  };

  // A confirmation or release that is not applied yet. Only that of ChangeRecords has the rest.
  struct PendingChange {
    Origin origin;
    // That of a confirmation.
    WallTime expires_at = 0;
    KeyRecord record;
    Grant grant;
  };

  // Logs an EnableHolds unless the last one has the sale's hold_seconds.
  Progress& enable_holds(const SaleServer& sale);
  // Returns false, after answering kOverloaded, if the seats of `record` cannot return now.
  [[nodiscard]] bool admit_return(const Origin& origin, const std::optional<KeyRecord>& record);
  void set_block_hold(const SaleServer& sale, const Block& block);
  void append_command(SaleId sale_id, HoldCommand command);
  // Answers the next `count` of pending_changes_, whose keys are `key` unless that is empty.
  void answer_changes(SaleId sale_id, HoldAction action, std::size_t count, ByteView key = {});
  void answer_change(const SaleServer& sale, const Origin& origin, ByteView key, HoldAction action,
                     WallTime expires_at);
  // Returns nullptr if the sale is deleted, failed or suspect.
  [[nodiscard]] const HoldLedger* find_holds(SaleId sale_id) const;
  void report_streams(SaleId sale_id, const HoldLedger& holds, Progress& progress);
  void update_sale(SaleId sale_id);
  // Returns the time of the next probe.
  [[nodiscard]] TimePoint send_probes();
  // Proposes the next assignments and AdvanceTimers of all sales, if the last batch is applied.
  [[nodiscard]] TimePoint propose_batch();

  LeaderContext& context_;
  SaleTable& sales_;
  ShardState& state_;
  RootSession& root_;
  raft::Replica& replica_;
  // The sales whose EnableHolds is logged or proposed.
  std::map<SaleId, Progress> progress_;
  std::set<SaleId> changed_sales_;
  // In log order.
  BlockQueue<PendingChange> pending_changes_;
  ReturnBudget return_budget_{replica_};
  ServiceClock clock_;
  ServiceProber prober_{replica_, root_, clock_};
  CommitProber commit_prober_{clock_};
  TimerScheduler timers_{clock_};
  OfferAnnouncements announcements_;
  // Counted in Progress::proposed_assignments already.
  std::deque<std::pair<SaleId, AssignSeats>> queued_assignments_;
  // The commands of the last batch that are not applied yet.
  std::size_t unapplied_count_ = 0;
  TimePoint next_batch_time_;
};

}  // namespace tallytree
