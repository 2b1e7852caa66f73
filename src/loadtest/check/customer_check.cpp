// The limits per customer of docs/tours.md, from both sides: no customer exceeds one, and no claim
// is refused that fits. All times are the clients', so no node's clock matters.
#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>

#include "loadtest/check/check_context.h"
#include "loadtest/check/key_text.h"

namespace tallytree {
namespace {

// Later than every request, and earlier than the export.
constexpr RunTime kAfterRun = kNoTime - 1;

// What the clients and the export know of one key.
struct KeyUsage {
  KeyId id;
  Quantity quantity = 0;
  RunTime first_sent_at = kNoTime;
  // The first reply with seats or positions.
  RunTime received_at = kNoTime;
  RunTime release_sent_at = kNoTime;
  RunTime release_received_at = kNoTime;
  // False if every attempt has got customer_limit.
  bool may_be_admitted = false;
  // The exported seats, or else the positions.
  std::uint32_t row_count = 0;
  bool has_seat_rows = false;
  HoldStatus status = HoldStatus::kVoided;
  std::uint32_t hold_seconds = 0;

  // The key has certainly counted against max_per_customer from the first time until the second.
  [[nodiscard]] std::pair<RunTime, RunTime> get_certain_period() const {
    if (!is_returned(status)) {
      return {std::min(received_at, kAfterRun), release_sent_at};
    }
    const std::uint64_t earliest_expiry =
        first_sent_at + std::uint64_t{hold_seconds} * kRunTimePerSecond;
    const std::uint64_t end = status == HoldStatus::kExpired ? earliest_expiry
                              : status == HoldStatus::kReleased && release_sent_at != kNoTime
                                  ? release_sent_at
                                  : 0;
    return {received_at, std::min<std::uint64_t>({end, release_sent_at, kAfterRun})};
  }
};

struct Customer {
  // The keys with rows.
  std::vector<const KeyUsage*> keys;
  std::vector<const ClaimRecord*> refusals;
};

class CustomerChecker {
 public:
  explicit CustomerChecker(CheckContext& context)
      : context_(context), tour_(context.history.tour) {}

  void check_all() {
    visit_records(context_.history.claims, [this](const ClaimRecord& claim) { add_claim(claim); });
    visit_records(context_.history.holds, [this](const HoldRecord& record) { add_record(record); });
    for (std::size_t sale = 0; sale < context_.ledgers.size(); ++sale) {
      add_rows(static_cast<SaleIndex>(sale));
    }
    for (const auto& [packed_id, key] : keys_) {
      if (key.row_count != 0) {
        get_customer(key.id).keys.push_back(&key);
        check_admission(key);
      }
    }
    for (const auto& [packed_id, customer] : customers_) {
      check_limits(customer);
      for (const ClaimRecord* refusal : customer.refusals) {
        check_refusal(customer, *refusal);
      }
    }
  }

 private:
  void report_key(Violation violation, KeyId key, std::string_view description) {
    add_violation(context_.result, violation, [&] {
      return fmt::format("key {}: {}", format_key(context_.history, key), description);
    });
  }

  Customer& get_customer(KeyId key) {
    return customers_[pack_key(derive_key_traits(tour_, key).customer)];
  }

  // Any other key is the only one of its customer, and fits the limits.
  [[nodiscard]] bool can_reach_limit(KeyId key, Quantity quantity) const {
    return exceeds_limit(quantity, tour_.max_per_customer) ||
           derive_key_traits(tour_, key).is_bot();
  }
  static bool exceeds_limit(std::uint64_t count, std::uint32_t limit) {
    return limit != 0 && count > limit;
  }

  KeyUsage* find_key(KeyId key) {
    const auto entry = keys_.find(pack_key(key));
    return entry == keys_.end() ? nullptr : &entry->second;
  }

  void add_claim(const ClaimRecord& claim) {
    const KeyId id = get_key_id(claim);
    if (claim.outcome == Outcome::kCustomerLimit) {
      get_customer(id).refusals.push_back(&claim);
      ++context_.result.limit_refusal_count;
    }
    if (claim.outcome == Outcome::kNotSent || !can_reach_limit(id, claim.quantity)) {
      return;
    }
    KeyUsage& key = keys_.try_emplace(pack_key(id), KeyUsage{id, claim.quantity}).first->second;
    key.first_sent_at = std::min(key.first_sent_at, claim.sent_at);
    key.may_be_admitted |= claim.outcome != Outcome::kCustomerLimit;
    if (claim.outcome == Outcome::kGranted || claim.outcome == Outcome::kWaitlisted) {
      key.received_at = std::min(key.received_at, claim.completed_at);
    }
  }

