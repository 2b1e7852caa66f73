// The part of FinalAudit for the tour: it derives each customer's counts from the ledgers, and
// compares them with the refusals and with what the shards have counted.
#include <algorithm>

#include "simulation/final_audit.h"

namespace tallytree::simulation {
namespace {

constexpr int kProbedCustomerCount = 3;

bool is_known_returned(const TourChecker::CustomerKey& claim, const Holder* holder, Step step) {
  return claim.key->voided.is_known_before(step) ||
         (holder != nullptr && (holder->get_fact(HoldStatus::kReleased).is_known_before(step) ||
                                holder->get_fact(HoldStatus::kExpired).is_known_before(step)));
}

}  // namespace

void FinalAudit::create_tour(const TourSettings& settings) {
  run_operation(CreateTour{kTourName, settings, "auditor"}, [](const OperationResult& result) {
    require(result.status == Status::kCreated, "the creation of the tour got {}", result.status);
  });
}

void FinalAudit::check_tour() {
  UsageMap usages;
  for (const SaleHistory* sale : list_live_sales()) {
    add_usages(*sale, usages);
  }
  const TourChecker& tours = cluster_.get_checker().get_tours();
  std::vector<std::pair<std::string, Usage>> totals;
  for (const auto& [tag, keys] : tours.get_customers()) {
    Usage total;
    for (const TourChecker::CustomerKey& claim : keys) {
      Usage& usage = usages[claim.key];
      if (claim.sale->deleted.is_known()) {
        const SeatCount shown_count = tours.count_shown_seats(claim);
        usage.first_count = shown_count > 0 ? shown_count
                            : claim.key->refused_position.is_known()
                                ? 0
                                : *claim.key->quantities.rbegin();
        usage.min_seat_count = tours.count_kept_seats(claim);
        usage.max_seat_count = find_max_confirmed_count(claim, usage.first_count);
        usage.min_claim_count = shown_count > 0 ? 1 : 0;
        usage.max_claim_count = usage.first_count > 0 ? 1 : 0;
      }
      total.min_seat_count += usage.min_seat_count;
      total.max_seat_count += usage.max_seat_count;
      total.min_claim_count += usage.min_claim_count;
      total.max_claim_count += usage.max_claim_count;
    }
    if (total.max_seat_count < kMaxCustomerLimit) {
      totals.emplace_back(tag, total);
    }
  }
  for (const TourChecker::Refusal& refusal : tours.get_refusals()) {
    check_refusal(refusal, usages);
  }

  const std::string sale = "probed";
  const SaleSettings settings{.capacity = 1000};
  cluster_.get_checker().add_sale(sale, settings, true);
  run_operation(
      CreateSale{.sale = sale, .settings = settings, .actor = "auditor", .tour = kTourName},
      [](const auto& /*result*/) {});
  for (int count = 0; count < kProbedCustomerCount && !totals.empty(); ++count) {
    std::swap(totals[context_.random.draw_index(totals.size())], totals.back());
    probe_customer(sale, totals.back().first, totals.back().second);
    totals.pop_back();
  }
}

void FinalAudit::add_usages(const SaleHistory& sale, UsageMap& usages) {
  std::map<const KeyHistory*, std::vector<Row>> first_rows;
  const auto add_row = [&](const Row& row, bool is_counted, bool is_first) {
    const KeyHistory* key = &sale.keys.get_value(row.key);
    usages[key].max_seat_count = usages[key].min_seat_count += is_counted ? 1 : 0;
    if (is_first) {
      first_rows[key].push_back(row);
    }
  };
  for (const Row& row : list_rows({.sale = sale.name, .limit = kMaxCapacity})) {
    add_row(row, row.hold ? !is_returned(row.hold->status) : !row.is_voided,
            !row.hold || row.hold->position == 0);
  }
  if (has_holds(sale.settings)) {
    for (const Row& row :
         list_rows({.sale = sale.name, .limit = kMaxCapacity, .is_waitlist = true})) {
      // The key with the last seat can also have positions.
      add_row(row, row.hold.value().status == HoldStatus::kWaiting,
              sale.keys.get_value(row.key).seats.empty());
    }
  }
  for (const auto& [key, rows] : first_rows) {
    const bool has_seats = !key->seats.empty();
    const bool may_be_declined =
        has_seats ? rows.size() < key->max_min_quantity : key->may_skip_waitlist;
    const bool is_declined = may_be_declined && !key->has_mixed_options();
    for (const Row& row : rows) {
      require(!is_declined ||
                  (is_returned(row.hold.value().status) &&
                   (has_seats ? row.delivery == DeliveryState::kGap : row.hold->offered_seat == 0)),
              "{}/{} keeps {}, which its options exclude", sale.name, key->key, row.seat);
    }
    if (is_declined) {
      context_.statistics.record_event(has_seats ? "declined.seats" : "declined.position");
    }
    Usage& usage = usages[key];
    usage.first_count = is_declined ? 0 : static_cast<SeatCount>(rows.size());
    usage.min_claim_count = may_be_declined ? 0 : 1;
    usage.max_claim_count = is_declined ? 0 : 1;
  }
}

SeatCount FinalAudit::find_max_confirmed_count(const TourChecker::CustomerKey& claim,
                                               SeatCount first_count) const {
  const Holder* holder =
      cluster_.get_checker().get_holds().find_holder(*claim.sale, claim.key->key);
  const bool may_be_confirmed = claim.sale->settings.hold_seconds == 0 ||
                                (holder != nullptr && !holder->accepted_expiries.empty());
  return may_be_confirmed && !is_known_returned(claim, holder, kNoStep) ? first_count : 0;
}

// Only what keys have really got can justify a refusal, and no reservation that came to nothing.
void FinalAudit::check_refusal(const TourChecker::Refusal& refusal, const UsageMap& usages) const {
  Checker& checker = cluster_.get_checker();
  const KeyHistory& key = *refusal.claim.key;
  std::uint64_t seat_count = refusal.quantity;
  std::uint64_t claim_count = 1;
  for (const TourChecker::CustomerKey& other :
       checker.get_tours().get_customers().find(find_customer_tag(key.key))->second) {
    if (other.key != &key && other.key->claimed.is_known_before(refusal.end)) {
      const Holder* holder = checker.get_holds().find_holder(*other.sale, other.key->key);
      const Usage& usage = usages.at(other.key);
      seat_count += is_known_returned(other, holder, refusal.start) ? 0 : usage.first_count;
      claim_count += usage.max_claim_count;
    }
  }
  require(seat_count > refusal.limits.seat_count || claim_count > refusal.limits.claim_count,
          "needless customer_limit: with {}/{}, its customer had at most {} seats and {} claims",
          refusal.claim.sale->name, key.key, seat_count, claim_count);
}

void FinalAudit::probe_customer(const std::string& sale, const std::string& tag,
                                const Usage& usage) {
  int key_count = 0;
  const auto expect_status = [&](const TourEdit& edit, Status expected) {
    const Claim claim{sale, fmt::format("{{{}}}probe{}", tag, ++key_count)};
    // A change of leader can hide either outcome.
    Status status = Status::kUnavailable;
    while (status == Status::kUnavailable) {
      run_operation(EditTour{kTourName, edit, "auditor"},
                    [&status](const OperationResult& result) { status = result.status; });
    }
    for (status = Status::kUnavailable; status == Status::kUnavailable; wait_until_idle()) {
      context_.random.draw_element(cluster_.get_gateways())
          ->submit_claim(claim, [&status](std::optional<Status> result) { status = *result; });
    }
    require(status == expected,
            "wrong count: customer {} has {} to {} seats and {} to {} claims, and probe {} got {}",
            tag, usage.min_seat_count, usage.max_seat_count, usage.min_claim_count,
            usage.max_claim_count, key_count, status);
  };
  if (usage.min_seat_count > 0) {
    expect_status({usage.min_seat_count, 0}, Status::kCustomerLimit);
  }
  expect_status({usage.max_seat_count + 1, 0}, Status::kGranted);
  expect_status({0, usage.min_claim_count + 1}, Status::kCustomerLimit);
  expect_status({0, usage.max_claim_count + 2}, Status::kGranted);
  context_.statistics.record_event(
      usage.min_seat_count == usage.max_seat_count ? "tour.exact_probe" : "tour.bounded_probe");
}

}  // namespace tallytree::simulation
