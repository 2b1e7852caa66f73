// What the load generator's clients observed. history_file.h specifies the file format.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "base/metrics/usage_sample.h"
#include "base/time.h"
#include "loadtest/check/tour_traffic.h"
#include "protocol/wire/sale.h"

namespace tallytree {

// Microseconds since History::start_time. A send time is read before the write and rounded down,
// and a reply time is read after the read and rounded up, so the two enclose the operation.
using RunTime = std::uint32_t;
inline constexpr RunTime kNoTime = std::numeric_limits<RunTime>::max();
inline constexpr RunTime kRunTimePerSecond = 1'000'000;

using SaleIndex = std::uint16_t;     // Into History::sales.
using GatewayIndex = std::uint16_t;  // The N of gateway-N.

enum class Outcome : std::uint8_t {
  kGranted,  // For a read: answered.
  kSoldOut,
  kClosed,
  kVoided,
  kNotOpen,
  kOverloaded,
  kUnavailable,
  kRejected,  // Any other error reply.
  kNotSent,   // No gateway was connected.
  // The client read no reply, but a gateway may have written one.
  kTimedOut,
  kDisconnected,
  kAbandoned,
  // In a sale with holds.
  kWaitlisted,
  kReturned,  // released or expired.
  // In a tour. It ends a request, and a later one with the key can succeed.
  kCustomerLimit,
};
inline constexpr std::size_t kOutcomeCount = static_cast<std::size_t>(Outcome::kCustomerLimit) + 1;

// Returns whether `outcome` is the answer to its request.
[[nodiscard]] inline bool is_answer(Outcome outcome) {
  return outcome <= Outcome::kVoided || outcome >= Outcome::kWaitlisted;
}
// Returns whether a client retries after `outcome`.
[[nodiscard]] inline bool is_transient(Outcome outcome) {
  return !is_answer(outcome) && outcome != Outcome::kNotOpen && outcome != Outcome::kRejected;
}
[[nodiscard]] inline bool may_have_delivered_seat(Outcome outcome) {
  return outcome == Outcome::kGranted ||
         (outcome >= Outcome::kTimedOut && outcome <= Outcome::kAbandoned);
}

// One attempt. A request is a first attempt and its retries, which share `scheduled_at`.
struct ClaimRecord {
  RunTime scheduled_at = 0;
  RunTime sent_at = 0;
  RunTime completed_at = 0;
  // In a refused attempt, this holds the reply's retry_after_ms, or 0 if it had none. With
  // kWaitlisted, it is the first position.
  SeatCount seat = 0;
  std::uint32_t key_index = 0;
  std::uint16_t key_source = 0;
  // With has_sale_list: the sale of the grant, or else any sale of the list.
  SaleIndex sale = 0;
  // The gateway of the request's first attempt.
  GatewayIndex first_gateway = 0;
  Quantity quantity = 1;
  Quantity granted_quantity = 0;
  Outcome outcome = Outcome::kTimedOut;
  std::uint8_t retry_count : 6 = 0;
  std::uint8_t has_sale_list : 1 = 0;
  std::uint8_t is_retried : 1 = 0;
};
static_assert(sizeof(ClaimRecord) == 32);

[[nodiscard]] inline KeyId get_key_id(const ClaimRecord& claim) {
  return {claim.key_index, claim.key_source};
}

// The fields from `count` to `state` are set if outcome is kGranted.
struct ReadRecord {
  // Histories before 0.5.0 have kOther instead of kClosed.
  enum class State : std::uint8_t { kOther, kSoldOut, kClosed };

  RunTime scheduled_at = 0;
  RunTime sent_at = 0;
  RunTime completed_at = 0;
  SeatCount count = 0;
  SeatCount granted = 0;
  SeatCount gaps = 0;
  SeatCount unconfirmed = 0;
  State state = State::kOther;
  Outcome outcome = Outcome::kTimedOut;
  SaleIndex sale = 0;
};
static_assert(sizeof(ReadRecord) == 32);

// One attempt of a request on a key in a sale with holds, or an `offered` event.
struct HoldRecord {
  enum class Action : std::uint8_t { kLookUp, kConfirm, kRelease, kOfferEvent };

