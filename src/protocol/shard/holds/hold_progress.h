#pragma once

#include "protocol/shard/leader/entry_builder.h"
#include "protocol/shard/state/ledger.h"

namespace tallytree {

// What a leader has proposed, and told the root, about the holds of one sale.
struct HoldProgress {
  // `ledger` is that at the start of the term.
  explicit HoldProgress(const Ledger& ledger) {
    if (ledger.holds) {
      proposed_assignments = ledger.holds->get_data().assignments;
      offer_hold_seconds = ledger.holds->get_data().hold_seconds;
    }
    if (ledger.get_allocated_length() > 0) {
      block_hold_seconds = ledger.get_hold_seconds(ledger.get_allocated_length() - 1);
    }
  }

  // Logs an EnableHolds unless the last one has the sale's hold_seconds. Here and below, `entries`
  // has the append_urgent of an EntryBuilder.
  void enable_holds(const SaleRecord& record, auto& entries) {
    if (offer_hold_seconds != record.settings.hold_seconds) {
      offer_hold_seconds = record.settings.hold_seconds;
      entries.append_urgent(EnableHolds{record.id, record.settings.hold_seconds});
    }
  }

  // Logs the settings that must precede `block`.
  void prepare_block(const SaleRecord& record, const Block& block, auto& entries) {
    enable_holds(record, entries);
    const std::uint32_t hold_seconds = record.former_holds.empty()
                                           ? record.settings.hold_seconds
                                           : get_block_hold_seconds(record, block.first_seat);
    // The offers of a waitlist set their own values, but index 0 must have one.
    if (block.range.first_index == 0 ||
        (!is_position_number(block.first_seat) && block_hold_seconds != hold_seconds)) {
      block_hold_seconds = hold_seconds;
      entries.append_urgent(SetBlockHold{record.id, block.range.first_index, hold_seconds});
    }
  }

  // Those of the last EnableHolds and of the last SetBlockHold.
  std::optional<std::uint32_t> offer_hold_seconds;
  std::uint32_t block_hold_seconds = 0;
  // The sale is in HoldServer's list of changes.
  bool is_changed = false;
  // The TimerScheduler knows of a timer that has not started, and so needs no news of another.
  bool awaits_timer_start = false;
  // The AdvanceTimers that is not applied yet may make a partial offer.
  bool may_offer = false;
  // What the current session has told the root, and how many returns the root has logged.
  std::uint64_t reported_return_count = 0;
  std::uint64_t logged_return_count = 0;
  std::uint64_t reported_assignment_count = 0;
  // Includes those that HoldServer has queued.
  StreamPrefix proposed_assignments;
  // The least max_count of the next AdvanceTimers. It grows while timers are left over.
  SeatCount timer_step_count = 0;
};

}  // namespace tallytree
