#include "protocol/shard/holds/hold_request_server.h"

#include "base/bit_mask.h"
#include "protocol/shard/state/hold_queries.h"

namespace tallytree {
namespace {

// A void of a key without a record stores a new key. It also fences a claim that got kMemoryFull,
// so a shard at its memory budget accepts it until such keys take this many bytes.
constexpr std::uint64_t kUnknownVoidAllowance = std::uint64_t{4} << 20U;

// Returns the record of `key` if its block is applied or proposed, unless the key is declined.
std::optional<KeyRecord> find_allocated_record(const SaleServer& sale, ByteView key) {
  const auto record = sale.get_ledger().find_record(key);
  return record && record->first_index < sale.get_proposed_length() &&
                 !sale.is_declined(record->first_index)
             ? record
             : std::nullopt;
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

bool accepts_record_changes(const SaleServer& sale) {
  const Ledger& ledger = sale.get_ledger();
  return ledger.holds && !ledger.is_deletion_prepared && !sale.is_suspect() &&
         sale.get_record().state != SaleState::kFailed;
}

}  // namespace

void HoldRequestServer::append_void(SaleServer& sale, const Origin& origin, ByteView key,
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
    sale.get_holds().enable_holds(record, context_.entries);
  }
  context_.entries.push_origin(origin);
  const WallTime time = estimate_time();
  if (actor && uses_holds) {
    context_.entries.append_urgent(ReturnVoidedSeats{record.id, key, time});
    context_.entries.append_continuation(AdminVoid{record.id, key, *actor, time});
  } else if (actor) {
    context_.entries.append_urgent(AdminVoid{record.id, key, *actor, time});
  } else {
    context_.entries.append_urgent(
        ClientVoid{record.id, key, time, kMaxUnknownVoidCount / record.shard_count,
                   record.settings.hold_seconds != 0 && record.state != SaleState::kScheduled});
  }
}

bool HoldRequestServer::admit_return(const Origin& origin, const std::optional<KeyRecord>& record) {
  if (record && !return_budget_.reserve_seats(record->quantity)) {
    context_.combiners.send_answer(origin, {Status::kOverloaded});
    return false;
  }
  return true;
}

bool HoldRequestServer::needs_barrier(const SaleServer& sale, const HoldRequest& request) {
  return !find_allocated_record(sale, request.key);
}

bool HoldRequestServer::handle_request(SaleServer& sale, const Origin& origin,
                                       const HoldRequest& request) {
  if (!is_valid_request(request)) {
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
  sale.get_holds().enable_holds(record, context_.entries);
  pending_changes_.push_back({origin, request.expires_at});
  if (request.action == HoldAction::kConfirm) {
    context_.entries.append_urgent(ConfirmKey{record.id, request.key, request.expires_at});
  } else {
    context_.entries.append_urgent(ReleaseKey{record.id, request.key, estimate_time()});
  }
  return true;
}

void HoldRequestServer::answer_probe(const SaleServer& sale, const Origin& origin, ByteView key,
                                     HoldAction action) {
  // A block that has arrived since the barrier is ordered after a confirmation.
  const Status served_status = action != HoldAction::kConfirm     ? Status::kVersionConflict
                               : sale.get_ledger().is_voided(key) ? Status::kVoided
                                                                  : Status::kNoSeat;
  context_.changes.send_answer(
      origin, find_allocated_record(sale, key) ? Answer{served_status} : sale.look_up_key(key));
}

void HoldRequestServer::answer_lookup(const SaleServer& sale, const Origin& origin, ByteView key) {
  if (const auto record =
          has_holds(sale.get_record().settings) ? find_allocated_record(sale, key) : std::nullopt) {
    // One barrier can release so many lookups that encoding their seats would stall the leader.
    if (record->quantity * sizeof(SeatNumber) > Downlink::kMaxSmallBodySize &&
        !(context_.combiners.has_answer_capacity(origin.link) &&
          context_.changes.has_answer_capacity())) {
      return context_.combiners.send_answer(origin, {Status::kOverloaded});
    }
    body_.clear();
    append_encoded(body_, describe_claim(sale.get_ledger(), *record));
    context_.changes.send_answer(origin, {.status = Status::kOk, .body = body_});
  } else {
    context_.changes.send_answer(origin, sale.look_up_key(key));
  }
}

[[gnu::flatten]] std::uint64_t HoldRequestServer::handle_requests(
    const Origin& origin, std::span<const HoldRequest> requests) {
  std::size_t count = 0;
  for (unsigned index = 0; index < requests.size(); ++index) {
    if (const SaleTable::Entry* entry = sales_.find_entry(requests[index].sale_id)) {
      entry->server->prefetch_for_claim();
      prefetch_address(&entry->record->state);
      entry->ledger->prefetch_keys();
      entry->ledger->prefetch_blocks();
      keys_[count] = {&entry->ledger->keys.get_hash_key(), requests[index].key};
      lookups_[count].index = index;
      lookups_[count].sale = entry->server.get();
      lookups_[count++].ledger = entry->ledger;
    }
  }
  hash_claim_keys({keys_.data(), count});
  const std::span lookups(lookups_.data(), count);
  for (const HashedKey* key = keys_.data(); RecordLookup & lookup : lookups) {
    lookup.steps.prefetch_bucket(lookup.ledger->keys, *key++);
  }
  for (RecordLookup& lookup : lookups) {
    lookup.steps.prefetch_chunk();
  }
  for (RecordLookup& lookup : lookups) {
    lookup.steps.prefetch_record();
  }
  for (auto& [index, sale, ledger, steps, record] : lookups) {
    record = steps.find_record().value_or(KeyRecord{ledger->get_allocated_length()});
    if (record.first_index < ledger->last_block.range.first_index) {
      ledger->blocks.prefetch_anchor(record.first_index);
    }
  }
  for (const auto& [index, sale, ledger, steps, record] : lookups) {
    if (record.first_index < ledger->last_block.range.first_index) {
      ledger->blocks.prefetch_block(record.first_index);
    }
  }

  std::uint64_t other_requests = create_mask(0, requests.size());
  for (const auto& [index, sale, ledger, steps, record] : lookups) {
    if (record.first_index >= ledger->get_allocated_length() || !accepts_record_changes(*sale)) {
      continue;
    }
    if (const Block block = ledger->find_block(record.first_index);
        !ledger->is_declined(block, record.get_range()) &&
        log_record_change(origin.advance_by(index), requests[index], *ledger, record, block)) {
      other_requests &= ~create_mask(index, 1);
    }
  }
  return other_requests;
}

bool HoldRequestServer::log_record_change(const Origin& origin, const HoldRequest& request,
                                          const Ledger& ledger, const KeyRecord& record,
                                          const Block& block) {
  if (request.action == HoldAction::kConfirm) {
    // An expires_at never changes once it exists, so this check need not wait for the commit.
    if ((is_position_number(block.first_seat)
             ? find_expiry_time(ledger, record.first_index)
             : compute_expiry_time(block.granted_at,
                                   ledger.get_hold_seconds(record.first_index))) !=
        request.expires_at) {
      return false;
    }
    context_.entries.append_urgent(ConfirmRecord{request.sale_id, record.get_range()});
    pending_changes_.emplace_result([&] {
      return PendingChange{origin, request.expires_at, record.key,
                           ledger.create_grant(request.sale_id, record, block)};
    });
  } else if (request.is_probe()) {
    // A key keeps its block, so this answer needs no quorum.
    context_.combiners.send_answer(origin, {Status::kVersionConflict});
  } else if (admit_return(origin, record)) {
    context_.entries.append_urgent(
        ReleaseRecord{request.sale_id, record.get_range(), estimate_time()});
    pending_changes_.push_back({origin, 0, record.key});
  }
  return true;
}

void HoldRequestServer::answer_confirmation(const ConfirmRecord& operation, const Ledger* ledger) {
  const PendingChange& change = pending_changes_.front();
  const IndexRange range = operation.range;
  if (ledger == nullptr) {
    context_.combiners.send_answer(change.origin, {Status::kUnknownSale});
  } else if (!is_position_number(change.grant.first_seat) &&
             get_hold_status(*ledger, range.first_index) == HoldStatus::kConfirmed &&
             ledger->find_voided_index(range) == range.get_end()) {
    context_.changes.send_answer(change.origin, {Status::kOk, change.grant});
  } else {
    answer_record(change, *ledger,
                  {range.first_index, static_cast<Quantity>(range.count), change.key},
                  HoldAction::kConfirm);
  }
  pending_changes_.pop_front();
}

void HoldRequestServer::answer_change(const ReleaseRecord& operation, const SaleServer* sale) {
  const PendingChange change = take_pending_change();
  if (sale == nullptr) {
    return context_.combiners.send_answer(change.origin, {Status::kUnknownSale});
  }
  const IndexRange range = operation.range;
  answer_record(change, sale->get_ledger(),
                {range.first_index, static_cast<Quantity>(range.count), change.key},
                HoldAction::kRelease);
}

HoldRequestServer::PendingChange HoldRequestServer::take_pending_change() {
  const PendingChange change = pending_changes_.front();
  pending_changes_.pop_front();
  return change;
}

void HoldRequestServer::answer_key(const SaleServer* sale, ByteView key, HoldAction action) {
  const PendingChange change = take_pending_change();
  if (sale == nullptr) {
    return context_.combiners.send_answer(change.origin, {Status::kUnknownSale});
  }
  const Ledger& ledger = sale->get_ledger();
  if (const auto record = ledger.find_record(key);
      record && record->first_index < ledger.get_allocated_length() &&
      !ledger.is_declined(record->first_index)) {
    answer_record(change, ledger, *record, action);
  } else {
    context_.changes.send_answer(change.origin, {sale->look_up_key(key).status});
  }
}

[[gnu::noinline]] void HoldRequestServer::answer_record(const PendingChange& change,
                                                        const Ledger& ledger,
                                                        const KeyRecord& record,
                                                        HoldAction action) {
  const ClaimState state = describe_claim(ledger, record);
  const Status status = get_action_status(action, state, change.expires_at);
  body_.clear();
  if (status == Status::kOk) {
    append_encoded(body_, state);
  }
  context_.changes.send_answer(change.origin, {.status = status, .body = body_});
}

}  // namespace tallytree
