#include "protocol/root/leader/cut_builder.h"

#include <algorithm>
#include <utility>

namespace tallytree {

void CutBuilder::add_report(std::uint8_t shard, const Report& report) {
  visit_packed_list<LedgerReport>(report.ledgers, [&](const LedgerReport& ledger) {
    const auto [entry, is_new] =
        report_indexes_.try_emplace({ledger.sale_id, shard}, reports_.size());
    if (is_new) {
      reports_.emplace_back(shard, ledger);
    } else {
      reports_[entry->second].second = ledger;
    }
  });
}

void CutBuilder::add_changes(std::uint8_t shard, const ChangeReport& report, bool is_checking) {
  const Bytes changes = pack_list(unpack_list<root_format::Change>(report.changes));
  needs_empty_cut_ = needs_empty_cut_ || !changes.empty();
  if (!is_checking) {
    propose_empty_cut();
  }
  const Bytes section = encode(root_format::CutSection{shard, {}, changes});
  proposed_changes_.push_back({context_.propose_command(root_format::CutCommand{
                                   0, section, root_format::CutCounter::kNone}),
                               shard, report.number});
}

void CutBuilder::restart_session(std::uint8_t shard) {
  std::erase_if(proposed_changes_, [shard](const auto& changes) { return changes.shard == shard; });
}

void CutBuilder::acknowledge_changes() {
  for (; !proposed_changes_.empty() &&
         proposed_changes_.front().index <= context_.replica.get_applied_index();
       proposed_changes_.pop_front()) {
    const ProposedChanges& changes = proposed_changes_.front();
    sessions_.send_message(changes.shard, ChangeAcknowledgement{changes.report_number});
  }
}

void CutBuilder::propose_empty_cut() {
  if (std::exchange(needs_empty_cut_, false)) {
    context_.propose_command(root_format::CutCommand{});
  }
}

void CutBuilder::propose_cut(TimePoint now) {
  if (reports_.empty()) {
    return;
  }
  // The first shard rotates, so that the last seats favour none.
  const std::uint32_t first_shard = cut_count_++ % context_.shard_count;
  std::ranges::stable_sort(reports_, {}, [first_shard](const auto& report) {
    return static_cast<std::uint8_t>(report.first - first_shard);
  });
  Bytes sections;
  for (auto report = reports_.begin(); report != reports_.end();) {
    const std::uint8_t shard = report->first;
    Bytes ledgers;
    for (; report != reports_.end() && report->first == shard; ++report) {
      append_encoded(ledgers, report->second);
    }
    append_encoded(sections, root_format::CutSection{shard, ledgers});
  }
  reports_.clear();
  report_indexes_.clear();
  context_.propose_command(
      root_format::CutCommand{context_.replica.get_clock().estimate_time(now), sections});
}

}  // namespace tallytree
