#include "simulation/gateway_host.h"

#include <array>
#include <set>
#include <utility>

namespace tallytree::simulation {
namespace {

// Covers the flush delay on a fast clock.
constexpr Duration kDeadlineTolerance = 10 * NodeHost::kMaxFlushDelay;
// The retry_after_ms of docs/api.md.
constexpr Duration kRetryAfter = 50ms;

std::string_view get_operation_name(const Operation& operation) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"create", "control", "resolve", "read", "list", "lookup", "void", "page", "edit", "hold",
       "create_tour", "edit_tour", "control_tour", "resolve_tour", "read_tour", "list_tours",
       "void_list"});
  static constexpr auto kActionNames =
      std::to_array<std::string_view>({"pause", "resume", "close", "delete", "open"});
  const auto* control = std::get_if<ControlSale>(&operation);
  return control == nullptr ? kNames.at(operation.index())
                            : kActionNames.at(static_cast<std::size_t>(control->action));
}

template <typename Request>
std::string format_arguments(const Request& request) {
  if constexpr (requires { request.sale + request.key; }) {
    return request.sale + "/" + request.key;
  } else if constexpr (requires { request.sale; }) {
    return request.sale;
  } else {
    return "";
  }
}

std::string format_result(const OperationResult& result) {
  if (const auto* reading = std::get_if<SaleReading>(&result.value)) {
    return fmt::format("{}, granted {}, gaps {}, unconfirmed {}", format_sale_state(reading->state),
                       reading->granted, reading->gaps, reading->unconfirmed);
  }
  if (const auto* state = std::get_if<ClaimState>(&result.value)) {
    return fmt::format("{}, position {}, seats [{}]", format_hold_status(state->status),
                       state->position, fmt::join(state->seats, " "));
  }
  return std::string(get_status_name(result.status));
}

// Returns nullptr unless `operation` is a creation, edit, control, confirmation or release.
const std::string* find_changed_sale(const Operation& operation) {
  return std::visit(
      [](const auto& request) -> const std::string* {
        if constexpr (
            requires {
              request.sale;
              request.expected_version;
            } ||
            requires { request.expires_at; }) {
          return &request.sale;
        }
        return nullptr;
      },
      operation);
}

std::uint64_t sum_start_terms(const Operation& operation, const Context& context) {
  if (std::holds_alternative<CreateTour>(operation) ||
      std::holds_alternative<EditTour>(operation) ||
      std::holds_alternative<ControlTour>(operation)) {
    return context.sum_root_terms();
  }
  return find_changed_sale(operation) == nullptr ? 0 : context.sum_terms();
}

// The Checker numbers every sale's seats from 1, so these remove the offset of first_seat.
void remove_offset(ClaimResult& result, SeatCount offset) {
  result.seat -= result.status != Status::kWaitlisted && result.quantity > 0 ? offset : 0;
}

void remove_offset(OperationResult& result, SeatCount offset, bool is_waitlist) {
  if (auto* claim = std::get_if<ClaimResult>(&result.value)) {
    remove_offset(*claim, offset);
  } else if (auto* state = std::get_if<ClaimState>(&result.value)) {
    for (SeatNumber& seat : state->seats) {
      seat = seat - offset;
    }
  } else if (auto* page = std::get_if<SeatPage>(&result.value)) {
    for (SeatRow& row : page->rows) {
      row.seat = row.seat - (is_waitlist ? 0 : offset);
      if (row.hold && row.hold->offered_seat != 0) {
        row.hold->offered_seat = row.hold->offered_seat - offset;
      }
    }
    if (page->next_after && !is_waitlist) {
      *page->next_after -= offset;
    }
  }
}

SeatCount get_seat_offset(const Checker& checker, const Operation& operation) {
  const std::string* sale = find_sale_name(operation);
  return sale == nullptr ? 0 : checker.get_sales().at(*sale).settings.first_seat - 1;
}

}  // namespace

GatewayHost::GatewayHost(Context& context, const TreeConfig& config, Checker& checker)
    : NodeHost(context, config), checker_(checker) {}

std::unique_ptr<ProtocolNode> GatewayHost::create_node() {
  auto gateway =
      std::make_unique<Gateway>(get_config(), *this, get_context().scenario.filter_limits);
  gateway->set_client_handler(replacement_handler_ ? *replacement_handler_ : *this);
  port_ = gateway.get();
  filtered_claim_count_ = 0;
  processes_.emplace_back();
  return gateway;
}

