#pragma once

#include <deque>

#include "protocol/shard/holds/commit_prober.h"
#include "protocol/shard/holds/offer_announcements.h"
#include "protocol/shard/holds/service_prober.h"
#include "protocol/shard/holds/timer_scheduler.h"
#include "protocol/shard/leader/root_session.h"
#include "protocol/shard/leader/sale_table.h"

namespace tallytree {

// A shard leader's work on holds that no request starts: it logs expiries and assignments, and is
// the shard's end of the streams in wire/holds.h.
class HoldServer {
 public:
  // The references must outlive this object.
  HoldServer(LeaderContext& context, SaleTable& sales, const ShardState& state, RootSession& root,
             raft::Replica& replica)
      : context_(context), sales_(sales), state_(state), root_(root), replica_(replica) {}

  // Must be called when the sale's record changes, and for each applied operation that can change a
  // return, an offer or a timer.
  void handle_change(SaleServer& sale) {
    if (HoldProgress& progress = sale.get_holds();
        progress.offer_hold_seconds && !std::exchange(progress.is_changed, true)) {
      changed_sales_.push_back(sale.get_id());
    }
  }
  // Like handle_change. Most blocks only add a timer to others that wait for their start.
  void handle_applied_block(SaleServer& sale, const Block& block) {
    // The first positions can return at once, and so can those of a voided or declined key.
    const Ledger& ledger = sale.get_ledger();
    if ((is_position_number(block.first_seat)
             ? block.first_seat == kPositionBase + 1 || ledger.has_options
             : !sale.get_holds().awaits_timer_start) ||
        ledger.has_voids ||
        (ledger.has_options && ledger.options.find_declined_seats(block).count > 0)) {
      handle_change(sale);
    }
  }
  // `sale` is nullptr if it is deleted.
  void handle_applied_operation(const AdvanceTimers& operation, SaleServer* sale);
  void handle_applied_operation(const AssignSeats& /*operation*/, SaleServer* /*sale*/) {
    --unapplied_count_;
  }

  // Restarts the streams. Returns the sales of which the root knows more than this shard.
  [[nodiscard]] std::vector<SaleServer*> handle_join_reply(const JoinReply& reply);
  // Returns false if `run` does not continue the sale's assignments.
  [[nodiscard]] bool handle_assignments(SaleServer& sale, const AssignmentRun& run);

  // Returns true if the sale is closed, and an operation from before the close may still make an
  // offer.
  [[nodiscard]] bool has_late_offer(const SaleRecord& record) const;
  [[nodiscard]] bool has_running_timers() const { return timers_.has_running_timers(); }
  [[nodiscard]] Duration get_degraded_time() const { return clock_.get_degraded_time(); }
  void record_confirmation_overload() { clock_.record_degradation(context_.now); }

  [[nodiscard]] TimePoint flush();

 private:
  // Returns nullptr if the sale is failed or suspect.
  [[nodiscard]] static const HoldLedger* find_holds(const SaleServer* sale);
  void report_streams(SaleId sale_id, const HoldLedger& holds, HoldProgress& progress);
  void update_changed_sales();
  void update_sale(SaleId sale_id);
  // Returns the time of the next probe.
  [[nodiscard]] TimePoint send_probes();
  // Proposes the next assignments and AdvanceTimers of all sales, if the last batch is applied.
  [[nodiscard]] TimePoint propose_batch();
  void propose_timers();

  LeaderContext& context_;
  SaleTable& sales_;
  const ShardState& state_;
  RootSession& root_;
  raft::Replica& replica_;
  std::vector<SaleId> changed_sales_;
  ServiceClock clock_;
  ServiceProber prober_{replica_, root_, clock_};
  CommitProber commit_prober_{clock_};
  TimerScheduler timers_{clock_};
  OfferAnnouncements announcements_;
  // Each gets its time when it is proposed.
  std::deque<AssignSeats> queued_assignments_;
  // The operations of the last batch that are not applied yet.
  std::size_t unapplied_count_ = 0;
  TimePoint next_batch_time_;
};

}  // namespace tallytree
