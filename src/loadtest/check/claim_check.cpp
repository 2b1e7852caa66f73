// Promises 1 and 2: replies against each other and against the ledger.
#include <algorithm>
#include <stdexcept>
#include <utility>

#include "loadtest/check/check_context.h"
#include "loadtest/check/key_text.h"

namespace tallytree {
namespace {

// All attempts of one key.
struct KeySummary {
  SeatTimes times{kNoTime, kNoTime, kNoTime};
  SeatCount seat = 0;  // From the replies; 0 if none carried a seat.
  // With a sale list: that of the key's seats if has_known_sale, or else any of the list.
  SaleIndex sale = 0;
  Quantity quantity = 0;  // 0 if the key was never sent.
  Quantity granted_quantity = 0;
  bool is_refused = false;
  bool is_in_ledger = false;
  bool has_voided_reply = false;
  bool has_known_sale = false;
  // Released, expired or voided, in reply to a claim with a sale list.
  bool has_list_return = false;
};

// By source, then by index.
using KeyTable = std::vector<std::vector<KeySummary>>;

// After assign_sales, a check of a sale changes only the keys of that sale, and a check of a source
// none.
class ClaimChecker {
 public:
  ClaimChecker(CheckContext& context, KeyTable& keys) : context_(context), keys_(keys) {}

  void add_claims() {
    allocate_keys();
    visit_records(context_.history.claims, [this](const ClaimRecord& claim) { add_claim(claim); });
  }

  // Finds the declined key of each sale, and the sale of each key with a sale list.
  void assign_sales() {
    const History& history = context_.history;
    for (std::size_t sale = 0; history.tour.is_enabled && sale < history.sales.size(); ++sale) {
      find_declined_key(static_cast<SaleIndex>(sale));
      if (history.tour.best_available_fraction != 0) {
        assign_listed_keys(static_cast<SaleIndex>(sale));
      }
    }
  }

  void check_sale(SaleIndex sale) {
    check_ledger(sale);
    check_order(sale);
    check_close(sale);
  }

  void check_source(std::uint16_t source) {
    for (std::uint32_t index = 0; index < keys_[source].size(); ++index) {
      check_received_seats({index, source}, keys_[source][index]);
      check_seatless_void({index, source}, keys_[source][index]);
    }
  }

 private:
  // The generator has at most 1,000 hot keys for each sale; other sources are dense.
  static constexpr std::uint64_t kMaxUnusedKeyCount = std::uint64_t{1000} * kMaxLiveSaleCount;

  void allocate_keys() {
    std::vector<std::uint64_t> key_counts(std::size_t{1} << 16U);
    visit_records(context_.history.claims, [&](const ClaimRecord& claim) {
      std::uint64_t& key_count = key_counts[claim.key_source];
      key_count = std::max(key_count, std::uint64_t{claim.key_index} + 1);
      ++context_.result.claim_count;
    });
    while (!key_counts.empty() && key_counts.back() == 0) {
      key_counts.pop_back();
    }
    std::uint64_t total_count = 0;
    for (const std::uint64_t key_count : key_counts) {
      total_count += key_count;
      if (total_count > context_.result.claim_count + kMaxUnusedKeyCount) {
        throw std::runtime_error("the history is corrupt: its key indexes exceed its claim count");
      }
      keys_.emplace_back(key_count);
    }
  }

  template <typename Describe>
  void report_key(Violation violation, SaleIndex sale, KeyId key, Describe describe) {
    add_violation(context_.result, violation, [&] {
      return fmt::format("sale {}, key {}: {}", context_.history.sales[sale].name,
                         format_key(context_.history, key), describe());
    });
  }

  template <typename Describe>
  void report_sale(Violation violation, SaleIndex sale, Describe describe) {
    add_violation(context_.result, violation, [&] {
      return fmt::format("sale {}: {}", context_.history.sales[sale].name, describe());
    });
  }