  // Sent with a confirmation, and set by every reply.
  WallTime expires_at = 0;
  RunTime scheduled_at = 0;
  RunTime sent_at = 0;
  RunTime completed_at = 0;
  // In an event, its through_position.
  std::uint32_t key_index = 0;
  std::uint16_t key_source = 0;
  SaleIndex sale = 0;
  Action action = Action::kLookUp;
  // kGranted if the reply has shown `status`, also by an error.
  Outcome outcome = Outcome::kTimedOut;
  HoldStatus status = HoldStatus::kHeld;
  std::uint8_t retry_count : 7 = 0;
  bool is_retried : 1 = false;
  // The sum of hash_number over the reply's `seats`, with first_seat's offset; 0 if it had none.
  std::uint64_t seat_checksum = 0;
};
static_assert(sizeof(HoldRecord) == 40);

// One subscription to one sale's alarm, from its confirmation to the end of its connection.
struct SubscriptionRecord {
  RunTime subscribed_at = 0;
  RunTime ended_at = 0;
  RunTime alarm_at = kNoTime;
  SaleIndex sale = 0;
  GatewayIndex gateway = 0;
};
static_assert(sizeof(SubscriptionRecord) == 16);

struct FaultRecord {
  std::string action;
  std::string node;
  RunTime began_at = 0;
  RunTime ended_at = kNoTime;
};

struct HistorySale {
  std::string name;
  SeatCount capacity = 0;
  // Before the run. Also 0 in the history of a release that did not record it.
  std::uint32_t hold_seconds = 0;

  friend bool operator==(const HistorySale&, const HistorySale&) = default;
};

// One reply of a node to GET /v1/usage. The times are as RunTime, but negative before the start.
struct UsageRecord {
  std::int64_t sent_at = 0;
  std::int64_t received_at = 0;
  metrics::UsageSample sample;
};

struct NodeUsage {
  std::string node;
  // In order of time.
  std::vector<UsageRecord> records;
};

// A granted claim that its gateway has traced.
struct TraceRecord {
  GatewayIndex gateway = 0;
  // By History::stage_names. Their sum is the claim's latency.
  std::vector<RunTime> durations;
};

// Describes one generator process.
struct GeneratorRecord {
  std::uint32_t index = 0;
  std::uint32_t thread_count = 0;
  double cpu_seconds = 0;
  double peak_core_count = 0;
  std::uint64_t write_count = 0;
  // The longest time for which a thread that had work did not poll its connections.
  RunTime max_poll_delay = 0;
  std::vector<NodeUsage> usage;
};

// Segments keep record addresses stable while recording, and merge without copying.
template <typename Record>
using Segments = std::vector<std::vector<Record>>;

template <typename Record, typename Visitor>
void visit_records(const Segments<Record>& segments, Visitor visit) {
  for (const std::vector<Record>& segment : segments) {
    for (const Record& record : segment) {
      visit(record);
    }
  }
}

struct History {
  std::uint64_t run_id = 0;
  WallTime start_time = 0;
  RunTime duration = 0;
  // The phase with the highest mean rate.
  RunTime peak_began_at = 0;
  RunTime peak_ended_at = 0;
  RunTime flush_interval = 0;
  // The run is invalid if the p99 of sent_at - scheduled_at exceeds this value.
  RunTime max_schedule_lag = 0;
  std::uint32_t generator_count = 1;
  // Whether the run created its sales, so that no other client claims seats in them.
  bool has_own_sales = true;
  std::vector<HistorySale> sales;
  TourTraffic tour;
  std::vector<GeneratorRecord> generators;
  std::vector<FaultRecord> faults;
  std::vector<std::string> stage_names;
  std::vector<TraceRecord> traces;
  // Gateways that failed for a reason other than `faults`. Not stored in a history file.
  std::vector<GatewayIndex> declared_failed_gateways;

  Segments<ClaimRecord> claims;
  Segments<ReadRecord> reads;
  Segments<SubscriptionRecord> subscriptions;
  Segments<HoldRecord> holds;
};

// Returns whether `history` holds every claim that its sales have received.
[[nodiscard]] inline bool is_complete(const History& history) {
  return history.has_own_sales && history.generators.size() == history.generator_count;
}

// Returns the sales that `claim` names.
[[nodiscard]] inline SaleRange get_claimed_sales(const History& history, const ClaimRecord& claim) {
  return claim.has_sale_list != 0 ? get_sale_list(history.tour, claim.sale, history.sales.size())
                                  : SaleRange{claim.sale, claim.sale + std::size_t{1}};
}

// Returns whether each GatewayIndex is named in `faults` or `declared_failed_gateways`.
[[nodiscard]] std::vector<bool> find_failed_gateways(const History& history);
[[nodiscard]] std::string_view format_outcome(Outcome outcome);
// Moves the records of `source` into `target`. Throws std::runtime_error unless the two come from
// different generators of one run.
void merge_history(History& target, History source);

}  // namespace tallytree
