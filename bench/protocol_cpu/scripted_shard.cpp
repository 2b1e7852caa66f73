#include "scripted_shard.h"

#include <utility>

namespace tallytree::bench {

void ScriptedShard::add_keys(SaleId sale_id, SeatCount count) {
  Ledger& ledger = ledgers_[sale_id];
  ledger.length += count;
  append_encoded(reports_, LedgerReport{sale_id, ledger.length, ledger.allocated_length});
}

void ScriptedShard::add_change(SaleId sale_id) {
  append_encoded(changes_, LedgerChange{sale_id, {1, raft::LogIndex(++change_count_)}});
}

void ScriptedShard::return_seat(SaleId sale_id) {
  Ledger& ledger = ledgers_[sale_id];
  send_message(ReturnReport{sale_id, ledger.assignment_count, ledger.return_count++, {1}});
}

TimePoint ScriptedShard::flush(TimePoint now) {
  if (!reports_.empty()) {
    send_message(Report{std::exchange(reports_, {})});
  }
  if (!changes_.empty()) {
    send_message(ChangeReport{change_count_, std::exchange(changes_, {})});
  }
  const TimePoint deadline = uplink_.flush(now);
  if (std::exchange(session_number_, uplink_.get_session_number()) ==
      uplink_.get_session_number()) {
    return deadline;
  }
  send_message(Join{});
  return now;
}

void ScriptedShard::handle_root_messages(ByteView messages) {
  visit_packed_list<RootMessage>(messages, [this](const RootMessage& message) {
    if (const auto* set = std::get_if<BlockSet>(&message)) {
      visit_packed_list<SaleBlock>(set->blocks, [this](const SaleBlock& block) {
        ledgers_[block.sale_id].allocated_length = block.block.range.get_end();
        counts_.allocated_indexes += block.block.range.count;
      });
    } else if (const auto* run = std::get_if<AssignmentRun>(&message)) {
      Ledger& ledger = ledgers_[run->sale_id];
      ledger.assignment_count += run->assignments.size();
      counts_.assignments += run->assignments.size();
      if (!run->assignments.empty()) {
        send_message(ReturnReport{run->sale_id, ledger.assignment_count, ledger.return_count});
      }
    } else if (const auto* acknowledgement = std::get_if<ChangeAcknowledgement>(&message)) {
      counts_.acknowledged_changes = acknowledgement->number;
    } else if (std::holds_alternative<JoinReply>(message)) {
      send_message(JoinConfirmation{});
    }
  });
}

}  // namespace tallytree::bench