  void add_claim(const ClaimRecord& claim) {
    if (claim.outcome == Outcome::kNotSent) {
      return;
    }
    KeySummary& key = keys_[claim.key_source][claim.key_index];
    key.sale = key.has_known_sale ? key.sale : claim.sale;
    key.quantity = claim.quantity;
    key.times.first_sent_at = std::min(key.times.first_sent_at, claim.sent_at);
    if (may_have_delivered_seat(claim.outcome)) {
      key.times.deliverable_at = std::min(key.times.deliverable_at, claim.sent_at);
    }
    if (claim.outcome == Outcome::kGranted) {
      add_grant(claim, key);
    } else if (claim.outcome == Outcome::kSoldOut || claim.outcome == Outcome::kWaitlisted) {
      key.is_refused = true;
      if (claim.has_sale_list != 0) {
        add_skipped_sales(get_claimed_sales(context_.history, claim), claim.completed_at);
      } else {
        add_sell_out(claim.sale, claim.completed_at);
      }
      if (claim.outcome == Outcome::kWaitlisted && !get_traits(get_key_id(claim)).joins_waitlist) {
        report_key(Violation::kOptionIgnored, claim.sale, get_key_id(claim),
                   [] { return "received a position although waitlist is false"; });
      }
    } else if (claim.outcome == Outcome::kClosed) {
      key.is_refused = true;
      for (auto [sale, end] = get_claimed_sales(context_.history, claim); sale < end; ++sale) {
        RunTime& time = context_.sales[sale].first_closed_reply_at;
        time = std::min(time, claim.completed_at);
      }
    } else if (claim.has_sale_list != 0) {
      key.has_list_return |=
          claim.outcome == Outcome::kVoided || claim.outcome == Outcome::kReturned;
    } else if (!context_.ledgers[claim.sale].holds) {
      // check_holds verifies both outcomes in the other sales.
      key.has_voided_reply |= claim.outcome == Outcome::kVoided;
      if (claim.outcome == Outcome::kReturned) {
        report_key(Violation::kWrongStatus, claim.sale, get_key_id(claim),
                   [] { return "received released or expired in a sale without holds"; });
      }
    }
  }

  [[nodiscard]] KeyTraits get_traits(KeyId key) const {
    return derive_key_traits(context_.history.tour, key);
  }

  void add_sell_out(std::size_t sale, RunTime time) {
    SaleEvidence& evidence = context_.sales[sale];
    evidence.first_sold_out_reply_at = std::min(evidence.first_sold_out_reply_at, time);
    evidence.sold_out_by = std::min(evidence.sold_out_by, time);
  }

  // A claim with a sale list has passed `sales` by `time`, so each was sold out or closed.
  void add_skipped_sales(SaleRange sales, RunTime time) {
    for (std::size_t sale = sales.begin; sale < sales.end; ++sale) {
      if (!context_.ledgers[sale].is_closed) {
        add_sell_out(sale, time);
      }
    }
  }

  void find_declined_key(SaleIndex sale) {
    const std::vector<LedgerRow>& rows = context_.ledgers[sale].rows;
    if (rows.empty() || rows.size() != context_.history.sales[sale].capacity) {
      return;
    }
    const KeyId id = rows.back().key;
    const KeySummary* key = find_sent_key(rows.back());
    const auto other_row =
        std::find_if(rows.rbegin(), rows.rend(), [id](const auto& row) { return row.key != id; });
    // Without its attempts, the key's quantity is unknown.
    if (!rows.back().is_foreign && get_traits(id).has_min_quantity &&
        (key != nullptr ? other_row - rows.rbegin() < key->quantity
                        : rows.back().delivery == DeliveryState::kGap)) {
      context_.sales[sale].declined_key = id;
    }
  }

  void assign_listed_keys(SaleIndex sale) {
    const History& history = context_.history;
    const SaleRange list = get_sale_list(history.tour, sale, history.sales.size());
    const KeySummary* previous_key = nullptr;
    for (const LedgerRow& row : context_.ledgers[sale].rows) {
      KeySummary* key = find_sent_key(row);
      if (key == std::exchange(previous_key, key) || key == nullptr ||
          !get_traits(row.key).has_sale_list || !list.contains(key->sale) ||
          context_.sales[sale].declined_key == row.key) {
        continue;
      }
      if (key->has_known_sale && key->sale != sale) {
        report_key(Violation::kKeyAppliedTwice, sale, row.key, [&] {
          return fmt::format("holds seat {}, and has seats in sale {}", row.seat,
                             history.sales[key->sale].name);
        });
        continue;
      }
      key->sale = sale;
      key->has_known_sale = true;
      // Seats without a reply prove only that the earlier sales sold out at some time.
      add_skipped_sales({list.begin, sale}, std::min(key->times.received_at, kNoTime - 1));
      context_.result.later_sale_grant_count += sale != list.begin ? 1 : 0;
    }
  }

