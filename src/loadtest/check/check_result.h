#pragma once

#include <fmt/format.h>

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace tallytree {

enum class Violation : std::uint8_t {
  // Promise 1.
  kLostSeat,
  kKeyAppliedTwice,
  kRefusedKeyHasSeat,
  kUnclaimedSeat,
  // Promise 2.
  kDuplicateSeat,
  kSeatOutOfRange,
  kWrongQuantity,
  kOrderInversion,
  kEarlySoldOut,
  kLedgerNotDense,
  kFalseGap,
  kUnreportedGap,
  // Promise 3.
  kEarlyAlarm,
  kLateAlarm,
  // Promises 4 and 5: a node that guesses returns a stale read, or a seat that is later lost.
  kReadTooLow,
  kReadTooHigh,
  kReadDecreased,
  kReadInconsistent,
  // Holds and the waitlist.
  kTwoHolders,
  kConfirmationLost,
  kWrongStatus,
  kEntryPassedOver,
  kReturnedSeatLost,
  // Tours.
  kLimitExceeded,
  kFalseLimit,
  kOptionIgnored,
  // The change feed.
  kFeedOutOfOrder,
  kFeedMismatch,
};
inline constexpr std::size_t kViolationKindCount =
    static_cast<std::size_t>(Violation::kFeedMismatch) + 1;

[[nodiscard]] std::string_view format_violation(Violation violation);

struct CheckResult {
  static constexpr std::uint64_t kMaxExampleCountPerKind = 3;

  std::array<std::uint64_t, kViolationKindCount> violation_counts{};
  std::vector<std::string> examples;
  // False if the checks that need every claim of a sale were limited to the recorded claims.
  bool is_history_complete = true;
  std::uint64_t claim_count = 0;
  std::uint64_t read_count = 0;
  std::uint64_t seat_count = 0;
  std::uint64_t capacity = 0;
  std::uint64_t gap_count = 0;
  std::uint64_t unconfirmed_count = 0;
  bool has_holds = false;
  std::uint64_t returned_count = 0;
  std::uint64_t offer_count = 0;
  // From an offer's last returned_at to its offered_at, and to its first event at a generator.
  double offer_p99_ms = 0;
  double offer_event_p99_ms = 0;
  bool has_tour = false;
  std::uint64_t limit_refusal_count = 0;
  // The grants from a sale that is not the first of its list.
  std::uint64_t later_sale_grant_count = 0;
};

// Counts `violation`. `describe` returns its description and is called for the first few only.
template <typename Describe>
void add_violation(CheckResult& result, Violation violation, Describe describe) {
  std::uint64_t& count = result.violation_counts.at(static_cast<std::size_t>(violation));
  if (++count <= CheckResult::kMaxExampleCountPerKind) {
    result.examples.push_back(fmt::format("{}: {}", format_violation(violation), describe()));
  }
}

// Adds the violations and the counts of `part`.
void add_result(CheckResult& total, const CheckResult& part);
[[nodiscard]] std::uint64_t count_violations(const CheckResult& result);
// Returns one or more lines, each ending in a newline.
[[nodiscard]] std::string format_check_result(const CheckResult& result);

}  // namespace tallytree
