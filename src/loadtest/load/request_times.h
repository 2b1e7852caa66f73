// How the reports measure and classify the requests of a history.
#pragma once

#include <algorithm>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "loadtest/check/history.h"

namespace tallytree {

[[nodiscard]] inline double to_milliseconds(RunTime time) {
  return time == kNoTime ? std::numeric_limits<double>::infinity() : time / 1000.0;
}

template <typename Record>
RunTime get_latency(const Record& record) {
  return is_answer(record.outcome) ? record.completed_at - record.scheduled_at : kNoTime;
}

// Visits the last attempt of each request whose client waited for an answer.
template <typename Visitor>
void visit_requests(const History& history, Visitor visit) {
  visit_records(history.claims, [&](const ClaimRecord& claim) {
    if (claim.is_retried == 0 && claim.outcome != Outcome::kAbandoned) {
      visit(claim);
    }
  });
}

// Returns, by sale, the first time at which a client knew that every seat was granted.
[[nodiscard]] inline std::vector<RunTime> find_sell_out_times(const History& history) {
  std::vector<RunTime> times(history.sales.size(), kNoTime);
  visit_records(history.claims, [&](const ClaimRecord& claim) {
    auto [sale, end] = get_claimed_sales(history, claim);
    if (claim.outcome == Outcome::kGranted) {
      const bool is_last = claim.seat + claim.granted_quantity > history.sales[claim.sale].capacity;
      end = claim.sale + (is_last ? 1 : 0);
    } else if (claim.outcome != Outcome::kSoldOut && claim.outcome != Outcome::kWaitlisted) {
      return;
    }
    for (; sale < end; ++sale) {
      times[sale] = std::min(times[sale], claim.completed_at);
    }
  });
  visit_records(history.subscriptions, [&](const SubscriptionRecord& subscription) {
    times[subscription.sale] = std::min(times[subscription.sale], subscription.alarm_at);
  });
  return times;
}

// A failed claim counts with the granted ones if it was scheduled while seats remained.
[[nodiscard]] inline bool counts_as_granted(const History& history, const ClaimRecord& claim,
                                            const std::vector<RunTime>& sell_out_times) {
  if (is_answer(claim.outcome)) {
    return claim.outcome == Outcome::kGranted;
  }
  const auto [begin, end] = get_claimed_sales(history, claim);
  return claim.scheduled_at <
         std::ranges::max(std::span(sell_out_times).subspan(begin, end - begin));
}

// Returns nullopt if the subscription ended before its alarm was due, and kNoTime if none arrived.
[[nodiscard]] inline std::optional<RunTime> find_alarm_delay(
    const SubscriptionRecord& subscription, const std::vector<RunTime>& sell_out_times) {
  const RunTime due_at = std::max(sell_out_times[subscription.sale], subscription.subscribed_at);
  if (due_at > subscription.ended_at) {
    return std::nullopt;
  }
  return subscription.alarm_at == kNoTime ? kNoTime : subscription.alarm_at - due_at;
}

}  // namespace tallytree
