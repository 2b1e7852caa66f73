// The state that the checker's passes share. Internal to this directory.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "loadtest/check/check_result.h"
#include "loadtest/check/history.h"
#include "loadtest/check/ledger.h"

namespace tallytree {

// Bounds on the times of one seat's grant and acknowledgement. A client cannot observe when a
// gateway wrote a reply, only that it did so between the attempt's send and its completion.
struct SeatTimes {
  // The key's first attempt. The seat was not granted earlier.
  RunTime first_sent_at = 0;
  // The first attempt that a gateway may have answered with the seat. The seat was not acknowledged
  // earlier.
  RunTime deliverable_at = 0;
  // The first reply with the seat. The seat was granted and acknowledged by then.
  RunTime received_at = kNoTime;
};

struct SaleEvidence {
  // By ledger row.
  std::vector<SeatTimes> seats;
  // The latest first_sent_at in `seats`. The last grant was not earlier.
  RunTime last_winner_sent_at = 0;
  // The first reply that proves that every seat is granted. The last grant was not later.
  RunTime sold_out_by = kNoTime;
  RunTime first_sold_out_reply_at = kNoTime;
  RunTime first_closed_reply_at = kNoTime;
  RunTime first_alarm_at = kNoTime;
  // The key of the last seats, if those are fewer than its min_quantity. They are not its seats.
  std::optional<KeyId> declined_key;
};

struct CheckContext {
  const History& history;
  const std::vector<ExportedLedger>& ledgers;
  RunTime clock_uncertainty;
  std::span<SaleEvidence> sales;
  CheckResult result;
};

// Returns whether `earlier` precedes `later` whichever generators' clocks recorded them.
[[nodiscard]] inline bool is_before(const CheckContext& context, RunTime earlier, RunTime later) {
  return std::uint64_t{earlier} + context.clock_uncertainty < later;
}

// Calls check_part(part_context, index) for each index below `part_count`, on all cores. Each call
// has a result of its own, and these are added to context.result in the order of their indexes.
void check_concurrently(CheckContext& context, std::size_t part_count,
                        const std::function<void(CheckContext&, std::size_t)>& check_part);

// Returns the addresses of the records of each sale, in their order.
template <typename Record>
[[nodiscard]] std::vector<std::vector<const Record*>> group_by_sale(
    const CheckContext& context, const Segments<Record>& segments) {
  std::vector<std::vector<const Record*>> groups(context.sales.size());
  visit_records(segments,
                [&groups](const Record& record) { groups[record.sale].push_back(&record); });
  return groups;
}

// Fills context.sales, which the other passes read.
void check_claims(CheckContext& context);
// Sets SaleEvidence::first_alarm_at, which check_reads reads.
void check_alarms(CheckContext& context);
void check_reads(CheckContext& context);
void check_holds(CheckContext& context);
void check_customers(CheckContext& context);

}  // namespace tallytree