  void add_record(const HoldRecord& record) {
    KeyUsage* key = record.action == HoldRecord::Action::kRelease
                        ? find_key({record.key_index, record.key_source})
                        : nullptr;
    if (key != nullptr) {
      key->release_sent_at = std::min(key->release_sent_at, record.sent_at);
      if (record.outcome == Outcome::kGranted && is_returned(record.status)) {
        key->release_received_at = std::min(key->release_received_at, record.completed_at);
      }
    }
  }

  void add_rows(SaleIndex sale) {
    const ExportedLedger& ledger = context_.ledgers[sale];
    const auto add_row = [&](const auto& row, HoldStatus status, bool is_seat) {
      KeyUsage* key = row.is_foreign || context_.sales[sale].declined_key == row.key
                          ? nullptr
                          : find_key(row.key);
      if (key != nullptr && (is_seat || !key->has_seat_rows)) {
        ++key->row_count;
        key->has_seat_rows = is_seat;
        key->status = status;
        key->hold_seconds = ledger.holds ? std::min(ledger.holds->hold_seconds,
                                                    context_.history.sales[sale].hold_seconds)
                                         : 0;
      }
    };
    if (!ledger.holds) {
      for (const LedgerRow& row : ledger.rows) {
        add_row(row, row.is_voided ? HoldStatus::kVoided : HoldStatus::kConfirmed, true);
      }
      return;
    }
    for (const HolderRow& row : ledger.holds->holders) {
      add_row(row, row.status, true);
    }
    for (const HolderRow& row : ledger.holds->waitlist) {
      if (derive_key_traits(tour_, row.key).joins_waitlist) {
        add_row(row, row.status, false);
      }
    }
  }

  // A hot key can have attempts in a missing history.
  void check_admission(const KeyUsage& key) {
    if (!key.may_be_admitted && context_.result.is_history_complete) {
      report_key(Violation::kRefusedKeyHasSeat, key.id,
                 "is in a ledger, although every attempt received customer_limit");
    }
  }

  void check_limits(const Customer& customer) {
    if (exceeds_limit(customer.keys.size(), tour_.max_claims_per_customer)) {
      report_key(Violation::kLimitExceeded, customer.keys.front()->id,
                 fmt::format("its customer has {} keys with seats or positions; the limit is {}",
                             customer.keys.size(), tour_.max_claims_per_customer));
    }
    // At equal times, a decrease precedes an increase.
    std::vector<std::pair<std::uint64_t, std::int64_t>> changes;
    for (const KeyUsage* key : customer.keys) {
      const auto [begin, end] = key->get_certain_period();
      const std::uint64_t latest_begin =
          std::min<std::uint64_t>(std::uint64_t{begin} + context_.clock_uncertainty, kAfterRun);
      if (latest_begin < end) {
        changes.emplace_back(latest_begin, key->row_count);
        changes.emplace_back(end, -std::int64_t{key->row_count});
      }
    }
    std::ranges::sort(changes);
    std::int64_t seat_count = 0;
    for (const auto& [time, change] : changes) {
      if (seat_count += change; exceeds_limit(seat_count, tour_.max_per_customer)) {
        return report_key(
            Violation::kLimitExceeded, customer.keys.front()->id,
            fmt::format("its customer has {} seats and positions at {} us; the limit is {}",
                        seat_count, time, tour_.max_per_customer));
      }
    }
  }

  void check_refusal(const Customer& customer, const ClaimRecord& refusal) {
    const KeyId id = get_key_id(refusal);
    std::uint64_t key_count = 1;
    std::uint64_t seat_count = refusal.quantity;
    for (const KeyUsage* key : customer.keys) {
      if (key->id == id) {
        if (is_before(context_, key->received_at, refusal.sent_at)) {
          return report_key(Violation::kFalseLimit, id, "received customer_limit after its seats");
        }
      } else if (!is_before(context_, refusal.completed_at, key->first_sent_at)) {
        ++key_count;
        seat_count +=
            is_before(context_, key->release_received_at, refusal.sent_at) ? 0 : key->quantity;
      }
    }
    if (context_.result.is_history_complete && !exceeds_limit(seat_count, tour_.max_per_customer) &&
        !exceeds_limit(key_count, tour_.max_claims_per_customer)) {
      report_key(Violation::kFalseLimit, id,
                 fmt::format("received customer_limit at {} us, but with it the customer has at "
                             "most {} seats and {} keys",
                             refusal.completed_at, seat_count, key_count));
    }
  }

  CheckContext& context_;
  const TourTraffic& tour_;
  // Both by pack_key.
  boost::unordered_flat_map<std::uint64_t, KeyUsage> keys_;
  boost::unordered_flat_map<std::uint64_t, Customer> customers_;
};

}  // namespace

void check_customers(CheckContext& context) {
  context.result.has_tour = context.history.tour.is_enabled;
  if (context.result.has_tour) {
    CustomerChecker(context).check_all();
  }
}

}  // namespace tallytree