void GatewayHost::replace_client_handler(std::shared_ptr<ClientHandler> handler) {
  replacement_handler_ = std::move(handler);
  if (port_ != nullptr) {
    port_->set_client_handler(*replacement_handler_);
  }
}

void GatewayHost::call_port(const std::function<void(ClientPort&, TimePoint now)>& call) {
  if (is_running()) {
    call(*port_, get_local_time());
    request_flush();
  }
}

SharedSegment GatewayHost::map_shared_memory(std::uint64_t id, std::size_t size) {
  Context& context = get_context();
  auto& segment =
      context.shared_segments[{get_id().index / context.scenario.gateways_per_host, id}];
  if (!segment.expired()) {
    context.statistics.record_event("filter.shared");
    return {segment.lock()};
  }
  const auto bytes = std::make_shared<std::vector<char>>(size);
  std::shared_ptr<char> memory(bytes, bytes->data());
  segment = memory;
  return {memory};
}

void GatewayHost::handle_exit(bool is_drained) {
  port_ = nullptr;
  processes_.back().has_failed = !is_drained;
  records_.clear();
  expired_tokens_.clear();
  for (const auto& [token, callback] : std::exchange(change_reads_, {})) {
    callback({Status::kUnavailable});
  }
  const std::map<RequestToken, Request> writes(std::make_move_iterator(pending_writes_.begin()),
                                               std::make_move_iterator(pending_writes_.end()));
  pending_writes_.clear();
  for (const auto& [token, request] : writes) {
    // The process can fail between a write and its report_delivery call.
    const bool is_written = get_context().random.draw_chance(50);
    if (is_written) {
      checker_.record_write(request.claim, &processes_.back());
    }
    request.claim_callback(is_written ? Status::kGranted : Status::kUnavailable);
  }
  for (const std::optional<Request>& request : std::exchange(pending_requests_, {})) {
    if (request && request->claim_callback) {
      checker_.check_claim(request->claim, {.status = Status::kUnavailable});
      request->claim_callback(Status::kUnavailable);
    } else if (request) {
      request->operation->callback({Status::kUnavailable});
    }
  }
}

void GatewayHost::submit_claim(const Claim& claim, ClaimCallback callback,
                               std::shared_ptr<ClientConnection> connection) {
  const RequestToken token = ++last_token_;
  get_context().trace_event("{} #{} claims {}/{} x{}", get_id(), token, claim.sale, claim.key,
                            claim.quantity);
  pending_requests_.emplace_back(
      Request{get_active_time(), checker_.begin_claim(claim), std::move(callback),
              open_batch_ ? open_batch_->connection : std::move(connection), nullptr,
              get_context().scenario.has_tour ? get_context().sum_terms() : 0});
  add_input_cost(get_context().scenario.cpu_costs.gateway_claim);
  const bool has_default =
      claim.options.waitlist != pending_requests_.back()->claim.sale->is_in_tour;
  submit_element(KeyAction::kClaim,
                 {.sale = claim.sale,
                  .key = claim.key,
                  .quantity = claim.quantity,
                  .min_quantity = claim.options.min_quantity,
                  .waitlist = has_default ? std::nullopt : std::optional(claim.options.waitlist)});
  request_flush();
}

void GatewayHost::submit_element(KeyAction action, BatchElement element) {
  if (!open_batch_) {
    port_->submit_batch(last_token_, {action, {&element, 1}}, get_local_time());
    return;
  }
  open_batch_->action = action;
  element.sale = *open_batch_->sales.emplace(element.sale).first;
  element.key = open_batch_->keys.emplace_back(element.key);
  open_batch_->elements.push_back(element);
}

void GatewayHost::submit_as_batch(const std::function<void()>& submit_requests) {
  Context& context = get_context();
  const RequestToken first_token = last_token_ + 1;
  const OpenBatch& batch = open_batch_.emplace(OpenBatch{});
  submit_requests();
  if (std::set(batch.keys.begin(), batch.keys.end()).size() < batch.keys.size()) {
    context.statistics.record_event("batch.duplicate");
  }
  if (batch.sales.size() > 1) {
    context.statistics.record_event("batch.many_sales");
  }
  if (batch.keys.size() > kMaxRequestRunCount) {
    context.statistics.record_event("batch.large");
  }
  if (batch.action == KeyAction::kClaim && has_client_faults_ && !last_fallible_token_ &&
      context.random.draw_chance(context.scenario.departure_percent)) {
    context.statistics.record_event("batch.client_left");
    post_action(context.random.draw_skewed_duration(20ms),
                [connection = batch.connection] { connection->is_closed = true; });
  }
  if (has_client_faults_ && !last_fallible_token_ &&
      context.random.draw_chance(context.scenario.departure_percent)) {
    post_action(context.random.draw_skewed_duration(250ms),
                [this, first_token, last_token = last_token_] {
                  expire_requests(first_token, last_token);
                });
  }
  port_->submit_batch(first_token, {batch.action, batch.elements}, get_local_time());
  open_batch_.reset();
  request_flush();
}

