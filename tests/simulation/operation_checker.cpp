#include <algorithm>

#include "protocol/wire/root_messages.h"
#include "simulation/checker.h"
#include "simulation/node_clock.h"

namespace tallytree::simulation {
namespace {

bool is_toggle(SaleAction action) {
  return action == SaleAction::kPause || action == SaleAction::kResume;
}

void check_granted_count(const SaleHistory& sale, Step start, const SaleReading& reading) {
  require(reading.granted >= sale.granted_count.get_value_before(start),
          "stale read: granted of {} is {}, but seat {} was known before it", sale.name,
          reading.granted, sale.granted_count.get_value_before(start));
}

void record_edit(SaleHistory& sale, const SaleEdit& edit) {
  sale.has_edit = true;
  sale.max_capacity = std::max(sale.max_capacity, edit.capacity.value_or(0));
  sale.settings.waitlist_capacity =
      std::max(sale.settings.waitlist_capacity, edit.waitlist_capacity.value_or(0));
  if (edit.hold_seconds) {
    sale.requested_hold_seconds.insert(*edit.hold_seconds);
    sale.settings.hold_seconds = *sale.requested_hold_seconds.rbegin();
  }
  if (edit.capacity && !sale.sold_out.is_known()) {
    sale.requested_capacities.insert(*edit.capacity);
    sale.settings.capacity = std::max(sale.settings.capacity, *edit.capacity);
  }
  if (const auto closes_at = edit.closes_at.value_or(std::nullopt)) {
    sale.settings.closes_at = std::min(*closes_at, sale.settings.closes_at.value_or(*closes_at));
  }
}

// Returns the value of a successful operation.
template <typename Value>
const Value& get_value(const OperationResult& result, std::string_view operation_name) {
  const bool is_successful = result.status == Status::kOk || result.status == Status::kCreated ||
                             result.status == Status::kGranted;
  require(is_successful && std::holds_alternative<Value>(result.value),
          "{} got {} with value alternative {}", operation_name, result.status,
          result.value.index());
  return std::get<Value>(result.value);
}

void begin_control(SaleHistory& sale, SaleAction action, Step step) {
  if (is_toggle(action)) {
    sale.toggles.push_back({action == SaleAction::kPause, step});
  } else if (action == SaleAction::kClose) {
    sale.close_requested.record_step(step);
  } else if (action == SaleAction::kOpen) {
    sale.open_requested.record_step(step);
  } else {
    sale.delete_requested.record_step(step);
    ++sale.possible_deletion_count;
  }
}

void end_toggle(SaleHistory& sale, Step start, Step end, Status status) {
  Toggle& toggle = *std::ranges::find(sale.toggles, start, &Toggle::start);
  toggle.end = end;
  toggle.is_confirmed = status == Status::kOk;
}

}  // namespace

const std::string* find_sale_name(const Operation& operation) {
  return std::visit(
      [](const auto& request) -> const std::string* {
        if constexpr (requires { request.sale; }) {
          return &request.sale;
        }
        return nullptr;
      },
      operation);
}

Step Checker::begin_operation(const Operation& operation) {
  ++step_;
  if (const auto* create = std::get_if<CreateSale>(&operation)) {
    SaleHistory& sale = sales_.at(create->sale);
    sale.create_requested.record_step(step_);
    tour_sales_[create->tour].insert(create->sale);
    sale.has_edit |= create->settings.opens_at != sale.settings.opens_at;
    if (create->settings.opens_at > kPastWallTime || !sale.created.is_known()) {
      sale.settings.opens_at = std::min(sale.settings.opens_at, create->settings.opens_at);
    }
  } else if (const auto* edit = std::get_if<EditSale>(&operation)) {
    record_edit(sales_.at(edit->sale), edit->edit);
  } else if (const auto* creation = std::get_if<CreateTour>(&operation)) {
    tours_.begin_edit(creation->settings.max_per_customer,
                      creation->settings.max_claims_per_customer);
  } else if (const auto* limits = std::get_if<EditTour>(&operation)) {
    tours_.begin_edit(limits->edit.max_per_customer.value(),
                      limits->edit.max_claims_per_customer.value());
  } else if (const auto* void_key = std::get_if<VoidKey>(&operation)) {
    SaleHistory& sale = sales_.at(void_key->sale);
    KeyHistory& key = sale.keys.get_or_create_value(void_key->key);
    if (!void_key->is_conditional) {
      key.admin_void_requested.record_step(step_);
    }
    // A client's void of a key that is already confirmed is no cause for anything.
    const bool is_confirmed =
        sale.settings.hold_seconds == 0 ? key.granted.is_known() : key.confirmed.is_known();
    if (!void_key->is_conditional || !is_confirmed) {
      key.void_requested.record_step(step_);
    }
  } else if (const auto* change = std::get_if<ChangeHold>(&operation)) {
    holds_.begin_change(sales_.at(change->sale), *change);
  } else if (const auto* control = std::get_if<ControlSale>(&operation)) {
    begin_control(sales_.at(control->sale), control->action, step_);
  } else if (const auto* tour_control = std::get_if<ControlTour>(&operation)) {
    for (const std::string& sale : tour_sales_[tour_control->tour]) {
      begin_control(sales_.at(sale), tour_control->action, step_);
    }
  }
  return step_;
}

void Checker::check_operation(const Operation& operation, Step start,
                              const OperationResult& result) {
  ++step_;
  if (const auto* control = std::get_if<ControlSale>(&operation);
      control != nullptr && control->action == SaleAction::kDelete &&
      result.status == Status::kInvalidState) {
    --sales_.at(control->sale).possible_deletion_count;
  }
  if (std::holds_alternative<CreateTour>(operation) ||
      std::holds_alternative<EditTour>(operation)) {
    return tours_.end_edit(start, result.status);
  }
  check_hold_result(operation, start, result);
  if (!context_.has_lost_data) {
    std::visit(
        [&](const auto& request) {
          // A run with a tour checks the tour's operations itself.
          if constexpr (requires { this->check_result(request, start, result); }) {
            check_result(request, start, result);
          }
        },
        operation);
  } else {
    check_result_after_loss(operation, start, result);
  }
}

void Checker::check_result_after_loss(const Operation& operation, Step start,
                                      const OperationResult& result) {
  if (const auto* read = std::get_if<ReadSale>(&operation);
      read != nullptr && result.status == Status::kOk &&
      !sales_.at(read->sale).delete_requested.is_known()) {
    check_granted_count(sales_.at(read->sale), start, std::get<SaleReading>(result.value));
  } else if (const auto* lookup = std::get_if<LookUpKey>(&operation)) {
    SaleHistory& sale = sales_.at(lookup->sale);
    const auto* state = std::get_if<ClaimState>(&result.value);
    const bool is_voided = state != nullptr && state->status == HoldStatus::kVoided;
    check_void_after_loss(sale, sale.keys.get_or_create_value(lookup->key), start,
                          is_voided ? Status::kVoided : result.status);
  }
}

void Checker::check_void_after_loss(const SaleHistory& sale, KeyHistory& key, Step start,
                                    Status status) {
  // A shard erases the voids of a deleted sale, which a restored root can list again.
  const bool is_live = status == Status::kOk || status == Status::kGranted ||
                       status == Status::kWaitlisted ||
                       (status == Status::kNoSeat && sale.possible_deletion_count == 0);
  require(!is_live || !key.voided.is_known_before(start) || context_.may_forget_changes(),
          "a void is forgotten: {}/{} got {}", sale.name, key.key, status);
  if (status == Status::kVoided) {
    key.voided.record_step(step_);
  }
}

void Checker::check_hold_result(const Operation& operation, Step start,
                                const OperationResult& result) {
  const std::string* sale = find_sale_name(operation);
  if (sale == nullptr || !has_holds(sales_.at(*sale).settings)) {
    return;
  }
  if (const auto* change = std::get_if<ChangeHold>(&operation)) {
    holds_.check_change(sales_.at(change->sale), *change, start, result);
  } else if (const auto* voiding = std::get_if<VoidKey>(&operation);
             voiding != nullptr && result.status == Status::kConfirmed) {
    holds_.check_change(sales_.at(voiding->sale),
                        {voiding->sale, voiding->key, HoldAction::kRelease}, start, result);
  } else if (const auto* lookup = std::get_if<LookUpKey>(&operation)) {
    holds_.check_lookup(sales_.at(lookup->sale), lookup->key, start, result);
  } else if (const auto* page = std::get_if<SeatPage>(&result.value);
             page != nullptr && !context_.has_lost_data &&
             !std::get<ListSeats>(operation).is_unsold_only) {
    const auto& request = std::get<ListSeats>(operation);
    holds_.check_page(sales_.at(request.sale), request, start, *page);
  }
}

void Checker::check_sale_change(const SaleRecord& record) {
  ++step_;
  if (context_.has_lost_data) {
    return;
  }
  SaleHistory& sale = sales_.at(record.name);
  record_sale_id(sale, record.id);
  sale.created.record_step(step_);
  if (record.has_alarm_fired) {
    // The record of a deleted sale may lack its settings.
    record_sell_out(sale, record.state == SaleState::kDeleted
                              ? std::nullopt
                              : std::optional(record.settings.capacity - record.added_count));
    if (!sale.alarm.is_known()) {
      check_winners_informed(sale);
    }
    sale.alarm.record_step(step_);
  }
  holds_.record_offered_position(sale, record.offered_position);
  // No client sees a gateway's copy of a seal, so a root can lose it undetected if that gateway
  // restarts before any shard has the last block.
  if (context_.may_lose_seal && record.state == SaleState::kSealed) {
    require(sale.requested_capacities.contains(record.settings.capacity - record.added_count),
            "{} is sealed with the impossible capacity {}", sale.name, record.settings.capacity);
    return;
  }
  // A gateway's copy may be arbitrarily stale.
  check_record(sale, 1, record);
}

void Checker::check_grant_count(const std::string& sale, SeatCount granted) {
  ++step_;
  if (!context_.has_lost_data) {
    record_granted_count(sales_.at(sale), granted);
  }
}

// Without faults, the first alarm waits until each winner's reply has ended or timed out.
void Checker::check_winners_informed(const SaleHistory& sale) const {
  const Scenario& scenario = context_.scenario;
  if (scenario.mode != Mode::kNoFaults || scenario.has_voids) {
    return;
  }
  SeatCount seat_count = 0;
  for (const KeyHistory* key : sale.keys.list_values()) {
    const bool has_ended = key->exposed.is_known() || key->abandoned.is_known() ||
                           context_.get_time() - key->claim_time >= kDeliveryTimeout;
    seat_count += key->grant && has_ended ? key->grant->quantity : 0;
  }
  // The last seats can be too few for their claim.
  require(seat_count + sale.max_min_quantity > sale.min_capacity.get_value(),
          "the alarm of {} came after {} of {} seats", sale.name, seat_count,
          sale.min_capacity.get_value());
}

void Checker::check_result(const CreateSale& request, Step start, const OperationResult& result) {
  SaleHistory& sale = sales_.at(request.sale);
  require(result.status != Status::kUnknownSale, "create of {} got unknown_sale", sale.name);
  if (check_common_status(sale, start, result.status)) {
    return;
  }
  if (result.status == Status::kSaleExists) {
    require(request.settings != sale.settings || sale.has_edit || sale.delete_requested.is_known(),
            "create of {} with equal settings got sale_exists", sale.name);
    check_state(sale, start, std::get<SaleConflict>(result.value).state.value());
    return;
  }
  const auto& record = get_value<SaleRecord>(result, "create");
  require(sale.requested_capacities.contains(request.settings.capacity),
          "create of {} with other settings succeeded", sale.name);
  require(!sale.deleted.is_known_before(start), "the name {} is reused", sale.name);
  check_record(sale, start, record);
}

void Checker::check_result(const EditSale& request, Step start, const OperationResult& result) {
  SaleHistory& sale = sales_.at(request.sale);
  if (check_common_status(sale, start, result.status)) {
    return;
  }
  if (result.status == Status::kInvalidState) {
    const auto& conflict = std::get<SaleConflict>(result.value);
    check_state(sale, start, conflict.state.value());
    require(conflict.field != SettingsField::kCapacity || !is_unfinished(*conflict.state) ||
                request.edit.capacity < conflict.settings.capacity,
            "{} refused an increase of its capacity", sale.name);
    require(conflict.field != SettingsField::kHoldSeconds || conflict.state == SaleState::kClosed,
            "{} refused an edit of hold_seconds", sale.name);
    return;
  }
  const auto& record = get_value<SaleRecord>(result, "edit");
  require(!sale.opened.is_known_before(start) || record.settings.capacity >= request.edit.capacity,
          "the capacity of {} is {} after an edit", sale.name, record.settings.capacity);
  check_record(sale, start, record);
  if (request.edit.hold_seconds && sale.opened.is_known_before(start)) {
    sale.edited_hold_seconds = *request.edit.hold_seconds;
    sale.hold_edit.record_step(step_);
  }
  if (request.edit.closes_at) {
    sale.closing_edit.record_step(step_);
  }
  context_.statistics.record_event(request.edit.capacity
                                       ? (record.added_count > 0 ? "edit.added" : "edit.capacity")
                                   : request.edit.hold_seconds      ? "edit.hold_seconds"
                                   : request.edit.waitlist_capacity ? "edit.waitlist_capacity"
                                                                    : "edit.closes_at");
}

void Checker::check_result(const ControlSale& request, Step start, const OperationResult& result) {
  SaleHistory& sale = sales_.at(request.sale);
  if (is_toggle(request.action)) {
    end_toggle(sale, start, step_, result.status);
  }
  if (check_common_status(sale, start, result.status)) {
    return;
  }
  if (result.status == Status::kInvalidState) {
    const bool has_alarm = sale.alarm.is_known_before(start);
    const bool is_closed = sale.closed.is_known_before(start);
    require(request.action != SaleAction::kDelete ||
                !(has_holds(sale.settings) ? has_alarm && is_closed : has_alarm || is_closed),
            "delete of the finished sale {} got invalid_state", sale.name);
    check_state(sale, start, std::get<SaleConflict>(result.value).state.value());
    return;
  }
  if (request.action == SaleAction::kDelete) {
    require(result.status == Status::kOk, "delete of {} got {}", sale.name, result.status);
    check_state(sale, start, SaleState::kDeleted);
    return;
  }
  if (const auto* record = std::get_if<SaleRecord>(&result.value)) {
    require(request.action == SaleAction::kOpen
                ? record->state != SaleState::kScheduled
                : request.action == SaleAction::kClose && !is_unfinished(*record),
            "a control of {} has no reading, and the state {}", sale.name,
            format_sale_state(record->state));
    return check_record(sale, start, *record);
  }
  const auto& reading = get_value<SaleReading>(result, "sale control");
  check_reading(sale, start, reading);
  require(request.action != SaleAction::kOpen || reading.state != SaleState::kScheduled,
          "{} is scheduled after open", sale.name);
  require(request.action != SaleAction::kClose ||
              (has_holds(sale.settings) ? reading.state == SaleState::kClosed
                                        : sale.is_finished_before(kNoStep)),
          "{} is {} after close", sale.name, format_sale_state(reading.state));
}

// Precondition: every sale of the tour has opened, and none is created during the request.
void Checker::check_result(const ControlTour& request, Step start, const OperationResult& result) {
  for (const std::string& name : tour_sales_.at(request.tour)) {
    SaleHistory& sale = sales_.at(name);
    if (is_toggle(request.action)) {
      end_toggle(sale, start, step_, result.status);
    } else if (request.action == SaleAction::kDelete && result.status == Status::kOk) {
      check_state(sale, start, SaleState::kDeleted);
    }
  }
}

void Checker::check_result(const ResolveSale& request, Step start, const OperationResult& result) {
  SaleHistory& sale = sales_.at(request.sale);
  if (!check_common_status(sale, start, result.status)) {
    check_record(sale, start, get_value<SaleRecord>(result, "resolve"));
  }
}

void Checker::check_result(const ReadSale& request, Step start, const OperationResult& result) {
  SaleHistory& sale = sales_.at(request.sale);
  if (!check_common_status(sale, start, result.status)) {
    check_reading(sale, start, get_value<SaleReading>(result, "read"));
  }
}

void Checker::check_result(const ListSales& /*request*/, Step start,
                           const OperationResult& result) {
  if (result.status == Status::kUnavailable || result.status == Status::kOverloaded) {
    return;
  }
  const auto& records = get_value<std::vector<SaleRecord>>(result, "list");
  for (auto& entry : sales_) {
    const auto record = std::find_if(records.begin(), records.end(), [&](const SaleRecord& other) {
      return other.name == entry.first;
    });
    const bool is_listed = record != records.end();
    if (!check_common_status(entry.second, start, is_listed ? Status::kOk : Status::kUnknownSale)) {
      check_record(entry.second, start, *record);
    }
  }
}

void Checker::check_result(const LookUpKey& request, Step start, const OperationResult& result) {
  SaleHistory& sale = sales_.at(request.sale);
  if (!check_common_status(sale, start, result.status)) {
    check_key_result(sale, sale.keys.get_or_create_value(request.key), start, result);
  }
}

void Checker::check_result(const ChangeHold& request, Step start, const OperationResult& result) {
  SaleHistory& sale = sales_.at(request.sale);
  const bool is_hold_refusal =
      result.status >= Status::kReleased && result.status <= Status::kHoldMismatch;
  if (!check_common_status(sale, start, result.status) && !is_hold_refusal) {
    check_key_result(sale, sale.keys.get_or_create_value(request.key), start, result);
  }
}

void Checker::check_key_result(SaleHistory& sale, KeyHistory& key, Step start,
                               const OperationResult& result) {
  const auto* state = std::get_if<ClaimState>(&result.value);
  if (result.status == Status::kVoided ||
      (state != nullptr && state->status == HoldStatus::kVoided)) {
    require(key.void_requested.is_known(), "{}/{} is voided without a request", sale.name, key.key);
    key.voided.record_step(step_);
  } else if (result.status == Status::kNoSeat) {
    require(!key.granted.is_known_before(start), "stale lookup: {}/{} holds a seat", sale.name,
            key.key);
  } else if (result.status == Status::kNoSeatFinal) {
    require(!key.granted.is_known(), "{}/{} holds a seat and got a final no_seat", sale.name,
            key.key);
    key.refused.record_step(step_);
    key.refused_position.record_step(step_);
  } else {
    if (state != nullptr && state->status == HoldStatus::kConfirmed) {
      key.confirmed.record_step(step_);
    }
    require(!key.voided.is_known_before(start), "void is not final: a lookup of {}/{} found a seat",
            sale.name, key.key);
    if (!has_holds(sale.settings)) {
      record_grant(sale, key, get_value<ClaimResult>(result, "lookup"));
    } else if (get_value<ClaimState>(result, "lookup").position == 0) {
      record_grant(
          sale, key,
          {Status::kGranted, state->quantity, state->seats.at(0).get_value(), state->granted_at});
    }
  }
}

void Checker::check_result(const VoidKey& request, Step start, const OperationResult& result) {
  SaleHistory& sale = sales_.at(request.sale);
  if (check_common_status(sale, start, result.status)) {
    return;
  }
  KeyHistory& key = sale.keys.get_or_create_value(request.key);
  if (request.is_conditional && result.status == Status::kConfirmed) {
    require(key.claimed.is_known() && !key.voided.is_known_before(start),
            "the void of {}/{} got confirmed for a key without seats", sale.name, key.key);
    return;
  }
  require(result.status == Status::kOk && key.void_requested.is_known(), "void of {}/{} got {}",
          sale.name, request.key, result.status);
  key.voided.record_step(step_);
  const auto* grant = std::get_if<ClaimResult>(&result.value);
  if (grant != nullptr && grant->quantity > 0 && grant->status != Status::kWaitlisted) {
    require(sale.settings.hold_seconds != 0 || key.admin_void_requested.is_known(),
            "a client's void took the confirmed seat of {}/{}", sale.name, key.key);
    record_grant(sale, key, *grant);
  } else {
    require(!key.granted.is_known_before(start), "void of {}/{} did not return its seat", sale.name,
            key.key);
  }
}

void Checker::check_result(const ListSeats& request, Step start, const OperationResult& result) {
  SaleHistory& sale = sales_.at(request.sale);
  if (check_common_status(sale, start, result.status)) {
    return;
  }
  SeatPage page = get_value<SeatPage>(result, "seat page");
  // The HoldChecker has the other rows.
  if (request.is_waitlist || request.is_unsold_only || request.statuses != kEveryHoldStatus) {
    return;
  }
  std::erase_if(page.rows, [](const SeatRow& row) { return row.hold && row.hold->position != 0; });
  require(page.rows.size() <= request.limit, "a page of {} exceeds its limit", sale.name);
  SeatCount last_seat = request.after;
  for (const SeatRow& row : page.rows) {
    const SeatCount seat = row.seat.get_value();
    require(request.is_gaps_only ? seat > last_seat : seat == last_seat + 1,
            "a page of {} lists seat {} after {}", sale.name, row.seat, last_seat);
    require(!request.is_gaps_only || row.delivery != DeliveryState::kAcknowledged,
            "the gap report of {} lists the acknowledged seat {}", sale.name, row.seat);
    last_seat = seat;
    check_row(sale, start, row);
  }
  if (page.next_after) {
    // Added seats have no first grant, and only a sale with a waitlist has them.
    const bool may_have_added_seats =
        sale.settings.waitlist_capacity > 0 && last_seat >= sale.min_capacity.get_value();
    require(*page.next_after > request.after &&
                (request.is_gaps_only || may_have_added_seats ? *page.next_after >= last_seat
                                                              : *page.next_after == last_seat),
            "a page of {} ends at seat {} with next_after {}", sale.name, last_seat,
            *page.next_after);
  } else {
    const SeatCount granted = sale.granted_count.get_value_before(start);
    require(request.is_gaps_only || last_seat >= granted,
            "the ledger of {} ends at seat {}, expected at least {}", sale.name, last_seat,
            granted);
  }
}

void Checker::check_row(SaleHistory& sale, Step start, const SeatRow& row) {
  sale.prefetch_owners_after(row.seat.get_value());
  KeyHistory& key = sale.keys.get_or_create_value(row.key);
  record_seat(sale, key, row.seat.get_value(),
              row.hold && is_returned(row.hold->status) &&
                  sale.may_decline_seat(key, row.seat.get_value()));
  require(!key.grant || key.grant->granted_at == row.granted_at,
          "granted_at of seat {} of {} differs from the reply", row.seat, sale.name);
  require(row.delivery != DeliveryState::kGap || !key.exposed.is_known_before(start),
          "seat {} of {} was written and is listed as a gap", row.seat, sale.name);
  require(row.delivery != DeliveryState::kAcknowledged || key.acknowledged.is_known(),
          "seat {} of {} was never written and is listed as acknowledged", row.seat, sale.name);
  require(row.is_voided ? key.void_requested.is_known() : !key.voided.is_known_before(start),
          "seat {} of {} is listed with is_voided {}", row.seat, sale.name, row.is_voided);
}

void Checker::check_reading(SaleHistory& sale, Step start, const SaleReading& reading) {
  record_sale_id(sale, reading.sale_id);
  const SeatCount capacity = reading.settings.capacity - reading.added_count;
  check_capacity(sale, start, reading.state, capacity);
  require((reading.added_count == 0 ? reading.granted <= capacity : reading.granted == capacity) &&
              reading.gaps + reading.unconfirmed <= reading.granted,
          "a read of {} has capacity {}, granted {}, gaps {} and unconfirmed {}", sale.name,
          reading.settings.capacity, reading.granted, reading.gaps, reading.unconfirmed);
  const SeatCount count = reading.granted - reading.gaps;
  const SeatCount start_count = sale.exposed_count.get_value_before(start);
  require(count >= start_count, "stale read: count of {} is {}, but {} were acknowledged before it",
          sale.name, count, start_count);
  require(count - reading.unconfirmed <= sale.acknowledged_count,
          "early read: count of {} is {} with {} unconfirmed, but only {} are acknowledged",
          sale.name, count, reading.unconfirmed, sale.acknowledged_count);
  require(count >= sale.read_count.get_value_before(start), "count of {} fell from {} to {}",
          sale.name, sale.read_count.get_value_before(start), count);
  check_granted_count(sale, start, reading);
  require(reading.state != SaleState::kSoldOut || reading.granted == capacity,
          "{} is sold out with {} of {} granted", sale.name, reading.granted,
          reading.settings.capacity);

  if (has_holds(sale.settings)) {
    holds_.check_reading(sale, start, reading);
  }
  sale.read_count.raise_value(step_, count);
  record_granted_count(sale, reading.granted);
  check_state(sale, start, reading.state);
  if (reading.state == SaleState::kClosed) {
    require(reading.granted == sale.granted_count.get_value(),
            "{} closed with {} granted, but seat {} exists", sale.name, reading.granted,
            sale.granted_count.get_value());
    sale.final_granted = reading.granted;
  }
  if (reading.gaps > 0) {
    context_.statistics.record_event("read.with_gaps");
  }
  if (reading.unconfirmed > 0) {
    context_.statistics.record_event("read.with_unconfirmed");
  }
}

void Checker::check_record(SaleHistory& sale, Step start, const SaleRecord& record) {
  record_sale_id(sale, record.id);
  if (record.state != SaleState::kDeleted) {
    check_capacity(sale, start, get_seat_state(record),
                   record.settings.capacity - record.added_count);
  }
  check_state(sale, start, get_seat_state(record));
}

// After the opening, the capacity only increases, until the last seat.
void Checker::check_capacity(SaleHistory& sale, Step start, SaleState state, SeatCount capacity) {
  require(sale.requested_capacities.contains(capacity) &&
              capacity >= sale.min_capacity.get_value_before(start),
          "{} is reported with the stale or impossible capacity {}", sale.name, capacity);
  if (state == SaleState::kSealed || state == SaleState::kSoldOut) {
    record_sell_out(sale, capacity);
  } else if (state != SaleState::kScheduled) {
    require(capacity <= sale.settings.capacity, "the capacity of {} fell from {} to {}", sale.name,
            capacity, sale.settings.capacity);
    sale.min_capacity.raise_value(step_, capacity);
  }
}

// Checks that the sale can have had `state` at some step from `start` until now.
void Checker::check_state(SaleHistory& sale, Step start, SaleState state) {
  bool is_allowed = !sale.deleted.is_known_before(start);
  switch (state) {
    case SaleState::kScheduled:
      is_allowed &= sale.settings.opens_at && !sale.opened.is_known_before(start) &&
                    !sale.is_finished_before(start);
      break;
    case SaleState::kOpen:
      is_allowed &= sale.allows_pause_state(false, start) && !sale.is_finished_before(start);
      record_open(sale);
      break;
    case SaleState::kPaused:
      is_allowed &= sale.allows_pause_state(true, start) && !sale.is_finished_before(start);
      break;
    case SaleState::kSealed:
      is_allowed &= !sale.alarm.is_known_before(start);
      record_sell_out(sale);
      break;
    case SaleState::kSoldOut:
      is_allowed &= !sale.closed.is_known_before(start);
      record_sell_out(sale);
      sale.alarm.record_step(step_);
      break;
    case SaleState::kClosed:
      record_close(sale);
      break;
    case SaleState::kDeleted:
      is_allowed =
          sale.delete_requested.is_known() &&
          (sale.close_requested.is_known() ||
           has_time_passed(sale.settings.closes_at, get_root_wall_time_()) ||
           (!has_holds(sale.settings) && sale.requested_count >= sale.min_capacity.get_value()));
      sale.deleted.record_step(step_);
      break;
    case SaleState::kFailed:
      is_allowed = false;
      break;
  }
  require(is_allowed, "{} is reported in the stale or impossible state {} ({})", sale.name,
          format_sale_state(state), static_cast<int>(state));
}

}  // namespace tallytree::simulation