  void add_grant(const ClaimRecord& claim, KeySummary& key) {
    const SeatCount capacity = context_.history.sales[claim.sale].capacity;
    const std::uint64_t last_seat = std::uint64_t{claim.seat} + claim.granted_quantity - 1;
    const auto describe_reply = [&] {
      return fmt::format("received {} of {} seats from seat {}, with capacity {}",
                         claim.granted_quantity, claim.quantity, claim.seat, capacity);
    };
    if (claim.seat == 0 || last_seat > capacity) {
      report_key(Violation::kSeatOutOfRange, claim.sale, get_key_id(claim), describe_reply);
      return;
    }
    if (!is_valid_quantity(claim.granted_quantity, claim.quantity, last_seat == capacity)) {
      report_key(Violation::kWrongQuantity, claim.sale, get_key_id(claim), describe_reply);
    }
    if (claim.granted_quantity < claim.quantity && get_traits(get_key_id(claim)).has_min_quantity) {
      report_key(Violation::kOptionIgnored, claim.sale, get_key_id(claim), describe_reply);
    }
    if (last_seat == capacity) {
      SaleEvidence& sale = context_.sales[claim.sale];
      sale.sold_out_by = std::min(sale.sold_out_by, claim.completed_at);
    }
    if (key.seat == 0) {
      key.seat = claim.seat;
      key.granted_quantity = claim.granted_quantity;
      key.has_known_sale = true;
    } else if (key.sale != claim.sale || key.seat != claim.seat ||
               key.granted_quantity != claim.granted_quantity) {
      report_key(Violation::kKeyAppliedTwice, claim.sale, get_key_id(claim), [&] {
        return fmt::format("received {} seats from seat {}, and {} from seat {}",
                           key.granted_quantity, key.seat, claim.granted_quantity, claim.seat);
      });
    }
    key.times.received_at = std::min(key.times.received_at, claim.completed_at);
  }

  static bool is_valid_quantity(std::size_t granted, Quantity requested, bool has_last_seat) {
    return granted == requested || (has_last_seat && granted > 0 && granted < requested);
  }

  // Returns nullptr unless the history has an attempt with the row's key.
  KeySummary* find_sent_key(const LedgerRow& row) {
    if (row.is_foreign || row.key.source >= keys_.size() ||
        row.key.index >= keys_[row.key.source].size()) {
      return nullptr;
    }
    KeySummary& key = keys_[row.key.source][row.key.index];
    return key.quantity != 0 ? &key : nullptr;
  }

  // The same for an attempt in `sale`.
  KeySummary* find_key(SaleIndex sale, const LedgerRow& row) {
    KeySummary* key = find_sent_key(row);
    return key != nullptr && key->sale == sale ? key : nullptr;
  }

  void check_ledger(SaleIndex sale) {
    const std::vector<LedgerRow>& rows = context_.ledgers[sale].rows;
    context_.sales[sale].seats.resize(rows.size());
    check_ledger_totals(sale);
    for (std::size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
      end = begin + 1;
      while (end < rows.size() && rows[end].is_foreign == rows[begin].is_foreign &&
             rows[end].key == rows[begin].key) {
        ++end;
      }
      if (end == rows.size() && context_.sales[sale].declined_key) {
        check_declined_rows(sale, begin);
      } else if (KeySummary* key = find_key(sale, rows[begin])) {
        check_key_rows(sale, begin, end, *key);
      } else if (context_.result.is_history_complete) {
        report_sale(Violation::kUnclaimedSeat, sale, [&] {
          return fmt::format("seat {} belongs to a key that no client sent", rows[begin].seat);
        });
      }
    }
  }

  // The rows from `begin` on are those of SaleEvidence::declined_key.
  void check_declined_rows(SaleIndex sale, std::size_t begin) {
    const std::vector<LedgerRow>& rows = context_.ledgers[sale].rows;
    for (std::size_t index = begin; index < rows.size(); ++index) {
      if (rows[index].delivery != DeliveryState::kGap) {
        report_key(Violation::kOptionIgnored, sale, rows[index].key, [&] {
          return fmt::format("seat {} is no gap, although the grant is below min_quantity",
                             rows[index].seat);
        });
      }
    }
  }