void GatewayHost::expire_requests(RequestToken first_token, RequestToken last_token) {
  for (RequestToken token = first_token; token <= last_token; ++token) {
    if (token < get_first_pending_token() ||
        !pending_requests_[token - get_first_pending_token()]) {
      continue;
    }
    get_context().statistics.record_event("batch.expired");
    if (pending_requests_[get_request_index(token)]->operation) {
      complete_operation(token, {Status::kUnavailable});
    } else {
      complete_claim(token, {.status = Status::kUnavailable});
    }
    expired_tokens_.insert(token);
  }
}

void GatewayHost::submit_operation(const Operation& operation, OperationCallback callback) {
  const RequestToken token = ++last_token_;
  get_context().trace_event(
      "{} #{} requests {} {}", get_id(), token, get_operation_name(operation),
      std::visit([](const auto& request) { return format_arguments(request); }, operation));
  pending_requests_.emplace_back(
      Request{.start_time = get_active_time(),
              .operation = std::make_unique<StartedOperation>(StartedOperation{
                  checker_.begin_operation(operation), operation, std::move(callback),
                  sum_start_terms(operation, get_context())})});
  if (const auto* lookup = std::get_if<LookUpKey>(&operation)) {
    submit_element(KeyAction::kLookUp, {lookup->sale, lookup->key});
  } else if (const auto* change = std::get_if<ChangeHold>(&operation)) {
    submit_element(get_key_action(*change),
                   {.sale = change->sale, .key = change->key, .expires_at = change->expires_at});
  } else if (const auto* page = std::get_if<ListSeats>(&operation);
             page != nullptr && page->after > 0 && !page->is_waitlist) {
    ListSeats request = *page;
    request.after += get_seat_offset(checker_, operation);
    port_->submit_operation(token, request, get_local_time());
  } else {
    port_->submit_operation(token, operation, get_local_time());
  }
  request_flush();
}

void GatewayHost::read_changes(const ReadChanges& operation, OperationCallback callback) {
  change_reads_.emplace(next_change_token_, std::move(callback));
  port_->submit_operation(next_change_token_--, operation, get_local_time());
  request_flush();
}

void GatewayHost::set_availability_required(bool is_required) {
  last_fallible_token_ =
      is_required ? std::optional(last_fallible_token_.value_or(last_token_)) : std::nullopt;
}

void GatewayHost::check_deadlines() const {
  if (!pending_requests_.empty()) {
    require(get_active_time() - pending_requests_.front()->start_time <=
                kRequestTimeout + kDeadlineTolerance,
            "{} did not complete request #{} within {}", get_id(), get_first_pending_token(),
            kRequestTimeout);
  }
}

bool GatewayHost::is_idle() const {
  return pending_requests_.empty() && pending_writes_.empty() && expired_tokens_.empty();
}

bool GatewayHost::has_alarm_fired(const std::string& sale) const {
  const auto found = records_.find(sale);
  return found != records_.end() && found->second.has_alarm_fired;
}

SeatCount GatewayHost::get_offered_position(const std::string& sale) const {
  const auto found = records_.find(sale);
  return found == records_.end() ? 0 : found->second.offered_position;
}

std::size_t GatewayHost::get_request_index(RequestToken token) const {
  const std::size_t index = token - get_first_pending_token();
  require(index < pending_requests_.size() && pending_requests_[index],
          "{} uses request #{} after its completion", get_id(), token);
  // Requests mostly complete in the order of their tokens.
  if (index + kPrefetchDistance < pending_requests_.size()) {
    if (const auto& request = pending_requests_[index + kPrefetchDistance];
        request && request->claim.key != nullptr) {
      request->claim.key->prefetch_claim_members();
      prefetch_address(request->connection.get());
    }
  }
  return index;
}

