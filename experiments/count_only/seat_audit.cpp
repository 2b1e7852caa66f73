// Replaces src/loadtest/check/run_check.cpp at link time. It compares the clients' replies with
// each sale's granted count, since there is no ledger of keys. gap_count is the granted seats that
// no client received, and kKeyAppliedTwice counts a key's grants after its first.
#include "loadtest/check/run_check.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "admin/client/ledger_export.h"

namespace tallytree {

CheckResult check_run(const ClusterClient& client, const History& history,
                      const LedgerCheck& /*check_ledgers*/) {
  CheckResult result;
  // By sale, then by seat - 1.
  std::vector<std::vector<bool>> received_seats;
  for (const HistorySale& sale : history.sales) {
    const auto reading = client.call_api({.target = format_sale_path(sale.name)});
    result.seat_count +=
        received_seats.emplace_back(reading.at("granted").to_number<SeatCount>()).size();
    result.capacity += sale.capacity;
  }
  result.gap_count = result.seat_count;
  boost::unordered_flat_map<std::pair<std::uint16_t, std::uint32_t>, SeatCount> seats_by_key;
  visit_records(history.claims, [&](const ClaimRecord& claim) {
    ++result.claim_count;
    if (claim.outcome != Outcome::kGranted) {
      return;
    }
    const auto [first, is_new] =
        seats_by_key.try_emplace({claim.key_source, claim.key_index}, claim.seat);
    if (!is_new && first->second == claim.seat) {
      return;
    }
    if (!is_new) {
      add_violation(result, Violation::kKeyAppliedTwice, [&, first_seat = first->second] {
        return fmt::format("one key received seats {} and {}", first_seat, claim.seat);
      });
    }
    std::vector<bool>& is_received = received_seats[claim.sale];
    for (SeatCount seat = claim.seat; seat < claim.seat + claim.granted_quantity; ++seat) {
      const auto describe_seat = [seat] { return fmt::format("seat {}", seat); };
      if (seat == 0 || seat > is_received.size()) {
        add_violation(result, Violation::kSeatOutOfRange, describe_seat);
      } else if (is_received[seat - 1]) {
        add_violation(result, Violation::kDuplicateSeat, describe_seat);
      } else {
        is_received[seat - 1] = true;
        --result.gap_count;
      }
    }
  });
  return result;
}

}  // namespace tallytree