  void check_ledger_totals(SaleIndex sale) {
    const ExportedLedger& ledger = context_.ledgers[sale];
    const SeatCount capacity = context_.history.sales[sale].capacity;
    std::uint64_t gap_count = 0;
    SeatCount previous_seat = 0;
    for (const LedgerRow& row : ledger.rows) {
      if (row.seat != previous_seat + 1) {
        report_sale(Violation::kLedgerNotDense, sale, [&] {
          return fmt::format("seat {} follows seat {}", row.seat, previous_seat);
        });
      }
      previous_seat = row.seat;
      gap_count += row.delivery == DeliveryState::kGap ? 1 : 0;
      context_.result.unconfirmed_count += row.delivery == DeliveryState::kUnconfirmed ? 1 : 0;
    }
    const auto describe_totals = [&] {
      return fmt::format(
          "the ledger has {} seats and {} gaps; the final read has granted {}, gaps {}, capacity "
          "{}",
          ledger.rows.size(), gap_count, ledger.granted, ledger.gaps, capacity);
    };
    if (ledger.rows.size() > capacity) {
      report_sale(Violation::kSeatOutOfRange, sale, describe_totals);
    }
    if (ledger.rows.size() != ledger.granted) {
      report_sale(Violation::kLedgerNotDense, sale, describe_totals);
    }
    if (gap_count != ledger.gaps) {
      report_sale(Violation::kReadInconsistent, sale, describe_totals);
    }
    context_.result.seat_count += ledger.rows.size();
    context_.result.capacity += capacity;
    context_.result.gap_count += gap_count;
  }

  // The ledger rows from `begin` to `end` (exclusive) are adjacent and belong to `key`.
  void check_key_rows(SaleIndex sale, std::size_t begin, std::size_t end, KeySummary& key) {
    const std::vector<LedgerRow>& rows = context_.ledgers[sale].rows;
    const KeyId key_id = rows[begin].key;
    const auto report_rows = [&](Violation violation, std::string_view cause) {
      report_key(violation, sale, key_id, [&] {
        return fmt::format("holds seats {} to {} for quantity {}, {}", rows[begin].seat,
                           rows[end - 1].seat, key.quantity, cause);
      });
    };
    const bool has_last_seat = rows[end - 1].seat == context_.history.sales[sale].capacity;
    if (key.is_in_ledger || end - begin > key.quantity) {
      report_rows(Violation::kKeyAppliedTwice, "which exceeds one application of the claim");
    } else if (!is_valid_quantity(end - begin, key.quantity, has_last_seat) ||
               (key.seat == rows[begin].seat && end - begin > key.granted_quantity)) {
      report_rows(Violation::kWrongQuantity, "which differs from the claim or its reply");
    }
    key.is_in_ledger = true;
    if (key.is_refused) {
      report_rows(Violation::kRefusedKeyHasSeat, "but received a final refusal");
    }
    if (key.has_voided_reply && !rows[begin].is_voided) {
      report_rows(Violation::kWrongStatus, "which is not voided, but received voided");
    }

    SeatTimes times = key.times;
    if (key_id.source == kHotKeySource && !context_.result.is_history_complete) {
      times.first_sent_at = times.deliverable_at = 0;  // A missing generator may have sent it.
    }
    for (std::size_t index = begin; index < end; ++index) {
      context_.sales[sale].seats[index] = times;
      if (rows[index].delivery == DeliveryState::kGap && times.received_at != kNoTime) {
        report_rows(Violation::kFalseGap, "listed as a gap although the client received it");
      }
      if (rows[index].delivery == DeliveryState::kAcknowledged && times.deliverable_at == kNoTime) {
        report_rows(Violation::kUnreportedGap,
                    "listed as acknowledged although every attempt received an error");
      }
    }
  }