GatewayHost::Request GatewayHost::take_request(RequestToken token, Status status) {
  check_deadlines();
  Request request = *std::exchange(pending_requests_[get_request_index(token)], std::nullopt);
  while (!pending_requests_.empty() && !pending_requests_.front()) {
    pending_requests_.pop_front();
  }
  // A node that has resent a claim after a fault hides its customer_limit.
  const bool may_hide_limit = get_context().scenario.mode != Mode::kNoFaults &&
                              status == Status::kUnavailable && request.claim.sale != nullptr &&
                              request.claim.sale->is_in_tour &&
                              (get_context().scenario.has_single_fault() ||
                               get_context().sum_terms() != request.start_term_sum) &&
                              checker_.get_tours().may_exceed_limits(*request.claim.key);
  const bool has_failed =
      (status == Status::kUnavailable && !may_hide_limit) ||
      (status == Status::kOverloaded && get_context().scenario.mode != Mode::kOverload);
  require(token <= last_fallible_token_.value_or(token) || !has_failed,
          "no progress: request #{} at {} got {}", token, get_id(), status);
  return request;
}

bool GatewayHost::is_claim_awaited(RequestToken token) const {
  if (token > last_token_ || expired_tokens_.contains(token)) {
    return change_reads_.contains(token);
  }
  const auto& connection = pending_requests_[get_request_index(token)]->connection;
  return !connection || !connection->is_closed;
}

void GatewayHost::complete_claim(RequestToken token, const ClaimResult& result) {
  if (expired_tokens_.erase(token) > 0) {
    if (result.status == Status::kGranted) {
      port_->report_delivery(result.delivery, false);
    } else if ((result.status == Status::kSoldOut || result.status == Status::kClosed) &&
               get_status().filtered_claim_count > filtered_claim_count_) {
      ++filtered_claim_count_;
    }
    return;
  }
  Context& context = get_context();
  context.trace_event("{} #{} gets {}, seat {} x{}", get_id(), token, result.status, result.seat,
                      result.quantity);
  std::uint64_t*& counter = status_counters_.at(static_cast<std::uint8_t>(result.status));
  if (counter == nullptr) {
    counter = &context.statistics.counts[fmt::format("claim.{}", result.status)];
  }
  ++*counter;
  Request request = take_request(token, result.status);
  max_claim_latency_ = std::max(max_claim_latency_, get_active_time() - request.start_time);
  const bool is_filtered =
      (result.status == Status::kSoldOut || result.status == Status::kClosed) &&
      get_status().filtered_claim_count > filtered_claim_count_;
  if (is_filtered) {
    ++filtered_claim_count_;
    require(records_.at(request.claim.sale->name).state != SaleState::kDeleted,
            "{} answers from a filter of {} after it has seen the deletion", get_id(),
            request.claim.sale->name);
    context.statistics.record_event(result.status == Status::kSoldOut ? "filter.sold_out"
                                                                      : "filter.closed");
  }
  ClaimResult renumbered = result;
  remove_offset(renumbered, request.claim.sale->settings.first_seat - 1);
  checker_.check_claim(request.claim, renumbered, is_filtered);
  if (ClientConnection* connection = request.connection.get()) {
    if (connection->has_grant && result.status == Status::kSoldOut) {
      context.statistics.record_event("batch.sold_out_in_part");
    } else if (connection->has_grant && result.status == Status::kUnavailable) {
      context.statistics.record_event("batch.failed_in_part");
    }
    connection->has_grant = connection->has_grant || result.status == Status::kGranted;
  }
  if (result.status != Status::kGranted) {
    if (request.connection) {
      request.connection->retry_after =
          std::max<Duration>(kRetryAfter, result.retry_after_ms * 1ms);
    }
    request.claim_callback(result.status);
    return;
  }

  pending_writes_.emplace(token, std::move(request));
  Random& random = context.random;
  const bool is_stalled = has_client_faults_ && random.draw_chance(context.scenario.stall_percent);
  if (!is_stalled && random.draw_chance(30)) {
    finish_write(token, result.delivery);
    return;
  }
  post_action(random.draw_duration(0ns, is_stalled ? 900ms : kMaxFlushDelay),
              [this, token, delivery = result.delivery] { finish_write(token, delivery); });
}

void GatewayHost::complete_claims(RequestToken token, ElementMask elements,
                                  std::span<const ClaimResult> results) {
  const std::uint64_t previous_count = filtered_claim_count_;
  ClientHandler::complete_claims(token, elements, results);
  require(filtered_claim_count_ == previous_count ||
              get_status().filtered_claim_count == filtered_claim_count_,
          "{} counts a filtered claim that it has not answered", get_id());
}

