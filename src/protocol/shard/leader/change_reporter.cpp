#include "protocol/shard/leader/change_reporter.h"

#include <utility>

namespace tallytree {

void ChangeReporter::send_answer(const Origin& origin, const Answer& answer, std::uint32_t count) {
  if (has_timed_out_ || (changed_sales_.empty() && pending_reports_.empty())) {
    timeout_count_ += has_timed_out_ ? count : 0;
    return combiners_.send_answer(origin, answer, count);
  }
  if (answer.body.size() > Downlink::kMaxSmallBodySize && !has_answer_capacity()) {
    return combiners_.send_answer(origin, {Status::kUnavailable}, count);
  }
  const std::uint64_t report_number = next_report_number_ - (changed_sales_.empty() ? 1 : 0);
  answers_.emplace_result([&] {
    return DelayedAnswer{report_number,        origin,      count, answer.status,
                         !answer.body.empty(), answer.grant};
  });
  if (!answer.body.empty()) {
    body_size_ += bodies_.emplace_back(answer.body).size();
  }
}

std::vector<SaleId> ChangeReporter::handle_join_reply(const JoinReply& reply,
                                                      const LedgerMap& ledgers) {
  needs_report_ = !pending_reports_.empty() || !answers_.empty();
  for (const auto& [sale_id, ledger] : ledgers) {
    if (ledger->changes.has_entries()) {
      record_change(sale_id);
    }
  }
  std::vector<SaleId> contradicted_sales;
  for (const auto& [sale_id, entry] : reply.changes) {
    const auto ledger = ledgers.find(sale_id);
    if (ledger == ledgers.end() || !ledger->second->changes.contains(entry)) {
      contradicted_sales.push_back(sale_id);
    } else if (ledger->second->changes.last_entry == entry) {
      changed_sales_.erase(sale_id);
    }
  }
  return contradicted_sales;
}

void ChangeReporter::handle_acknowledgement(const ChangeAcknowledgement& acknowledgement) {
  while (!pending_reports_.empty() && pending_reports_.front().number <= acknowledgement.number) {
    pending_reports_.pop_front();
    has_timed_out_ = false;
  }
  release_answers(acknowledgement.number);
}

std::optional<ChangeReport> ChangeReporter::take_report(
    const std::function<const Ledger*(SaleId)>& find_ledger, TimePoint now) {
  // The reports to a root that does not commit would fill its memory.
  if (!std::exchange(needs_report_, false) && (changed_sales_.empty() || has_timed_out_)) {
    return std::nullopt;
  }
  pending_reports_.push_back({next_report_number_, now + kChangeReportTimeout});
  report_changes_.clear();
  for (const SaleId sale_id : changed_sales_) {
    if (const Ledger* ledger = find_ledger(sale_id);
        ledger != nullptr && ledger->changes.has_entries()) {
      append_encoded(report_changes_, LedgerChange{sale_id, ledger->changes.last_entry});
    }
  }
  changed_sales_.clear();
  return ChangeReport{next_report_number_++, report_changes_};
}

TimePoint ChangeReporter::check_timeout(TimePoint now) {
  if (pending_reports_.empty()) {
    return kNever;
  }
  if (now < pending_reports_.front().deadline) {
    return pending_reports_.front().deadline;
  }
  has_timed_out_ = true;
  timeout_count_ += release_answers(next_report_number_);
  return kNever;
}

[[gnu::flatten]] std::uint64_t ChangeReporter::release_answers(std::uint64_t report_number) {
  std::uint64_t count = 0;
  for (; !answers_.empty() && answers_.front().report_number <= report_number;
       answers_.pop_front()) {
    const DelayedAnswer& answer = answers_.front();
    const ByteView body = answer.has_body ? ByteView(bodies_.front()) : ByteView();
    combiners_.send_answer(answer.origin, {answer.status, answer.grant, body}, answer.count);
    count += answer.count;
    if (answer.has_body) {
      body_size_ -= body.size();
      bodies_.pop_front();
    }
  }
  return count;
}

}  // namespace tallytree
