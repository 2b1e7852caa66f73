// The facts that replies of every kind contribute to a sale's history.
#include "simulation/checker.h"

#include <utility>

#include "simulation/node_clock.h"

namespace tallytree::simulation {
namespace {

// The error of granted_at that docs/guarantees.md allows for one wrong clock.
constexpr Duration kMaxWrongClockError = 1s;

}  // namespace

Checker::Checker(Context& context, std::function<WallTime()> get_root_wall_time,
                 std::function<WallTime()> get_shard_wall_time)
    : context_(context),
      get_root_wall_time_(std::move(get_root_wall_time)),
      holds_(context, step_, std::move(get_shard_wall_time)) {}

void Checker::add_sale(const std::string& name, const SaleSettings& settings, bool is_in_tour) {
  sales_[name].is_in_tour = is_in_tour;
  sales_[name].name = name;
  sales_[name].settings = settings;
  sales_[name].requested_capacities = {settings.capacity};
  sales_[name].max_capacity = settings.capacity;
  sales_[name].requested_hold_seconds = {settings.hold_seconds};
  sales_[name].min_capacity.raise_value(0, settings.capacity);
}

void Checker::declare_quiescence() {
  ++step_;
  for (auto& [name, sale] : sales_) {
    for (Toggle& toggle : sale.toggles) {
      toggle.end = std::min(toggle.end, step_);
    }
  }
}

bool Checker::check_common_status(SaleHistory& sale, Step start, Status status) {
  switch (status) {
    case Status::kUnavailable:
    case Status::kOverloaded:
      return true;
    case Status::kUnknownSale:
      require(!sale.created.is_known_before(start) || sale.delete_requested.is_known(),
              "stale unknown_sale: {} existed before the request", sale.name);
      if (sale.created.is_known_before(start)) {
        sale.deleted.record_step(step_);
      }
      return true;
    default:
      require(status != Status::kDataLoss, "{} reports data loss without one", sale.name);
      require(sale.create_requested.is_known(), "{} answers before its creation", sale.name);
      // The name stays taken, and a gateway checks max_quantity against its own copy.
      require(!sale.deleted.is_known_before(start) || status == Status::kSaleExists ||
                  status == Status::kInvalidQuantity,
              "deletion is not final: a later request for {} got {}", sale.name, status);
      sale.created.record_step(step_);
      return false;
  }
}

void Checker::record_grant(SaleHistory& sale, KeyHistory& key, const ClaimResult& result) {
  require(result.quantity >= 1, "{}/{} is granted 0 seats", sale.name, key.key);
  if (key.grant) {
    require(key.grant->seat == result.seat && key.grant->quantity == result.quantity,
            "applied twice: {}/{} got {} seats from {}, then {} seats from {}", sale.name, key.key,
            key.grant->quantity, key.grant->seat, result.quantity, result.seat);
    require(key.grant->granted_at == result.granted_at || context_.has_lost_data,
            "granted_at of {}/{} changed", sale.name, key.key);
    return;
  }
  key.grant = KeyHistory::Grant{result.seat, result.quantity, result.granted_at};
  check_grant_time(sale, key, result.granted_at);
  for (SeatCount offset = 0; offset < result.quantity; ++offset) {
    record_seat(sale, key, result.seat + offset);
  }
  require(key.seats.size() == result.quantity, "the ledger lists {} seats of {}/{}, expected {}",
          key.seats.size(), sale.name, key.key, result.quantity);
}

// The root leader knows another clock only to within a round trip, and extrapolates it with its
// monotonic clock. Without faults of either kind of clock, granted_at is exact.
std::optional<Duration> Checker::get_grant_time_tolerance(const KeyHistory& key) const {
  if (wrong_clock_round_trip_) {
    return kMaxWrongClockError + *wrong_clock_round_trip_;
  }
  if (clock_agreement_.is_known_before(key.claimed.get_step())) {
    return 0ns;
  }
  if (context_.skewed_roots.size() > 1) {
    return std::nullopt;
  }
  // Other faults can make a round trip last from the start of the run.
  return context_.root_clock_drift +
         (context_.skewed_roots.empty() ? 0ns : kMaxWrongClockError + context_.get_time());
}

void Checker::check_grant_time(const SaleHistory& sale, const KeyHistory& key,
                               WallTime granted_at) const {
  const std::optional<Duration> tolerance = get_grant_time_tolerance(key);
  if (!tolerance) {
    return;
  }
  // After a data loss, a key can take the ledger index of an earlier one.
  const TrueTime start_time = context_.has_lost_data ? TrueTime{} : key.claim_time;
  const WallTime now = get_true_wall_time(context_.get_time());
  require(granted_at >= get_true_wall_time(start_time - *tolerance) &&
              granted_at <= now + *tolerance / 1us,
          "granted_at of {}/{}, claimed at {}, differs from the true time by {} us; tolerance {}",
          sale.name, key.key, start_time, granted_at - now, *tolerance);
}

void Checker::record_seat(SaleHistory& sale, KeyHistory& key, SeatCount seat,
                          bool may_be_declined) {
  require(seat >= 1 && seat <= sale.settings.capacity, "seat {} of {} is outside 1 to {}", seat,
          sale.name, sale.settings.capacity);
  if (seat >= sale.seat_owners.size()) {
    sale.seat_owners.resize(seat + 1);
  }
  const KeyHistory*& owner = sale.seat_owners[seat];
  owner = owner != nullptr ? owner : &key;
  require(owner == &key, "issued twice: seat {} of {} belongs to {} and {}", seat, sale.name,
          owner->key, key.key);
  key.seats.insert(seat);
  if (!may_be_declined) {
    key.granted.record_step(step_);
  }
  if (context_.has_lost_data) {
    return;
  }

  require(key.claimed.is_known(), "{}/{} has a seat without a claim", sale.name, key.key);
  require(key.seats.size() <= (key.grant ? key.grant->quantity : *key.quantities.rbegin()),
          "applied twice: {}/{} has {} seats", sale.name, key.key, key.seats.size());
  require(!key.refused.is_known() || may_be_declined,
          "refusal is not final: {}/{} was refused and has seat {}", sale.name, key.key, seat);
  require(!key.is_excluded, "{}/{} was refused and then got seat {} without another claim",
          sale.name, key.key, seat);
  const Step start = key.claimed.get_step();
  const SeatCount earlier_seat = sale.granted_count.get_value_before(start);
  require(seat > earlier_seat, "out of order: {}/{} started after seat {} was known and got {}",
          sale.name, key.key, earlier_seat, seat);
  require(!key.voided.is_known_before(start), "{}/{} was voided before its first claim and got {}",
          sale.name, key.key, seat);
  require(!sale.is_finished_before(start), "{}/{} started after the sale's end and got seat {}",
          sale.name, key.key, seat);
  require(sale.allows_pause_state(false, start), "{}/{} got seat {} during a pause", sale.name,
          key.key, seat);
  check_closing_time(sale, key);
  record_granted_count(sale, seat);
}

// One wrong clock delays the close while another replica is down.
void Checker::check_closing_time(const SaleHistory& sale, const KeyHistory& key) const {
  require(!context_.skewed_roots.empty() ||
              !sale.closing_edit.is_known_before(key.claimed.get_step()) ||
              !has_time_passed(sale.settings.closes_at, get_true_wall_time(key.claim_time)),
          "{}/{} started after closes_at and was served", sale.name, key.key);
}

void Checker::record_granted_count(SaleHistory& sale, SeatCount granted) {
  require(granted <= sale.requested_count, "{} has granted {} seats, but only {} were requested",
          sale.name, granted, sale.requested_count);
  require(granted <= sale.final_granted.value_or(sale.settings.capacity),
          "{} has granted {} seats, more than its capacity or final count", sale.name, granted);
  if (granted > sale.granted_count.get_value()) {
    sale.granted_count.raise_value(step_, granted);
    record_open(sale);
  }
  if (granted == sale.settings.capacity && !sale.sold_out.is_known()) {
    record_sell_out(sale, granted);
  }
}

// `capacity` is the final one, if the evidence shows it.
void Checker::record_sell_out(SaleHistory& sale, std::optional<SeatCount> capacity) {
  require(!sale.closed.is_known() || has_holds(sale.settings), "{} is both closed and sold out",
          sale.name);
  if (!sale.sold_out.is_known()) {
    sale.sold_out.record_step(step_);
    sale.sold_out_time = context_.get_time();
  }
  if (capacity) {
    require(
        sale.requested_capacities.contains(*capacity) && *capacity <= sale.settings.capacity &&
            *capacity >= std::max(sale.min_capacity.get_value(), sale.granted_count.get_value()),
        "{} is sold out at the impossible capacity {}", sale.name, *capacity);
    sale.settings.capacity = *capacity;
    sale.min_capacity.raise_value(step_, *capacity);
  }
  record_granted_count(sale, sale.min_capacity.get_value());
}

void Checker::record_open(SaleHistory& sale) {
  require(
      sale.open_requested.is_known() || get_root_wall_time_() >= sale.settings.opens_at.value_or(0),
      "{} opened before most root replicas reached opens_at", sale.name);
  sale.opened.record_step(step_);
}

void Checker::record_close(SaleHistory& sale) {
  require(sale.close_requested.is_known() ||
              has_time_passed(sale.settings.closes_at, get_root_wall_time_()),
          "{} is closed without a request, before most root replicas reached closes_at", sale.name);
  require(!sale.sold_out.is_known() || has_holds(sale.settings), "{} is both sold out and closed",
          sale.name);
  sale.closed.record_step(step_);
}

void Checker::record_sale_id(SaleHistory& sale, SaleId id) {
  require(sale.id == 0 || sale.id == id, "{} has the ids {} and {}", sale.name, sale.id, id);
  sale.id = id;
}

}  // namespace tallytree::simulation