void GatewayHost::finish_write(RequestToken token, const Delivery& delivery) {
  Context& context = get_context();
  const auto entry = pending_writes_.find(token);
  const Request request = std::move(entry->second);
  pending_writes_.erase(entry);
  const bool is_closed = request.connection && request.connection->is_closed;
  if (!is_closed &&
      (!has_client_faults_ || !context.random.draw_chance(context.scenario.departure_percent))) {
    context.trace_event("{} #{} is written", get_id(), token);
    checker_.record_write(request.claim, &processes_.back());
    port_->report_delivery(delivery, true);
    request.claim_callback(Status::kGranted);
    return;
  }
  if (context.scenario.stall_percent > 0 && context.random.draw_chance(20)) {
    context.trace_event("{} #{} is partly written", get_id(), token);
    checker_.record_write(request.claim, nullptr);
  } else {
    context.trace_event("{} #{} has lost its client", get_id(), token);
    checker_.record_departure(request.claim);
    port_->report_delivery(delivery, false);
  }
  request.claim_callback(std::nullopt);
}

void GatewayHost::complete_operation(RequestToken token, const OperationResult& result) {
  if (const auto read = change_reads_.extract(token)) {
    return read.mapped()(result);
  }
  if (expired_tokens_.erase(token) > 0) {
    return;
  }
  get_context().trace_event("{} #{} gets {}", get_id(), token, format_result(result));
  // The reply to an `open` or `close` lacks its counts only where a read may fail.
  const bool lacks_counts = std::holds_alternative<SaleRecord>(result.value) &&
                            std::holds_alternative<ControlSale>(
                                pending_requests_[get_request_index(token)]->operation->operation);
  if (lacks_counts) {
    get_context().statistics.record_event("control.without_counts");
  }
  const auto request =
      take_request(token, lacks_counts ? Status::kUnavailable : result.status).operation;
  get_context().statistics.record_event(
      fmt::format("{}.{}", get_operation_name(request->operation), result.status));
  OperationResult renumbered = result;
  if (result.status == Status::kIndeterminate && find_sale_name(request->operation) == nullptr) {
    // A new leader gets the request again, and its first copy may have taken effect.
    const bool is_resent = get_context().scenario.has_single_fault() &&
                           request->start_term_sum != 0 &&
                           get_context().sum_root_terms() != request->start_term_sum;
    require(token <= last_fallible_token_.value_or(token) || is_resent,
            "request #{} for a tour got {}", token, result.status);
    renumbered.status = Status::kUnavailable;
  } else if (result.status == Status::kIndeterminate) {
    const std::string* sale = find_changed_sale(request->operation);
    // Only a failover resends a request. A single fault needs no new leader for that.
    require(sale != nullptr && (token <= last_fallible_token_.value_or(token) ||
                                get_context().scenario.has_single_fault() ||
                                get_context().sum_terms() != request->start_term_sum ||
                                checker_.get_sales().at(*sale).delete_requested.is_known()),
            "request #{} at {} got {} without a cause", token, get_id(), result.status);
    if (const auto* change = std::get_if<ChangeHold>(&request->operation)) {
      // Only a void hides the effect of its first copy.
      const KeyHistory* key = checker_.get_sales().at(*sale).keys.find_value(change->key);
      require(key != nullptr && key->void_requested.is_known(), "{}/{} got {} without a void",
              *sale, change->key, result.status);
    }
    renumbered.status = Status::kUnavailable;
  }
  const auto* page = std::get_if<ListSeats>(&request->operation);
  remove_offset(renumbered, get_seat_offset(checker_, request->operation),
                page != nullptr && page->is_waitlist);
  checker_.check_operation(request->operation, request->start, renumbered);
  request->callback(renumbered);
}

void GatewayHost::handle_sale_change(const SaleRecord& record) {
  get_context().trace_event("{} sees {} at version {}: {}", get_id(), record.name, record.version,
                            format_sale_state(record.state));
  SaleRecord& known = records_[record.name];
  require(get_context().has_lost_data ||
              (record.version > known.version && record.has_alarm_fired >= known.has_alarm_fired),
          "{} sees version {} of {} after version {}", get_id(), record.version, record.name,
          known.version);
  known = record;
  checker_.check_sale_change(record);
}

bool GatewayHost::needs_grants() const {
  constexpr RequestToken kRequestsPerToggle = 16;
  return requires_grants_ || (last_token_ / kRequestsPerToggle + get_id().index) % 2 == 0;
}

void GatewayHost::handle_grant_update() {
  if (const GrantTable* grants = find_grants()) {
    for (const auto& [name, record] : records_) {
      checker_.check_grant_count(name, grants->get_granted(record.id));
    }
  }
}

}  // namespace tallytree::simulation
