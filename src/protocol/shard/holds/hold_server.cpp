#include "protocol/shard/holds/hold_server.h"

#include <algorithm>
#include <utility>

#include "protocol/shard/state/hold_queries.h"

namespace tallytree {
namespace {

// The work of one batch, for all sales together. Applying it takes about a millisecond.
constexpr SeatCount kBatchIndexCount = kStreamWindow;
constexpr std::size_t kBatchSaleCount = 256;
// A void of a key without a record stores a new key. It also fences a claim that got kMemoryFull,
// so a shard at its memory budget accepts it until such keys take this many bytes.
constexpr std::uint64_t kUnknownVoidAllowance = std::uint64_t{4} << 20U;

std::optional<KeyRecord> find_allocated_record(const Ledger& ledger, ByteView key) {
  const auto record = ledger.find_record(key);
  return record && record->first_index < ledger.get_allocated_length() ? record : std::nullopt;
}

bool is_confirmed(const Ledger& ledger, const KeyRecord& record) {
  return record.first_index < ledger.logged_block_length &&
         get_hold_status(ledger, record.first_index) == HoldStatus::kConfirmed &&
         !ledger.is_voided(record.key);
}

bool has_returns(const Ledger& ledger, const StreamPrefix& prefix) {
  return ledger.holds ? ledger.holds->get_returns().has_prefix(prefix) : prefix.length == 0;
}

// Returns the answer to an applied `action` that has left the key in `state`.
Status get_action_status(HoldAction action, const ClaimState& state, WallTime expires_at) {
  const HoldStatus status = state.status;
  if (action == HoldAction::kConfirm) {
    // Without hold_seconds, a seat is confirmed at once and has no expires_at.
    return status == HoldStatus::kConfirmed && state.expires_at.value_or(expires_at) == expires_at
               ? Status::kOk
               : find_hold_refusal(status).value_or(Status::kHoldMismatch);
  }
  return status == HoldStatus::kConfirmed ? Status::kConfirmed
         : status == HoldStatus::kVoided  ? Status::kVoided
                                          : Status::kOk;
}

}  // namespace

void HoldServer::append_void(const SaleServer& sale, const Origin& origin, ByteView key,
                             std::optional<ByteView> actor) {
  if (!is_valid_key(key)) {
    throw DecodeError("void request has an invalid key");
  }
  if (const Ledger& ledger = sale.get_ledger();
      context_.is_memory_full && context_.unknown_void_size >= kUnknownVoidAllowance &&
      !ledger.find_record(key) && !ledger.is_voided(key)) {
    context_.combiners.send_answer(origin, {Status::kMemoryFull});
    return;
  }
  // A scheduled sale has no keys, and its settings can still change.
  const SaleRecord& record = sale.get_record();
  const bool uses_holds = has_holds(record.settings) && record.state != SaleState::kScheduled;
  if (uses_holds) {
    if (!admit_return(origin, sale.get_ledger().find_record(key))) {
      return;
    }
    enable_holds(sale);
  }
  context_.entries.push_origin(origin);
  const WallTime time = replica_.get_clock().estimate_time(context_.now);
  if (actor && uses_holds) {
    append_command(record.id, VoidClaim{key});
    context_.entries.append_continuation(TimedVoid{record.id, key, *actor, time});
  } else if (actor) {
    context_.entries.append_urgent(TimedVoid{record.id, key, *actor, time});
  } else {
    context_.entries.append_urgent(
        ClientVoid{record.id, key, time, kMaxUnknownVoidCount / record.shard_count,
                   record.settings.hold_seconds != 0 && record.state != SaleState::kScheduled});
  }
}

bool HoldServer::admit_return(const Origin& origin, const std::optional<KeyRecord>& record) {
  if (record && !return_budget_.reserve_seats(record->quantity)) {
    context_.combiners.send_answer(origin, {Status::kOverloaded});
    return false;
  }
  return true;
}

bool HoldServer::needs_barrier(const SaleServer& sale, const HoldRequest& request) {
  return !find_allocated_record(sale.get_ledger(), request.key);
}

bool HoldServer::handle_request(const SaleServer& sale, const Origin& origin,
                                const HoldRequest& request) {
  if (!is_valid_key(request.key) || request.action > HoldAction::kRelease) {
    throw DecodeError("hold request has an invalid key or action");
  }
  const SaleRecord& record = sale.get_record();
  if (!has_holds(record.settings)) {
    // The barrier has confirmed the record, unless the key has a seat and the settings are final.
    context_.combiners.send_answer(origin, {Status::kNoHolds});
    return true;
  }
  // The entry of such a confirmation would follow a barrier, and so escape the limit on the log's
  // queue. A scheduled sale has no seats, but can have voided keys.
  if (request.is_probe() || record.state == SaleState::kScheduled ||
      (request.action == HoldAction::kConfirm && needs_barrier(sale, request))) {
    return false;
  }
  if (request.action == HoldAction::kRelease &&
      !admit_return(origin, sale.get_ledger().find_record(request.key))) {
    return true;
  }
  enable_holds(sale);
  pending_changes_.push_back({origin, request.expires_at});
  append_command(record.id, request.action == HoldAction::kConfirm
                                ? HoldCommand(ConfirmClaim{request.key, request.expires_at})
                                : HoldCommand(ReleaseClaim{request.key}));
  return true;
}

void HoldServer::answer_probe(const SaleServer& sale, const Origin& origin, ByteView key,
                              HoldAction action) {
  // A block that has arrived since the barrier is ordered after a confirmation.
  const Status served_status = action != HoldAction::kConfirm     ? Status::kVersionConflict
                               : sale.get_ledger().is_voided(key) ? Status::kVoided
                                                                  : Status::kNoSeat;
  context_.changes.send_answer(origin, find_allocated_record(sale.get_ledger(), key)
                                           ? Answer{served_status}
                                           : sale.look_up_key(key));
}

std::uint64_t HoldServer::handle_requests(const SaleServer& sale, const Origin& origin,
                                          std::span<const HoldRequest> requests) {
  const Ledger& ledger = sale.get_ledger();
  boost::container::static_vector<HashedKey, kMaxRequestRunCount> keys;
  for (const HoldRequest& request : requests) {
    keys.push_back({&ledger.hash_key, request.key});
  }
  hash_claim_keys({keys.data(), keys.size()});
  for (const HashedKey& key : keys) {
    ledger.keys.prefetch_key(key.key_hash);
  }
  for (const HashedKey& key : keys) {
    ledger.keys.prefetch_record(key.key_hash);
  }
  ChangeRecords command{requests.front().action};
  command.records.reserve(requests.size());
  std::uint64_t other_requests = 0;
  for (unsigned index = 0; index < requests.size(); ++index) {
    const auto record = ledger.keys.find_key(keys[index].key_hash, keys[index].key);
    // An expires_at never changes once it exists, so this check need not wait for the commit.
    if (!record || record->first_index >= ledger.get_allocated_length() ||
        (command.action == HoldAction::kConfirm &&
         find_expiry_time(ledger, record->first_index) != requests[index].expires_at)) {
      other_requests |= create_mask(index, 1);
      continue;
    }
    if (requests[index].is_probe()) {
      // A key stays served, so this answer needs no quorum.
      context_.combiners.send_answer(origin.advance_by(index), {Status::kVersionConflict});
      continue;
    }
    if (command.action == HoldAction::kRelease && !admit_return(origin.advance_by(index), record)) {
      continue;
    }
    command.records.push_back({record->first_index, record->quantity});
    pending_changes_.push_back({origin.advance_by(index), requests[index].expires_at, *record,
                                ledger.create_grant(sale.get_id(), *record)});
  }
  if (!command.records.empty()) {
    enable_holds(sale);
    append_command(sale.get_id(), std::move(command));
  }
  return other_requests;
}

void HoldServer::answer_lookup(const SaleServer& sale, const Origin& origin, ByteView key) {
  if (const auto record = has_holds(sale.get_record().settings)
                              ? find_allocated_record(sale.get_ledger(), key)
                              : std::nullopt) {
    // One barrier can release so many lookups that encoding their seats would stall the leader.
    if (record->quantity * sizeof(SeatNumber) > Downlink::kMaxSmallBodySize &&
        !(context_.combiners.has_answer_capacity(origin.link) &&
          context_.changes.has_answer_capacity())) {
      return context_.combiners.send_answer(origin, {Status::kOverloaded});
    }
    const Bytes body = encode(describe_claim(sale.get_ledger(), *record));
    context_.changes.send_answer(origin, {.status = Status::kOk, .body = body});
  } else {
    context_.changes.send_answer(origin, sale.look_up_key(key));
  }
}

void HoldServer::handle_applied_operation(const HoldOperation& operation) {
  const HoldCommand command = decode<TimedHoldCommand>(operation.command).command;
  if (const auto* confirmation = std::get_if<ConfirmClaim>(&command)) {
    answer_changes(operation.sale_id, HoldAction::kConfirm, 1, confirmation->key);
    return;
  }
  if (const auto* release = std::get_if<ReleaseClaim>(&command)) {
    answer_changes(operation.sale_id, HoldAction::kRelease, 1, release->key);
  } else if (const auto* change = std::get_if<ChangeRecords>(&command)) {
    answer_changes(operation.sale_id, change->action, change->records.size());
  } else if (std::holds_alternative<AdvanceTimersWithOfferTime>(command) ||
             std::holds_alternative<AssignSeats>(command)) {
    --unapplied_count_;
  }
  if (const auto entry = progress_.find(operation.sale_id);
      entry != progress_.end() && std::holds_alternative<AdvanceTimersWithOfferTime>(command)) {
    entry->second.may_offer = false;
  }
  handle_change(operation.sale_id);
}

std::vector<SalePrefix> HoldServer::list_assignments() const {
  std::vector<SalePrefix> prefixes;
  for (const auto& [sale_id, ledger] : state_.get_ledgers()) {
    if (const auto entry = progress_.find(sale_id); entry != progress_.end()) {
      prefixes.push_back({sale_id, entry->second.proposed_assignments});
    } else if (ledger->holds) {
      prefixes.push_back({sale_id, ledger->holds->get_data().assignments});
    }
  }
  return prefixes;
}

std::vector<SaleServer*> HoldServer::handle_join_reply(const JoinReply& reply) {
  for (const auto& [sale_id, ledger] : state_.get_ledgers()) {
    // The ledger exists, so find_sale does not change the map.
    if (const SaleServer* sale = ledger->holds ? sales_.find_sale(sale_id) : nullptr) {
      enable_holds(*sale);
    }
  }
  for (auto& [sale_id, progress] : progress_) {
    progress.reported_assignment_count = 0;
    progress.reported_return_count = progress.logged_return_count = 0;
    handle_change(sale_id);
  }
  std::vector<SaleServer*> contradicted_sales;
  for (const auto& [sale_id, returns, logged_assignment_count] : reply.streams) {
    SaleServer* sale = sales_.find_sale(sale_id);
    if (sale == nullptr || (returns.length == 0 && logged_assignment_count == 0)) {
      continue;
    }
    const HoldLedger* holds = sale->get_ledger().holds.get();
    if (holds == nullptr || !holds->get_returns().has_prefix(returns) ||
        holds->get_data().assignments.length < logged_assignment_count) {
      contradicted_sales.push_back(sale);
      continue;
    }
    Progress& progress = progress_.at(sale_id);
    progress.reported_assignment_count = logged_assignment_count;
    progress.reported_return_count = progress.logged_return_count = returns.length;
  }
  for (const auto& [sale_id, returns] : reply.reported_returns) {
    SaleServer* sale = sales_.find_sale(sale_id);
    if (sale != nullptr && !has_returns(sale->get_ledger(), returns)) {
      contradicted_sales.push_back(sale);
    }
  }
  return contradicted_sales;
}

bool HoldServer::handle_assignments(const SaleServer& sale, const AssignmentRun& run) {
  Progress& progress = enable_holds(sale);
  progress.logged_return_count = std::max(progress.logged_return_count, run.logged_return_count);
  handle_change(run.sale_id);
  StreamPrefix& proposed = progress.proposed_assignments;
  if (run.assignments.empty() || run.first_assignment + run.assignments.size() <= proposed.length) {
    return true;
  }
  if (run.first_assignment > proposed.length ||
      run.assignments.back().index >= sale.get_ledger().get_allocated_length()) {
    return false;
  }
  const auto known_count = static_cast<std::ptrdiff_t>(proposed.length - run.first_assignment);
  AssignSeats command{proposed.length,
                      {run.assignments.begin() + known_count, run.assignments.end()}};
  for (const Assignment& assignment : command.assignments) {
    proposed.append_item(assignment.get_item());
  }
  queued_assignments_.emplace_back(run.sale_id, std::move(command));
  return true;
}

TimePoint HoldServer::flush() {
  const TimePoint now = context_.now;
  prober_.record_answers(now);
  commit_prober_.record_commits(replica_.get_applied_index(), now);
  const GatewayEvidence& gateways = context_.combiners.get_gateway_evidence();
  clock_.record_gateway(gateways.ready_time, now);
  clock_.record_degradation(gateways.throttle_time);
  clock_.advance_time(now);
  announcements_.advance_version(gateways.directory_version,
                                 [this](SaleId sale_id) { handle_change(sale_id); });
  for (; !changed_sales_.empty(); changed_sales_.erase(changed_sales_.begin())) {
    update_sale(*changed_sales_.begin());
  }
  while (const auto sale_id = root_.get_return_window().find_ready_stream()) {
    update_sale(*sale_id);
  }
  const TimePoint probe_time = has_running_timers() ? send_probes() : kNever;
  return std::min(probe_time, propose_batch());
}

TimePoint HoldServer::send_probes() {
  // A tick of 0 changes no state.
  const auto propose_probe = [this] {
    return replica_.propose_command(encode(ShardOperation(RootTick{})));
  };
  return std::min(prober_.send_probe(context_.now),
                  commit_prober_.send_probe(context_.now, propose_probe));
}

void HoldServer::update_sale(SaleId sale_id) {
  const auto entry = progress_.find(sale_id);
  if (entry == progress_.end()) {
    return;
  }
  const HoldLedger* holds = find_holds(sale_id);
  if (holds == nullptr) {
    root_.get_return_window().remove_stream(sale_id);
  }
  const SaleServer* sale = sales_.find_used_sale(sale_id);
  if (sale == nullptr) {
    timers_.remove_sale(sale_id);
    announcements_.remove_sale(sale_id);
    progress_.erase(entry);
  } else if (holds != nullptr) {
    report_streams(sale_id, *holds, entry->second);
    const SaleRecord& record = sale->get_record();
    const bool can_offer = is_unfinished(record);
    announcements_.record_sale(record);
    timers_.update_sale(
        sale_id, {.is_paused = is_paused(record),
                  .has_unstarted_timers =
                      holds->has_unstarted_timers(announcements_.get_position(sale_id), can_offer),
                  .remaining_time = holds->find_remaining_time(can_offer),
                  .hold_duration = record.settings.hold_seconds * 1s,
                  .awaits_event = holds->has_unstarted_timers(record.offered_position, can_offer),
                  .has_backlog = holds->has_timer_backlog()});
  }
}

bool HoldServer::has_late_offer(const SaleRecord& record) const {
  const auto entry =
      record.state == SaleState::kClosed ? progress_.find(record.id) : progress_.end();
  return entry != progress_.end() && entry->second.may_offer;
}

HoldServer::Progress& HoldServer::enable_holds(const SaleServer& sale) {
  const SaleRecord& record = sale.get_record();
  const auto [entry, is_new] = progress_.try_emplace(record.id);
  Progress& progress = entry->second;
  if (const HoldLedger* holds = is_new ? sale.get_ledger().holds.get() : nullptr) {
    progress.proposed_assignments = holds->get_data().assignments;
    progress.hold_seconds = holds->get_data().hold_seconds;
  }
  if (std::exchange(progress.hold_seconds, record.settings.hold_seconds) !=
      record.settings.hold_seconds) {
    append_command(record.id, EnableHolds{record.settings.hold_seconds});
  }
  return progress;
}

void HoldServer::set_block_hold(const SaleServer& sale, const Block& block) {
  enable_holds(sale);
  const SaleRecord& record = sale.get_record();
  Ledger& ledger = state_.create_ledger(record.id, record.hash_key);
  const LedgerIndex index = block.range.first_index;
  if (!sale.is_next_block(block)) {
    return;
  }
  const std::uint32_t hold_seconds = get_block_hold_seconds(record, block.first_seat);
  // The offers of a waitlist set their own values, but index 0 must have one.
  if (index == 0 || (!is_position_number(block.first_seat) &&
                     ledger.get_hold_seconds(index - 1) != hold_seconds)) {
    ledger.set_hold_seconds(index, hold_seconds);
    append_command(record.id, SetBlockHold{index, hold_seconds});
  }
}

void HoldServer::append_command(SaleId sale_id, HoldCommand command) {
  const raft::GroupClock& clock = replica_.get_clock();
  // An expiry is irreversible, so one wrong clock must not advance it.
  const WallTime time = std::holds_alternative<AdvanceTimersWithOfferTime>(command)
                            ? clock.get_confirmed_time(context_.now)
                            : clock.estimate_time(context_.now);
  const Bytes encoded = encode(TimedHoldCommand{time, std::move(command)});
  context_.entries.append_urgent(HoldOperation{sale_id, encoded});
}

void HoldServer::answer_changes(SaleId sale_id, HoldAction action, std::size_t count,
                                ByteView key) {
  const SaleServer* sale = sales_.find_used_sale(sale_id);
  for (; count > 0; --count, pending_changes_.pop_front()) {
    const auto& [origin, expires_at, record, grant] = pending_changes_.front();
    if (sale == nullptr) {
      context_.combiners.send_answer(origin, {Status::kUnknownSale});
    } else if (key.empty() && action == HoldAction::kConfirm &&
               !is_position_number(grant.first_seat) && is_confirmed(sale->get_ledger(), record)) {
      context_.changes.send_answer(origin, {Status::kOk, grant});
    } else {
      answer_change(*sale, origin, key.empty() ? record.key : key, action, expires_at);
    }
  }
}

void HoldServer::answer_change(const SaleServer& sale, const Origin& origin, ByteView key,
                               HoldAction action, WallTime expires_at) {
  const Ledger& ledger = sale.get_ledger();
  const auto record = ledger.find_record(key);
  if (!record || record->first_index >= ledger.logged_block_length) {
    // A block that has arrived since is ordered after this request.
    const Status status = sale.look_up_key(key).status;
    context_.changes.send_answer(origin, {status == Status::kGranted ? Status::kNoSeat : status});
    return;
  }
  const ClaimState state = describe_claim(ledger, *record);
  const Status status = get_action_status(action, state, expires_at);
  const Bytes body = status == Status::kOk ? encode(state) : Bytes();
  context_.changes.send_answer(origin, {.status = status, .body = body});
}

const HoldLedger* HoldServer::find_holds(SaleId sale_id) const {
  const SaleServer* sale = sales_.find_used_sale(sale_id);
  return sale == nullptr || sale->is_suspect() || sale->get_record().state >= SaleState::kDeleted
             ? nullptr
             : sale->get_ledger().holds.get();
}

void HoldServer::report_streams(SaleId sale_id, const HoldLedger& holds, Progress& progress) {
  const HoldLedger::Data& data = holds.get_data();
  ReturnReport report{sale_id, data.assignments.length, progress.reported_return_count};
  const std::uint64_t end = root_.get_return_window().update_stream(
      sale_id,
      {progress.logged_return_count, progress.reported_return_count,
       std::min(holds.get_returns().get_length(), progress.logged_return_count + kStreamWindow)});
  for (; progress.reported_return_count < end; ++progress.reported_return_count) {
    report.returns.push_back(holds.get_returns().get_return(progress.reported_return_count).number);
  }
  if (std::exchange(progress.reported_assignment_count, data.assignments.length) !=
          data.assignments.length ||
      !report.returns.empty()) {
    root_.send_message(report);
  }
}

TimePoint HoldServer::propose_batch() {
  if (unapplied_count_ > 0 || (queued_assignments_.empty() && !timers_.has_due_sale())) {
    return kNever;
  }
  const TimePoint now = context_.now;
  if (now < next_batch_time_) {
    return next_batch_time_;
  }
  for (std::size_t count = 0; count < kBatchIndexCount && !queued_assignments_.empty();
       queued_assignments_.pop_front()) {
    auto& [sale_id, command] = queued_assignments_.front();
    count += command.assignments.size();
    append_command(sale_id, std::move(command));
    ++unapplied_count_;
  }
  const auto due_sales = timers_.take_due_sales(kBatchSaleCount);
  for (const auto& [sale_id, service_time, extension] : due_sales) {
    if (find_holds(sale_id) != nullptr) {
      const SaleServer& sale = *sales_.find_used_sale(sale_id);
      const bool can_offer = is_unfinished(sale.get_record());
      enable_holds(sale).may_offer = can_offer;
      const AdvanceTimers advance{
          std::chrono::ceil<std::chrono::microseconds>(service_time).count(),
          (clock_.get_pending_time() + extension) / 1us, announcements_.get_position(sale_id),
          static_cast<SeatCount>(kBatchIndexCount / due_sales.size()), can_offer};
      append_command(sale_id,
                     AdvanceTimersWithOfferTime{advance, replica_.get_clock().estimate_time(now)});
      ++unapplied_count_;
    }
  }
  next_batch_time_ = now + 2 * kRaftInterval;
  return next_batch_time_;
}

}  // namespace tallytree