  void check_order(SaleIndex sale) {
    SaleEvidence& evidence = context_.sales[sale];
    const std::vector<LedgerRow>& rows = context_.ledgers[sale].rows;
    RunTime first_reply_above = kNoTime;
    SeatCount seat_above = 0;
    for (std::size_t index = rows.size(); index-- > 0;) {
      const SeatTimes& times = evidence.seats[index];
      if (is_before(context_, first_reply_above, times.first_sent_at)) {
        report_key(Violation::kOrderInversion, sale, rows[index].key, [&] {
          return fmt::format("first sent at {} us and holds seat {}, but seat {} arrived at {} us",
                             times.first_sent_at, rows[index].seat, seat_above, first_reply_above);
        });
      }
      if (times.received_at < first_reply_above) {
        first_reply_above = times.received_at;
        seat_above = rows[index].seat;
      }
      evidence.last_winner_sent_at = std::max(evidence.last_winner_sent_at, times.first_sent_at);
    }
    if (evidence.first_sold_out_reply_at != kNoTime &&
        (rows.size() < context_.history.sales[sale].capacity ||
         is_before(context_, evidence.first_sold_out_reply_at, evidence.last_winner_sent_at))) {
      report_sale(Violation::kEarlySoldOut, sale, [&] {
        return fmt::format(
            "sold_out arrived at {} us; {} seats are granted, one to a key first sent at {} us",
            evidence.first_sold_out_reply_at, rows.size(), evidence.last_winner_sent_at);
      });
    }
  }

  void check_close(SaleIndex sale) {
    const SaleEvidence& evidence = context_.sales[sale];
    const bool is_closed = context_.ledgers[sale].is_closed;
    if (evidence.first_closed_reply_at != kNoTime &&
        (!is_closed ||
         is_before(context_, evidence.first_closed_reply_at, evidence.last_winner_sent_at))) {
      report_sale(Violation::kWrongStatus, sale, [&] {
        return fmt::format(
            "closed arrived at {} us; the sale is {}closed, and a winner was first sent at {} us",
            evidence.first_closed_reply_at, is_closed ? "" : "not ", evidence.last_winner_sent_at);
      });
    }
  }

  // The generator sends no void, and an operator learns a key only from an export.
  void check_seatless_void(KeyId key_id, const KeySummary& key) {
    if (key.has_voided_reply && !key.is_in_ledger && context_.result.is_history_complete) {
      report_key(Violation::kWrongStatus, key.sale, key_id,
                 [] { return "received voided and is not in the ledger"; });
    }
    if (key.has_list_return && !key.is_in_ledger && context_.result.is_history_complete) {
      report_key(Violation::kWrongStatus, key.sale, key_id,
                 [] { return "received a return and is in no ledger of its list"; });
    }
  }

  void check_received_seats(KeyId key_id, const KeySummary& key) {
    if (key.seat == 0) {
      return;
    }
    const std::vector<LedgerRow>& rows = context_.ledgers[key.sale].rows;
    for (SeatCount seat = key.seat; seat < key.seat + key.granted_quantity; ++seat) {
      const LedgerRow* row = find_row(rows, seat);
      if (row != nullptr && !row->is_foreign && row->key == key_id) {
        continue;
      }
      const KeySummary* holder = row == nullptr ? nullptr : find_key(key.sale, *row);
      const bool is_duplicate = holder != nullptr && holder->seat != 0 && holder->seat <= seat &&
                                seat < holder->seat + holder->granted_quantity;
      report_key(is_duplicate ? Violation::kDuplicateSeat : Violation::kLostSeat, key.sale, key_id,
                 [&] {
                   return fmt::format("received seat {}, which the ledger {}", seat,
                                      row == nullptr ? "lacks" : "gives to another key");
                 });
    }
  }

  static const LedgerRow* find_row(const std::vector<LedgerRow>& rows, SeatCount seat) {
    if (seat <= rows.size() && rows[seat - 1].seat == seat) {
      return &rows[seat - 1];
    }
    const auto row = std::partition_point(
        rows.begin(), rows.end(), [seat](const LedgerRow& other) { return other.seat < seat; });
    return row != rows.end() && row->seat == seat ? &*row : nullptr;
  }

  CheckContext& context_;
  KeyTable& keys_;
};

}  // namespace

void check_claims(CheckContext& context) {
  KeyTable keys;
  ClaimChecker checker(context, keys);
  checker.add_claims();
  checker.assign_sales();
  check_concurrently(context, context.sales.size(), [&keys](CheckContext& part, std::size_t sale) {
    ClaimChecker(part, keys).check_sale(static_cast<SaleIndex>(sale));
  });
  check_concurrently(context, keys.size(), [&keys](CheckContext& part, std::size_t source) {
    ClaimChecker(part, keys).check_source(static_cast<std::uint16_t>(source));
  });
}

}  // namespace tallytree
