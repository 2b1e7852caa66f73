#include "simulation/tour_checker.h"

#include <algorithm>

namespace tallytree::simulation {
namespace {

// No run has this much service time.
constexpr std::uint32_t kEndlessHoldSeconds = 3600;

}  // namespace

std::string format_key(const SaleHistory& sale, std::size_t customer, std::string_view name) {
  if (!sale.is_in_tour) {
    return std::string(name);
  }
  // Without digits, which a KeyTable would hash.
  constexpr std::size_t kLetterCount = 26;
  std::string tag;
  do {
    tag.push_back(static_cast<char>('a' + customer % kLetterCount));
  } while ((customer /= kLetterCount) > 0);
  return fmt::format("{{{}}}{}", tag, name).substr(0, kMaxKeySize);
}

void TourChecker::begin_edit(std::uint32_t max_seat_count, std::uint32_t max_claim_count) {
  edits_.push_back({{max_seat_count == 0 ? kNoLimit : max_seat_count,
                     max_claim_count == 0 ? kNoLimit : max_claim_count},
                    step_});
}

void TourChecker::end_edit(Step start, Status status) {
  Edit& edit = *std::ranges::find(edits_, start, &Edit::start);
  edit.end = step_;
  edit.is_confirmed = status == Status::kOk || status == Status::kCreated;
  require(edit.is_confirmed || status == Status::kUnavailable || status == Status::kOverloaded ||
              context_.has_lost_data,
          "an edit of the tour got {}", status);
}

void TourChecker::add_key(const CustomerKey& claim) {
  customers_[std::string(find_customer_tag(claim.key->key))].push_back(claim);
}

void TourChecker::check_claim(const CustomerKey& claim, Quantity quantity, Step start,
                              Status status) {
  if (status == Status::kCustomerLimit) {
    refusals_.push_back({claim, quantity, start, step_, find_limit_range(start).first});
  } else if ((status == Status::kGranted || status == Status::kWaitlisted) &&
             !context_.may_forget_changes()) {
    check_limits(*claim.key);
  }
}

bool TourChecker::may_exceed_limits(const KeyHistory& key) const {
  const auto& keys = customers_.find(find_customer_tag(key.key))->second;
  std::uint64_t seat_count = 0;
  for (const CustomerKey& other : keys) {
    seat_count += *other.key->quantities.rbegin();
  }
  const Limits limits = find_limit_range(0).first;
  return seat_count > limits.seat_count || keys.size() > limits.claim_count;
}

SeatCount TourChecker::count_shown_seats(const CustomerKey& claim) const {
  const Holder* holder = holds_.find_holder(*claim.sale, claim.key->key);
  return claim.key->grant ? claim.key->grant->quantity : holder != nullptr ? holder->quantity : 0;
}

SeatCount TourChecker::count_kept_seats(const CustomerKey& claim) const {
  const auto& [sale, key] = claim;
  const Holder* holder = holds_.find_holder(*sale, key->key);
  const SeatCount count = key->void_requested.is_known() ? 0 : count_shown_seats(claim);
  if (count == 0 || (key->grant && sale->settings.hold_seconds == 0)) {
    return count;
  }
  if (holder->get_fact(HoldStatus::kConfirmed).is_known()) {
    // An offer can be partial.
    return key->grant ? count : static_cast<SeatCount>(holder->offered_seats.size());
  }
  const bool may_have_returned = *sale->requested_hold_seconds.begin() >= kEndlessHoldSeconds
                                     ? !holder->releases.empty()
                                     : holds_.may_have_returned(*sale, *holder);
  // An entry has no expires_at before its offer.
  const bool may_have_offer = !key->grant && sale->settings.hold_seconds != 0 &&
                              sale->settings.hold_seconds < kEndlessHoldSeconds;
  return may_have_returned || may_have_offer || sale->delete_requested.is_known() ? 0 : count;
}

std::pair<TourChecker::Limits, TourChecker::Limits> TourChecker::find_limit_range(
    Step start) const {
  Limits lowest{kNoLimit, kNoLimit};
  Limits highest;
  for (const Edit& edit : edits_) {
    const auto is_overriding = [&](const Edit& other) {
      return other.is_confirmed && edit.end < other.start && other.end < start;
    };
    if (context_.has_lost_data || std::ranges::none_of(edits_, is_overriding)) {
      lowest = {std::min(lowest.seat_count, edit.limits.seat_count),
                std::min(lowest.claim_count, edit.limits.claim_count)};
      highest = {std::max(highest.seat_count, edit.limits.seat_count),
                 std::max(highest.claim_count, edit.limits.claim_count)};
    }
  }
  return {lowest, highest};
}

// Of any set of keys, the one that was stored last has met the seats of all the others. That was
// after the first claim of each.
void TourChecker::check_limits(const KeyHistory& key) const {
  const auto& [tag, keys] = *customers_.find(find_customer_tag(key.key));
  std::uint64_t seat_count = 0;
  std::uint64_t claim_count = 0;
  // The keys are in the order of their first claims.
  for (const CustomerKey& other : keys) {
    // The root forgets a deleted sale, so a shard can lose its counts undetected.
    if (count_shown_seats(other) == 0 ||
        (context_.has_lost_data && other.sale->delete_requested.is_known())) {
      continue;
    }
    const SeatCount kept_count = count_kept_seats(other);
    seat_count += kept_count;
    ++claim_count;
    const Limits limits = find_limit_range(other.key->claimed.get_step()).second;
    require(kept_count == 0 || seat_count <= limits.seat_count,
            "limit exceeded: customer {} has {} seats with {}/{}, and the limit is {}", tag,
            seat_count, other.sale->name, other.key->key, limits.seat_count);
    require(claim_count <= limits.claim_count,
            "limit exceeded: customer {} has {} claims with {}/{}, and the limit is {}", tag,
            claim_count, other.sale->name, other.key->key, limits.claim_count);
  }
}

}  // namespace tallytree::simulation
