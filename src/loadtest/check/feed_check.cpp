#include "loadtest/check/feed_check.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

namespace tallytree {
namespace {

using enum ChangeType;

// What the feed says of one key on one seat or position.
struct Holder {
  // The statuses that it has had since the start of the export.
  HoldStatusMask statuses = 0;
  ChangeType last_type = kGranted;
  bool is_before_export = false;
  bool is_voided_before_export = false;
  bool is_exported = false;
};

HoldStatus get_row_status(const FeedRow& row) {
  switch (row.type) {
    case kGranted:
      return row.has_expiry ? HoldStatus::kHeld : HoldStatus::kConfirmed;
    case kOffered:
      return row.has_expiry ? HoldStatus::kOffered : HoldStatus::kConfirmed;
    case kWaitlisted:
      return HoldStatus::kWaiting;
    case kConfirmed:
      return HoldStatus::kConfirmed;
    case kReleased:
      return HoldStatus::kReleased;
    case kExpired:
      return HoldStatus::kExpired;
    default:
      return HoldStatus::kVoided;
  }
}

class SaleComparison {
 public:
  SaleComparison(std::string_view sale, CheckResult& result) : sale_(sale), result_(result) {}

  // Precondition: the rows of one number are consecutive.
  void apply_row(const FeedRow& row) {
    if (std::exchange(number_, row.number) != row.number) {
      live_key_.reset();
    }
    const auto [entry, is_new] = holders_.try_emplace({row.number.get_value(), pack_key(row.key)});
    Holder& holder = entry->second;
    const bool is_returned = !is_new && holder.last_type >= kReleased;
    const bool is_ordered = row.type <= kOffered
                                ? is_new && !live_key_
                                : !is_new && row.type > holder.last_type &&
                                      (row.type == kVoided || holder.last_type < kConfirmed);
    if (!is_ordered) {
      add_violation(result_, Violation::kFeedOutOfOrder, [&] {
        return describe_holder(row.number, pack_key(row.key),
                               kChangeTypeNames.at(static_cast<std::size_t>(row.type)));
      });
    }
    // A row of the export keeps the first cause of its return.
    if (!is_returned) {
      live_key_ = row.type < kReleased ? std::optional(row.key) : std::nullopt;
      holder.statuses = (row.is_before_export ? 0U : holder.statuses) |
                        1U << static_cast<unsigned>(get_row_status(row));
    }
    holder.last_type = row.type;
    holder.is_before_export |= row.is_before_export;
    holder.is_voided_before_export |= row.type == kVoided && row.is_before_export;
  }

  // The feed has no changes of a position once it is offered, so `status` is nullopt for those.
  void compare_row(SeatNumber number, KeyId key, std::optional<HoldStatus> status, bool is_voided) {
    const auto entry = holders_.find({number.get_value(), pack_key(key)});
    if (entry == holders_.end()) {
      return add_mismatch(number, pack_key(key), "only in the export");
    }
    Holder& holder = entry->second;
    holder.is_exported = true;
    if (status && (!has_status(holder.statuses, *status) ||
                   (is_voided ? holder.last_type != kVoided : holder.is_voided_before_export))) {
      add_mismatch(number, pack_key(key), "in the export with another status");
    }
  }

  void check_unexported_holders() {
    for (const auto& [id, holder] : holders_) {
      if (holder.is_before_export && !holder.is_exported) {
        add_mismatch(SeatNumber(id.first), id.second, "only in the feed");
      }
    }
  }

 private:
  [[nodiscard]] std::string describe_holder(SeatNumber number, std::uint64_t key,
                                            std::string_view fact) const {
    const bool is_position = is_position_number(number);
    return fmt::format("{} {} of sale {} with key {:x} is {}", is_position ? "position" : "seat",
                       is_position ? number - kPositionBase : number.get_value(), sale_, key, fact);
  }

  void add_mismatch(SeatNumber number, std::uint64_t key, std::string_view fact) {
    add_violation(result_, Violation::kFeedMismatch,
                  [&] { return describe_holder(number, key, fact); });
  }

  std::string_view sale_;
  CheckResult& result_;
  // By number and packed key.
  boost::unordered_flat_map<std::pair<SeatCount, std::uint64_t>, Holder> holders_;
  // Of the last row.
  SeatNumber number_ = 0;
  std::optional<KeyId> live_key_;
};

}  // namespace

void check_feed_rows(std::string_view sale, std::span<FeedRow> rows, const ExportedLedger& ledger,
                     CheckResult& result) {
  std::ranges::stable_sort(rows, {}, &FeedRow::number);
  SaleComparison comparison(sale, result);
  for (const FeedRow& row : rows) {
    comparison.apply_row(row);
  }
  if (!ledger.holds) {
    for (const LedgerRow& row : ledger.rows) {
      comparison.compare_row(SeatNumber(row.seat), row.key,
                             row.is_voided ? HoldStatus::kVoided : HoldStatus::kConfirmed,
                             row.is_voided);
    }
    return comparison.check_unexported_holders();
  }
  boost::unordered_flat_set<std::uint64_t> listed_keys;
  for (const HolderRow& row : ledger.holds->holders) {
    comparison.compare_row(SeatNumber(row.seat), row.key, row.status, row.is_voided);
    // The claim that takes the last seat can also have released positions.
    if (row.position == 0) {
      listed_keys.insert(pack_key(row.key));
    }
  }
  for (const HolderRow& row : ledger.holds->waitlist) {
    if (listed_keys.insert(pack_key(row.key)).second) {
      comparison.compare_row(kPositionBase + row.position, row.key,
                             row.seat == 0 ? std::optional(row.status) : std::nullopt,
                             row.status == HoldStatus::kVoided);
    }
  }
  comparison.check_unexported_holders();
}

}  // namespace tallytree
