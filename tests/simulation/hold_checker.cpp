#include "simulation/hold_checker.h"

#include <algorithm>

namespace tallytree::simulation {
namespace {

using enum HoldStatus;

bool is_live(HoldStatus status) { return is_expirable(status) || status == kConfirmed; }

bool is_void_requested(const SaleHistory& sale, const Holder& holder) {
  const KeyHistory* key = sale.keys.find_value(holder.key);
  return key != nullptr && key->void_requested.is_known();
}

bool can_void_confirmed_seats(const SaleHistory& sale, const Holder& holder) {
  return sale.keys.get_value(holder.key).admin_void_requested.is_known();
}

// Returns true if the key's seats can be a last grant below its min_quantity.
bool may_be_declined(const SaleHistory& sale, const Holder& holder) {
  const KeyHistory* key = sale.keys.find_value(holder.key);
  return key != nullptr && !holder.seats.empty() && holder.offered_seats.empty() &&
         sale.may_decline_seat(*key, *holder.seats.begin());
}

// Returns whether a key can have the status `later` after the status `earlier`.
bool can_follow(HoldStatus earlier, HoldStatus later) {
  if (later == earlier || later == kVoided) {
    return true;
  }
  return earlier == kWaiting ? later != kHeld
                             : is_expirable(earlier) && (later == kConfirmed || is_returned(later));
}

}  // namespace

Holder& HoldChecker::get_holder(const SaleHistory& sale, std::string_view key) {
  Holder& holder = sales_[sale.name].holders[std::string(key)];
  holder.key = key;
  return holder;
}

const Holder* HoldChecker::find_holder(const SaleHistory& sale, std::string_view key) const {
  const auto history = sales_.find(sale.name);
  if (history == sales_.end()) {
    return nullptr;
  }
  const auto holder = history->second.holders.find(key);
  return holder == history->second.holders.end() ? nullptr : &holder->second;
}

void HoldChecker::begin_change(const SaleHistory& sale, const ChangeHold& request) {
  Holder& holder = get_holder(sale, request.key);
  if (request.action == HoldAction::kConfirm) {
    holder.accepted_expiries.insert(request.expires_at);
  } else {
    holder.releases.emplace(step_, kNoStep);
  }
}

void HoldChecker::check_claim(const SaleHistory& sale, const std::string& key, Step start,
                              ClaimOptions options, const ClaimResult& result) {
  Holder& holder = get_holder(sale, key);
  const Status status = result.status;
  if (status == Status::kGranted) {
    const auto expires_at = compute_expiry_time(result.granted_at, result.hold_seconds);
    const bool follows_edit =
        sale.hold_edit.is_known_before(sale.keys.get_value(key).claimed.get_step());
    require(follows_edit ? result.hold_seconds == sale.edited_hold_seconds
                         : sale.requested_hold_seconds.contains(result.hold_seconds),
            "{}/{} is held for {} s", sale.name, key, result.hold_seconds);
    require(context_.may_forget_changes() || !holder.expires_at || holder.expires_at == expires_at,
            "expires_at of {}/{} changed", sale.name, key);
    holder.expires_at = expires_at;
    holder.last_live_start = std::max(holder.last_live_start, start);
    for (SeatCount offset = 0; offset < result.quantity; ++offset) {
      record_seat(sale, holder, 0, result.seat + offset);
    }
  } else if (status == Status::kWaitlisted) {
    record_entry(sale, holder, result.seat, result.quantity);
  } else if (status == Status::kReleased || status == Status::kExpired) {
    record_status(sale, holder, start, status == Status::kReleased ? kReleased : kExpired);
  } else if (status == Status::kSoldOut || status == Status::kClosed) {
    require(
        holder.position == 0 || (!options.waitlist && sale.keys.get_value(key).has_mixed_options()),
        "{}/{} has a position and got {}", sale.name, key, status);
    if (status == Status::kSoldOut && options.waitlist &&
        sale.keys.get_value(key).max_min_quantity == 1 &&
        !sale.keys.get_value(key).may_skip_waitlist) {
      sales_[sale.name].waitlist_full.record_step(step_);
    }
  }
  const bool has_returned = holder.get_fact(kReleased).is_known_before(start) ||
                            holder.get_fact(kExpired).is_known_before(start);
  require(context_.may_forget_changes() || !has_returned ||
              (status != Status::kGranted && status != Status::kWaitlisted),
          "a return is not final: {}/{} got {}", sale.name, key, status);
}

void HoldChecker::check_change(const SaleHistory& sale, const ChangeHold& request, Step start,
                               const OperationResult& result) {
  Holder& holder = get_holder(sale, request.key);
  const bool is_confirmation = request.action == HoldAction::kConfirm;
  if (const auto release = holder.releases.find(start); release != holder.releases.end()) {
    release->second = step_;
    if (result.status == Status::kNoSeat) {
      // No copy of this release, or of one that ended before it, may take effect.
      holder.releases.erase(release);
      std::erase_if(holder.releases, [start](const auto& other) { return other.second < start; });
    }
  }
  if (const auto* state = std::get_if<ClaimState>(&result.value)) {
    require(is_confirmation ? state->status == kConfirmed
                            : state->status == kReleased || state->status == kExpired,
            "{}/{} is {} after its change", sale.name, holder.key,
            format_hold_status(state->status));
    check_state(sale, holder, start, *state);
  } else if (result.status == Status::kReleased || result.status == Status::kExpired) {
    record_status(sale, holder, start, result.status == Status::kReleased ? kReleased : kExpired);
  } else if (result.status == Status::kConfirmed) {
    record_status(sale, holder, start, kConfirmed);
  } else if (result.status == Status::kHoldMismatch) {
    const bool was_acceptable = holder.get_fact(kHeld).is_known_before(start) ||
                                holder.get_fact(kOffered).is_known_before(start);
    require(
        context_.may_forget_changes() || !was_acceptable || holder.expires_at != request.expires_at,
        "{}/{} got hold_mismatch for its expires_at", sale.name, holder.key);
  } else {
    check_lookup(sale, request.key, start, result);
  }
}

void HoldChecker::check_lookup(const SaleHistory& sale, const std::string& key, Step start,
                               const OperationResult& result) {
  Holder& holder = get_holder(sale, key);
  if (const auto* state = std::get_if<ClaimState>(&result.value)) {
    check_state(sale, holder, start, *state);
  } else if (result.status == Status::kNoSeat || result.status == Status::kNoSeatFinal) {
    const SeatCount known_count = sales_[sale.name].position_count.get_value_before(start);
    require(context_.has_lost_data || holder.position == 0 || holder.position > known_count,
            "stale lookup: {}/{} has position {}", sale.name, key, holder.position);
  }
}

void HoldChecker::check_page(const SaleHistory& sale, const ListSeats& request, Step start,
                             const SeatPage& page) {
  require(std::is_sorted(page.rows.begin(), page.rows.end(), is_earlier_row),
          "a page of {} is not sorted", sale.name);
  SeatCount last_live_seat = 0;
  for (const SeatRow& row : page.rows) {
    const HoldDetails& hold = row.hold.value();
    require(has_status(request.statuses, hold.status) &&
                hold.returned_at.has_value() == is_returned(hold.status),
            "a page of {} has a wrong row with the status {}", sale.name,
            format_hold_status(hold.status));
    Holder& holder = get_holder(sale, row.key);
    if (hold.position != 0) {
      record_position(sale, holder, hold.position);
    }
    const SeatCount seat = (request.is_waitlist ? hold.offered_seat : row.seat).get_value();
    if (seat != 0) {
      record_seat(sale, holder, hold.position, seat);
    }
    // A position without a seat may be one that a first grant straddles, which has its own status.
    if (seat != 0 || hold.status == kWaiting) {
      record_status(sale, holder, start, hold.status);
    }
    require(
        request.is_waitlist || !is_live(hold.status) || std::exchange(last_live_seat, seat) != seat,
        "a page of {} lists two live holders of seat {}", sale.name, seat);
  }
}

void HoldChecker::check_reading(const SaleHistory& sale, Step start, const SaleReading& reading) {
  HoldHistory& history = sales_[sale.name];
  const HoldCounts& counts = reading.holds;
  require(counts.get_live_count() <= reading.granted + reading.added_count,
          "a read of {} has {} live seats of {} granted", sale.name, counts.get_live_count(),
          reading.granted);
  require(counts.position_count >= history.position_count.get_value_before(start) &&
              counts.position_count <= reading.settings.waitlist_capacity &&
              counts[kWaiting] <= counts.position_count &&
              reading.offered_position <= counts.position_count,
          "a read of {} has {} positions, {} waiting, and offers through {}", sale.name,
          counts.position_count, counts[kWaiting], reading.offered_position);
  require(reading.offered_position >= history.offered_position.get_value_before(start),
          "stale read: {} has offers through {}", sale.name, reading.offered_position);
  require(sale.allows_pause_state(reading.paused_at.has_value(), start),
          "a read of {} has a stale or impossible paused_at", sale.name);
  history.position_count.raise_value(step_, counts.position_count);
  record_offered_position(sale, reading.offered_position);
  if (reading.state == SaleState::kClosed) {
    history.closed.record_step(step_);
  }
}

void HoldChecker::record_offered_position(const SaleHistory& sale, SeatCount position) {
  sales_[sale.name].offered_position.raise_value(step_, position);
}

void HoldChecker::check_state(const SaleHistory& sale, Holder& holder, Step start,
                              const ClaimState& state) {
  if (state.position != 0 && !state.seats.empty() && state.quantity < holder.quantity) {
    require(holder.position == state.position && sale.settings.hold_seconds != 0,
            "{}/{} has a wrong partial offer", sale.name, holder.key);
    context_.statistics.record_event("entry.partial");
  } else if (state.position != 0 && (state.seats.empty() || holder.quantity != 0)) {
    record_entry(sale, holder, state.position, state.quantity);
  }
  require(state.seats.size() == state.quantity || (state.seats.empty() && !is_live(state.status)),
          "{}/{} is {} with {} of {} seats", sale.name, holder.key,
          format_hold_status(state.status), state.seats.size(), state.quantity);
  for (SeatCount offset = 0; offset < state.seats.size(); ++offset) {
    record_seat(sale, holder, state.position == 0 ? 0 : state.position + offset,
                state.seats[offset].get_value());
  }
  require(context_.may_forget_changes() || !state.expires_at || !holder.expires_at ||
              state.expires_at == holder.expires_at,
          "expires_at of {}/{} changed", sale.name, holder.key);
  holder.expires_at = state.expires_at ? state.expires_at : holder.expires_at;
  require(state.status != kExpired || state.returned_at >= state.expires_at,
          "{}/{} expired before its expires_at", sale.name, holder.key);
  record_status(sale, holder, start, state.status);
  if (state.position != 0 && state.status != kWaiting) {
    context_.statistics.record_event(fmt::format("entry.{}", format_hold_status(state.status)));
  }
}

void HoldChecker::record_entry(const SaleHistory& sale, Holder& holder, SeatCount position,
                               Quantity quantity) {
  require(holder.quantity == 0 || (holder.position == position && holder.quantity == quantity),
          "applied twice: {}/{} got {} positions from {}, then {} from {}", sale.name, holder.key,
          holder.quantity, holder.position, quantity, position);
  holder.position = position;
  holder.quantity = quantity;
  for (SeatCount offset = 0; offset < quantity; ++offset) {
    record_position(sale, holder, position + offset);
  }
  const KeyHistory& key = sale.keys.get_value(holder.key);
  require(context_.has_lost_data ||
              (!key.refused_position.is_known() && !key.granted.is_known() && !key.is_excluded),
          "{}/{} has position {} and also a seat or a refusal", sale.name, holder.key, position);
}

void HoldChecker::record_position(const SaleHistory& sale, Holder& holder, SeatCount position) {
  HoldHistory& history = sales_[sale.name];
  require(position >= 1 && position <= sale.settings.waitlist_capacity,
          "position {} of {} is outside the waitlist", position, sale.name);
  const Holder* owner = history.positions.emplace(position, &holder).first->second;
  require(owner == &holder, "issued twice: position {} of {} belongs to {} and {}", position,
          sale.name, owner->key, holder.key);
  const Step start = sale.keys.get_value(holder.key).claimed.get_step();
  require(context_.has_lost_data || (position > history.position_count.get_value_before(start) &&
                                     !sale.closed.is_known_before(start)),
          "out of order: {}/{} started late and got position {}", sale.name, holder.key, position);
  history.position_count.raise_value(step_, position);
}

void HoldChecker::record_seat(const SaleHistory& sale, Holder& holder, SeatCount position,
                              SeatCount seat) {
  require(seat >= 1 && seat <= sale.max_capacity, "seat {} of {} is outside the capacity", seat,
          sale.name);
  require(position == 0 || holder.offered_seats.emplace(position, seat).first->second == seat,
          "position {} of {} was offered two seats", position, sale.name);
  SeatHolder& entry = sales_[sale.name].seats[seat][position];
  require(entry.holder == nullptr || entry.holder == &holder,
          "issued twice: seat {} of {} has two holders at position {}", seat, sale.name, position);
  entry.holder = &holder;
  entry.seen.record_step(step_);
  holder.seats.insert(seat);
  check_holders(sale, seat);
  require(context_.has_lost_data || position == 0 ||
              !sales_[sale.name].closed.is_known_before(holder.last_waiting_start),
          "{}/{} was waiting after the close and was offered seat {}", sale.name, holder.key, seat);
}

void HoldChecker::record_status(const SaleHistory& sale, Holder& holder, Step start,
                                HoldStatus status) {
  holder.get_fact(status).record_step(step_);
  if (is_live(status)) {
    holder.last_live_start = std::max(holder.last_live_start, start);
  } else if (status == kWaiting) {
    holder.last_waiting_start = std::max(holder.last_waiting_start, start);
  }
  for (const SeatCount seat : holder.seats) {
    check_holders(sale, seat);
  }
  if (context_.may_forget_changes()) {
    return;
  }
  check_cause(sale, holder, status);
  for (std::size_t index = 0; index < holder.statuses.size(); ++index) {
    const auto other = static_cast<HoldStatus>(index);
    // A lookup reports a void of returned seats, and a row keeps the cause of the return.
    const bool can_be_later =
        can_follow(other, status) || (other == kVoided && is_returned(status));
    require(can_be_later || !holder.get_fact(other).is_known() ||
                (can_follow(status, other) && !holder.get_fact(other).is_known_before(start)),
            "{}/{} was {} and is {}", sale.name, holder.key, format_hold_status(other),
            format_hold_status(status));
  }
  const SeatCount offered_position = sales_[sale.name].offered_position.get_value_before(start);
  require(status != kWaiting || holder.quantity == 0 ||
              holder.position + holder.quantity - 1 > offered_position,
          "passed over: {}/{} waits at position {} after offers through {}", sale.name, holder.key,
          holder.position, offered_position);
}

void HoldChecker::check_cause(const SaleHistory& sale, Holder& holder, HoldStatus status) const {
  bool has_cause = true;
  if (status == kConfirmed && sale.settings.hold_seconds != 0) {
    has_cause = holder.expires_at ? holder.accepted_expiries.contains(*holder.expires_at)
                                  : !holder.accepted_expiries.empty();
  } else if (status == kReleased) {
    has_cause = !holder.releases.empty() || may_be_declined(sale, holder);
  } else if (status == kExpired) {
    has_cause = sale.settings.hold_seconds != 0 && holder.expires_at <= get_shard_wall_time_();
  } else if (status == kVoided) {
    has_cause = is_void_requested(sale, holder);
  }
  require(has_cause, "{}/{} is {} without a cause", sale.name, holder.key,
          format_hold_status(status));
}

void HoldChecker::check_holders(const SaleHistory& sale, SeatCount seat) {
  const auto& holders = sales_[sale.name].seats[seat];
  for (auto later = holders.begin(); later != holders.end(); ++later) {
    for (auto earlier = holders.begin(); earlier != later; ++earlier) {
      Holder& previous = *earlier->second.holder;
      const std::string& successor = later->second.holder->key;
      require(!later->second.seen.is_known_before(previous.last_live_start),
              "two live holders: seat {} of {} belongs to {} after its offer to {}", seat,
              sale.name, previous.key, successor);
      require(context_.may_forget_changes() || !previous.get_fact(kConfirmed).is_known() ||
                  can_void_confirmed_seats(sale, previous),
              "the confirmed seat {} of {} moved from {} to {} without a void", seat, sale.name,
              previous.key, successor);
      require(context_.may_forget_changes() || may_have_returned(sale, previous),
              "two live holders: seat {} of {} moved from {} to {} without a cause", seat,
              sale.name, previous.key, successor);
    }
  }
}

bool HoldChecker::may_have_returned(const SaleHistory& sale, const Holder& holder) const {
  return !holder.releases.empty() || is_void_requested(sale, holder) ||
         may_be_declined(sale, holder) ||
         (sale.settings.hold_seconds != 0 && holder.expires_at <= get_shard_wall_time_());
}

}  // namespace tallytree::simulation
