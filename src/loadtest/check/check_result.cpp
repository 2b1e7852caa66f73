#include "loadtest/check/check_result.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace tallytree {

std::string_view format_violation(Violation violation) {
  static constexpr std::array<std::string_view, kViolationKindCount> kNames = {
      "lost_seat",         "key_applied_twice",  "refused_key_has_seat",
      "unclaimed_seat",    "duplicate_seat",     "seat_out_of_range",
      "wrong_quantity",    "order_inversion",    "early_sold_out",
      "ledger_not_dense",  "false_gap",          "unreported_gap",
      "early_alarm",       "late_alarm",         "read_too_low",
      "read_too_high",     "read_decreased",     "read_inconsistent",
      "two_holders",       "confirmation_lost",  "wrong_status",
      "entry_passed_over", "returned_seat_lost", "limit_exceeded",
      "false_limit",       "option_ignored",     "feed_out_of_order",
      "feed_mismatch"};
  return kNames.at(static_cast<std::size_t>(violation));
}

void add_result(CheckResult& total, const CheckResult& part) {
  for (const std::string& example : part.examples) {
    const std::string_view kind = std::string_view(example).substr(0, example.find(':') + 1);
    const auto is_same_kind = [kind](const std::string& other) { return other.starts_with(kind); };
    if (std::cmp_less(std::ranges::count_if(total.examples, is_same_kind),
                      CheckResult::kMaxExampleCountPerKind)) {
      total.examples.push_back(example);
    }
  }
  std::ranges::transform(total.violation_counts, part.violation_counts,
                         total.violation_counts.begin(), std::plus());
  for (const auto count :
       {&CheckResult::claim_count, &CheckResult::read_count, &CheckResult::seat_count,
        &CheckResult::capacity, &CheckResult::gap_count, &CheckResult::unconfirmed_count,
        &CheckResult::returned_count, &CheckResult::offer_count}) {
    total.*count += part.*count;
  }
}

std::uint64_t count_violations(const CheckResult& result) {
  return std::accumulate(result.violation_counts.begin(), result.violation_counts.end(),
                         std::uint64_t{0});
}

std::string format_check_result(const CheckResult& result) {
  std::string text = fmt::format(
      "ledger       {} of {} seats granted, {} gaps, {} unconfirmed\n"
      "check        {}: {} violations in {} attempts and {} reads\n",
      result.seat_count, result.capacity, result.gap_count, result.unconfirmed_count,
      count_violations(result) == 0 ? "passed" : "FAILED", count_violations(result),
      result.claim_count, result.read_count);
  if (result.has_holds) {
    text += fmt::format(
        "holds        {} seats returned, {} offers; p99 from the return {:.1f} ms to the offer, "
        "{:.1f} ms to its event\n",
        result.returned_count, result.offer_count, result.offer_p99_ms, result.offer_event_p99_ms);
  }
  if (result.has_tour) {
    text += fmt::format(
        "tour         {} refusals with customer_limit; {} keys got seats after the first sale of "
        "their list\n",
        result.limit_refusal_count, result.later_sale_grant_count);
  }
  if (!result.is_history_complete) {
    text += "  The history is partial: seats of keys outside it are assumed to be valid.\n";
  }
  for (std::size_t kind = 0; kind < kViolationKindCount; ++kind) {
    if (const std::uint64_t count = result.violation_counts.at(kind); count != 0) {
      text += fmt::format("  {} x {}\n", count, format_violation(static_cast<Violation>(kind)));
    }
  }
  for (const std::string& example : result.examples) {
    text += fmt::format("  {}\n", example);
  }
  return text;
}

}  // namespace tallytree
