#include "protocol/shard/leader/sale_server.h"

#include <boost/container_hash/hash.hpp>
#include <limits>
#include <vector>

#include "protocol/shard/state/ledger_memory.h"

namespace tallytree {
namespace {

// Reached only while the root is unavailable for longer than combiners keep their requests.
constexpr std::size_t kMaxWaitingClaimCount = 1'000'000;
constexpr LedgerIndex kEndOfLedger(std::numeric_limits<SeatCount>::max());

const Ledger& get_empty_ledger() {
  static const Ledger kLedger({});
  return kLedger;
}

// Identifies a key in FailedAttempts where only its ledger index is known.
std::uint64_t hash_ledger_index(SaleId sale_id, LedgerIndex index) {
  return boost::hash_value(std::pair(sale_id.get_value(), index.get_value()));
}

SeatNumber get_last_number(const Block& block) { return block.first_seat + block.range.count - 1; }

}  // namespace

SaleServer::SaleServer(LeaderContext& context, const SaleRecord& record, const TourRecord* tour,
                       const Ledger* ledger)
    : context_(context),
      record_(record),
      ledger_(ledger != nullptr ? ledger : &get_empty_ledger()),
      id_(record.id),
      proposed_length_(ledger_->get_allocated_length()),
      last_number_(get_last_number(ledger_->last_block)),
      tour_(tour),
      holds_(*ledger_),
      deliveries_(record.id, *ledger_, context.entries, context.receipts, context.term,
                  context.start_time) {
  if (proposed_length_ < ledger_->keys.get_length()) {
    mark_busy();
  }
}

void SaleServer::handle_created_ledger(const Ledger& ledger) {
  ledger_ = &ledger;
  deliveries_.replace_ledger(ledger);
}

bool SaleServer::is_drained() const {
  return record_.state != SaleState::kPaused
             ? !awaits_last_block()
             : (proposed_seat_count_ == 0 &&
                ledger_->get_allocated_length() == ledger_->keys.get_length());
}

std::uint64_t SaleServer::compute_pending_memory_size() const {
  const LedgerIndex end =
      is_sealed(record_.state) ? record_.final_lengths[context_.shard] : ledger_->keys.get_length();
  return (proposed_seat_count_ + (end - std::min(end, ledger_->get_allocated_length()))) *
         get_index_memory_size(record_.settings);
}

bool SaleServer::try_leave_busy_sales() {
  is_busy_ = compute_pending_memory_size() > 0 || !duplicates_.empty() ||
             !postponed_claims_.empty() || !revocations_.empty();
  return !is_busy_;
}

void SaleServer::mark_busy() {
  if (!is_busy_) {
    is_busy_ = true;
    context_.busy_sales.push_back(id_);
  }
}

bool SaleServer::validate_claim(const ClaimRequest& claim, std::uint64_t shard_hash) const {
  if (!is_valid_key(claim.key) || claim.options.min_quantity == 0 ||
      claim.quantity < claim.options.min_quantity ||
      claim.quantity > record_.settings.max_quantity) {
    throw DecodeError("claim has an invalid key, quantity or min_quantity");
  }
  return select_shard(shard_hash, record_.shard_count) == context_.shard;
}

bool SaleServer::try_log_claim(const ClaimRequest& claim, ClaimHashes hashes) {
  if (record_.state != SaleState::kOpen || is_suspect_ || ledger_->is_deletion_prepared ||
      has_postponed_claims_ || context_.is_memory_full ||
      context_.memory_headroom - get_memory_size(claim) <= context_.lookup_headroom ||
      context_.waiting_claim_count >= context_.max_waiting_claim_count ||
      (!claim.options.waitlist && record_.has_granted_last_seat) || lacks_holds(claim) ||
      must_postpone_claims(!claim.options.waitlist) || predates_opening(claim) ||
      context_.failed_attempts.contains(hashes.key_hash, claim.attempt)) {
    return false;
  }
  log_claim(claim, hashes);
  return true;
}

std::optional<Status> SaleServer::find_sealed_refusal(const ClaimRequest& claim,
                                                      std::uint64_t key_hash) const {
  const auto refusal = find_claim_refusal(kEndOfLedger, claim.options);
  if (!refusal || is_suspect_ || ledger_->is_deletion_prepared ||
      ledger_->is_voided(claim.key, key_hash) || ledger_->keys.find_key(key_hash, claim.key)) {
    return std::nullopt;
  }
  return refusal;
}

bool SaleServer::predates_opening(const ClaimRequest& claim) const {
  return record_.state == SaleState::kOpen && claim.opening_count < record_.opening_count;
}

bool SaleServer::awaits_memory_measurement() const {
  return record_.state == SaleState::kOpen && !context_.is_memory_full &&
         context_.memory_headroom <= 0;
}

std::int64_t SaleServer::get_memory_size(const ClaimRequest& claim) const {
  return static_cast<std::int64_t>(claim.quantity * get_index_memory_size(record_.settings));
}

void SaleServer::log_claim(const ClaimRequest& claim, ClaimHashes hashes) {
  mark_busy();
  ++context_.waiting_claim_count;
  proposed_seat_count_ += claim.quantity;
  context_.memory_headroom -= get_memory_size(claim);
  context_.entries.append_claim({claim.sale_id, claim.quantity, claim.key, claim.attempt}, hashes,
                                {claim.options, tour_ != nullptr ? claim.opening_count : 0});
}

void SaleServer::postpone_claim(const Origin& origin, const ClaimRequest& claim) {
  mark_busy();
  ++context_.waiting_claim_count;
  has_postponed_claims_ = true;
  const bool skips_waitlist = !claim.options.waitlist;
  if (postponed_claims_.empty() || postponed_claims_.back().start_time != context_.now ||
      postponed_claims_.back().skips_waitlist != skips_waitlist ||
      postponed_claims_.back().origins.count == kMaxRequestRunCount ||
      !postponed_claims_.back().origins.try_append({origin})) {
    postponed_claims_.push_back({{origin}, {}, context_.now, skips_waitlist});
  }
  context_.request_buffer.clear();
  append_alternative<Request>(context_.request_buffer, claim);
  append_encoded(postponed_claims_.back().claims, context_.request_buffer);
}

bool SaleServer::handle_claim(const Origin& origin, const ClaimRequest& claim,
                              std::uint64_t key_hash, bool is_state_confirmed) {
  if (context_.failed_attempts.contains(key_hash, claim.attempt)) {
    context_.combiners.send_answer(origin, {Status::kUnavailable});
  } else if (ledger_->is_voided(claim.key, key_hash)) {
    answer_unlogged(origin, Status::kVoided);
  } else if (const auto known = ledger_->keys.find_key(key_hash, claim.key)) {
    const Status status = classify_duplicate(*known, claim.quantity, claim.options);
    if (status == Status::kGranted && ledger_->attempts.is_tracked(known->first_index)) {
      context_.entries.append_urgent(RepeatClaim{id_, claim.key, claim.attempt});
      context_.entries.push_origin(origin);
    } else {
      answer_unlogged(origin, status, *known);
    }
  } else if (const auto refusal = find_claim_refusal(kEndOfLedger, claim.options)) {
    answer_unlogged(origin, *refusal);
  } else if (lacks_holds(claim) && record_.state != SaleState::kScheduled) {
    // Only a scheduled sale can still get holds.
    context_.combiners.send_answer(origin, {Status::kNoHolds});
  } else if (context_.waiting_claim_count >= context_.max_waiting_claim_count ||
             awaits_memory_measurement()) {
    context_.combiners.send_answer(origin, {Status::kOverloaded});
  } else if (must_postpone_claims(!claim.options.waitlist)) {
    postpone_claim(origin, claim);
  } else if (predates_opening(claim)) {
    context_.combiners.send_answer(origin, {Status::kVersionConflict});
  } else if (record_.state == SaleState::kOpen) {
    admit_claim(origin, claim, key_hash);
  } else if (is_state_confirmed) {
    answer_unlogged(origin, Status::kNotOpen);
  } else {
    return false;
  }
  return true;
}

void SaleServer::admit_claim(const Origin& origin, const ClaimRequest& claim,
                             std::uint64_t key_hash) {
  const std::uint64_t tag_hash = tour_ == nullptr ? 0 : hash_customer_tag(*tour_, claim.key);
  const Allowance allowance = tour_ == nullptr
                                  ? Allowance::kAvailable
                                  : check_customer(*tour_, *ledger_, tag_hash, claim.quantity);
  if (allowance == Allowance::kExhausted) {
    answer_unlogged(origin, Status::kCustomerLimit);
  } else if (allowance == Allowance::kReserved) {
    block_claim(origin, claim);
  } else if (context_.is_memory_full) {
    answer_unlogged(origin, Status::kMemoryFull);
  } else {
    log_claim(claim, {key_hash, tag_hash});
    context_.entries.push_origin(origin);
  }
}

void SaleServer::block_claim(const Origin& origin, const ClaimRequest& claim) {
  ++context_.waiting_claim_count;
  context_.blocked_claims.add_claim({origin, id_, claim.quantity,
                                     hash_customer_tag(*tour_, claim.key), context_.now,
                                     encode(Request(claim))});
}

void SaleServer::log_seal() {
  if (ledger_->is_in_tour && is_sealed(record_.state) && !is_suspect_ && !awaits_last_block() &&
      proposed_length_ < ledger_->keys.get_length() && !ledger_->customers->get_data().is_sealed) {
    context_.entries.append_urgent(SealLedger{id_});
  }
}

Status SaleServer::classify_duplicate(const KeyRecord& record, Quantity quantity,
                                      ClaimOptions options) const {
  const bool is_retry = ledger_->is_retry(record, quantity, options);
  // A declined key has a record, so other options cannot give it a position.
  if (!is_retry && options.waitlist && record_.state < SaleState::kDeleted &&
      ledger_->is_declined(record.first_index)) {
    return Status::kKeyReused;
  }
  return find_claim_refusal(record.first_index, options)
      .value_or(is_retry ? Status::kGranted : Status::kKeyReused);
}

[[gnu::noinline]] void SaleServer::handle_applied_duplicate(const Origin& origin,
                                                            const AppliedClaim& claim) {
  if (claim.exceeds_limit) {
    // handle_claim decides between waiting and the refusals, in their order.
    block_claim(origin, {id_, claim.quantity, claim.record.key, claim.request.opening_count,
                         claim.attempt, claim.request.options});
    context_.blocked_claims.schedule_check();
  } else if (claim.record.key.empty()) {
    context_.changes.send_answer(origin, {Status::kVoided});
  } else if (const Status status =
                 classify_duplicate(claim.record, claim.quantity, claim.request.options);
             status != Status::kGranted) {
    context_.combiners.send_answer(origin, {status});
  } else {
    answer_known_key(origin, claim.record, claim.attempt);
  }
}

void SaleServer::answer_known_key(const Origin& origin, const KeyRecord& record,
                                  AttemptId attempt) {
  if (attempt != kUnknownAttempt &&
      context_.failed_attempts.contains(hash_ledger_index(id_, record.first_index), attempt)) {
    // A delayed copy has opened the attempt again. Its gateway has an answer, and drops this one.
    return fail_delivery(origin, record.get_range(), attempt);
  }
  if (!context_.combiners.is_connected(origin.link)) {
    return;
  }
  auto refusal =
      ledger_->is_voided(record.key) ? Status::kVoided : find_final_refusal(record.first_index);
  if (!refusal && ledger_->holds) {
    refusal = ledger_->holds->find_refusal(record.first_index);
  }
  if (refusal) {
    context_.changes.send_answer(origin, {*refusal});
    return;
  }
  const std::uint64_t revocation_count = deliveries_.get_proposed_revocation_count();
  if (record.first_index < ledger_->get_allocated_length()) {
    Grant grant = ledger_->create_grant(id_, record);
    if (const auto delivery_id = deliveries_.begin_redelivery({grant.first_index, grant.quantity},
                                                              context_.now, attempt)) {
      grant.delivery_id = *delivery_id;
      context_.combiners.send_answer(origin, {Status::kGranted, grant});
      return;
    }
  }
  if (context_.waiting_claim_count >= kMaxWaitingClaimCount) {
    context_.combiners.send_answer(origin, {Status::kOverloaded});
    return;
  }
  Waiter waiter{record, context_.now, WaitingClaim{origin, attempt}};
  if (deliveries_.get_proposed_revocation_count() > revocation_count) {
    mark_busy();
    ++context_.waiting_claim_count;
    revocations_.push_back(std::move(waiter));
  } else {
    add_waiter(std::move(waiter));
  }
}

void SaleServer::handle_failed_claim(const Origin& origin, const FailedClaim& failure) {
  const std::uint64_t key_hash = hash_claim_key(record_.hash_key, failure.key);
  context_.failed_attempts.add_attempt(key_hash, failure.attempt);
  // An untracked key stays untracked under every leader. An unknown one may be in a proposed entry.
  if (const auto known = ledger_->keys.find_key(key_hash, failure.key);
      known && !ledger_->attempts.is_tracked(known->first_index)) {
    context_.combiners.send_answer(origin, {Status::kOk});
  } else {
    context_.entries.append_urgent(FailClaim{id_, failure.key, failure.attempt});
    context_.entries.push_origin(origin);
  }
}

void SaleServer::fail_delivery(const Origin& origin, IndexRange range, AttemptId attempt) {
  context_.failed_attempts.add_attempt(
      hash_ledger_index(id_, range.first_index),
      attempt != kUnknownAttempt ? attempt : ledger_->attempts.get_original_id(range.first_index));
  context_.entries.append_deferrable(FailDelivery{id_, range, attempt});
  context_.entries.push_origin(origin);
}

void SaleServer::handle_applied_attempt(const Origin& origin, const RepeatClaim& operation) {
  answer_known_key(origin, ledger_->find_record(operation.key).value(), operation.attempt);
}

void SaleServer::handle_applied_attempt(const Origin& origin, const FailClaim& operation) {
  answer_failure(origin, ledger_->find_record(operation.key).value_or(KeyRecord()));
}

void SaleServer::handle_applied_attempt(const Origin& origin, const FailDelivery& operation) {
  answer_failure(origin,
                 {operation.range.first_index, static_cast<Quantity>(operation.range.count)});
}

void SaleServer::answer_failure(const Origin& origin, const KeyRecord& record) {
  const LedgerIndex index = record.first_index;
  if (!ledger_->has_keys(record.get_range()) || !ledger_->attempts.is_abandoned(index) ||
      find_final_refusal(index) ||
      (index < ledger_->get_allocated_length() &&
       deliveries_.declare_gap({index, ledger_->create_grant(id_, record).quantity}))) {
    context_.combiners.send_answer(origin, {Status::kOk});
  } else {
    add_waiter({record, context_.now, WaitingFailure{origin}});
  }
}

void SaleServer::answer_void(const Origin& origin, ByteView key) {
  const auto known = ledger_->keys.find_key(hash_claim_key(record_.hash_key, key), key);
  if (known && known->first_index >= ledger_->get_allocated_length() &&
      !find_final_refusal(known->first_index)) {
    add_waiter({*known, context_.now, WaitingVoid{origin}});
  } else {
    context_.changes.send_answer(origin, {Status::kOk, find_grant(key)});
  }
}

void SaleServer::repeat_client_void(const Origin& origin, const KeyRecord& record, WallTime time) {
  const bool is_refused = find_final_refusal(record.first_index).has_value();
  if (is_refused || record.first_index < proposed_length_) {
    context_.entries.append_urgent(ClientVoid{id_, record.key, time, 0, is_refused});
    context_.entries.push_origin(origin);
  } else {
    add_waiter({record, context_.now, RepeatedVoid{origin, time}});
  }
}

void SaleServer::handle_applied_gap(IndexRange range) {
  deliveries_.handle_applied_gap(range);
  retry_duplicates(range.first_index, range.get_end());
}

void SaleServer::handle_applied_revocation(IndexRange range) {
  for (LedgerIndex index = range.first_index; index < range.get_end();) {
    const IndexRange seats = deliveries_.handle_applied_revocation(index, context_.now);
    // The revocation counts as a delivery of its own, so that the seats become a gap again if no
    // claim waits for them any more.
    const auto delivery_id = deliveries_.begin_redelivery(seats, context_.now);
    if (!revocations_.empty() && revocations_.front().record.first_index == index) {
      const Waiter waiter = revocations_.front();
      revocations_.pop_front();
      --context_.waiting_claim_count;
      if (context_.now < waiter.start_time + kRequestTimeout) {
        resume_waiter(waiter);
      }
    }
    retry_duplicates(index, seats.get_end());
    deliveries_.record_undelivered(seats, delivery_id.value_or(kNoReceiptNeeded));
    index = seats.get_end();
  }
}

[[gnu::flatten]] bool SaleServer::handle_block(const Block& block) {
  const LedgerIndex index = block.range.first_index;
  if (index < proposed_length_) {
    // A restored root can have given a known index another seat.
    const Block known = find_proposed_block(index);
    return block.range.get_end() <= proposed_length_ &&
           known.first_seat + (index - known.range.first_index) == block.first_seat;
  }
  if (index != proposed_length_ || !ledger_->has_keys(block.range)) {
    return false;
  }
  if (has_holds(record_.settings)) {
    holds_.prepare_block(record_, block, context_.entries);
  }
  proposed_length_ = block.range.get_end();
  last_number_ = get_last_number(block);
  // The holds of one timer expire in ledger order, so a root whose clock went back needs another.
  if (block.granted_at <
      (proposed_blocks_.empty() ? ledger_->last_block : proposed_blocks_.back()).granted_at) {
    context_.entries.append_urgent(AddTimedBlock{id_, block});
  } else {
    context_.entries.append_urgent(AddBlock{id_, block});
  }
  proposed_blocks_.push_back(block);
  return true;
}

Block SaleServer::find_proposed_block(LedgerIndex index) const {
  if (index < ledger_->get_allocated_length()) {
    return ledger_->find_block(index);
  }
  return *std::partition_point(
      proposed_blocks_.begin(), proposed_blocks_.end(),
      [index](const Block& other) { return other.range.get_end() <= index; });
}

bool SaleServer::is_declined(LedgerIndex first_index) const {
  return ledger_->has_options && first_index < proposed_length_ &&
         ledger_->options.is_declined(find_proposed_block(first_index), first_index);
}

[[gnu::flatten]] void SaleServer::handle_applied_block(const Block& block) {
  proposed_blocks_.erase(proposed_blocks_.begin());
  if (ledger_->has_options) {
    // A declined key returns its seats.
    mark_counts_changed();
  }
  deliveries_.record_allocated_length(context_.now);
  // Duplicates go before the originals, so that a dead original does not make a gap of a seat that
  // is awaited.
  retry_duplicates(block.range.first_index, block.range.get_end());
  deliveries_.abandon_inherited_keys(block.range);
}

bool SaleServer::has_unlogged_block(ByteView key) const {
  if (awaits_last_block()) {
    return !find_grant(key);
  }
  // Any stored key can have a seat in a block that an unverified root withholds.
  const auto record = ledger_->get_allocated_length() < ledger_->keys.get_length()
                          ? ledger_->find_record(key)
                          : std::nullopt;
  return record && record->first_index >= ledger_->get_allocated_length() &&
         !find_final_refusal(record->first_index);
}

void SaleServer::defer_until_logged(ByteView key, std::function<void()> resume) {
  const KeyRecord record =
      ledger_->find_record(key).value_or(KeyRecord{ledger_->keys.get_length()});
  add_waiter({record, context_.now, WaitingLookup{std::move(resume)}});
}

void SaleServer::handle_state_change() {
  for (const Waiter& waiter : revocations_) {
    duplicates_.emplace(waiter.record.first_index, waiter);
  }
  revocations_.clear();
  retry_duplicates(0, kEndOfLedger);
}

std::optional<ReceivedRun> SaleServer::take_unblocked_claims(Bytes& storage) {
  has_postponed_claims_ = !postponed_claims_.empty();
  if (!has_postponed_claims_ || must_postpone_claims(postponed_claims_.front().skips_waitlist)) {
    return std::nullopt;
  }
  const OriginRun origins = postponed_claims_.front().origins;
  storage = std::move(postponed_claims_.front().claims);
  postponed_claims_.pop_front();
  context_.waiting_claim_count -= origins.count;
  return ReceivedRun{.origin = origins.first,
                     .count = static_cast<std::uint8_t>(origins.count),
                     .requests = storage};
}

void SaleServer::expire_claims() {
  const TimePoint cutoff = context_.now - kRequestTimeout;
  std::erase_if(duplicates_, [this, cutoff](const auto& entry) {
    const bool has_expired = entry.second.start_time < cutoff;
    context_.waiting_claim_count -= has_expired ? entry.second.get_claim_count() : 0;
    return has_expired;
  });
  for (; !postponed_claims_.empty() && postponed_claims_.front().start_time < cutoff;
       postponed_claims_.pop_front()) {
    context_.waiting_claim_count -= postponed_claims_.front().origins.count;
  }
}

Answer SaleServer::look_up_key(ByteView key) const {
  if (ledger_->is_voided(key)) {
    return {Status::kVoided};
  }
  if (const auto grant = find_grant(key)) {
    return {Status::kGranted, grant};
  }
  // An unverified root withholds blocks, so the barrier has not brought every committed one.
  if (awaits_last_block()) {
    return {Status::kUnavailable};
  }
  const auto known = ledger_->keys.find_key(hash_claim_key(record_.hash_key, key), key);
  const bool is_final = find_final_refusal(known ? known->first_index : kEndOfLedger).has_value();
  return {is_final ? Status::kNoSeatFinal : Status::kNoSeat};
}

std::optional<Grant> SaleServer::find_grant(ByteView key) const {
  const auto known = ledger_->keys.find_key(hash_claim_key(record_.hash_key, key), key);
  if (!known || known->first_index >= ledger_->get_allocated_length() ||
      ledger_->is_declined(known->first_index)) {
    return std::nullopt;
  }
  return ledger_->create_grant(id_, *known);
}

bool SaleServer::awaits_last_block() const {
  return is_sealed(record_.state) && proposed_length_ < record_.final_lengths[context_.shard];
}

bool SaleServer::awaits_last_seats() const {
  // A sale whose last seat an earlier release has granted has no seat_lengths.
  return record_.seat_lengths.empty() ? awaits_last_block()
                                      : proposed_length_ < record_.seat_lengths[context_.shard];
}

bool SaleServer::must_postpone_claims(bool skips_waitlist) const {
  if (skips_waitlist && record_.has_granted_last_seat) {
    return awaits_last_seats();
  }
  if (record_.state != SaleState::kOpen) {
    // The key may be among the proposed ones, which a paused sale still serves.
    return (record_.state == SaleState::kPaused && proposed_seat_count_ > 0) || awaits_last_block();
  }
  const std::uint64_t unallocated_count =
      proposed_seat_count_ + (ledger_->keys.get_length() - proposed_length_);
  const SaleSettings& settings = record_.settings;
  const SeatNumber last_seat =
      is_position_number(last_number_)
          ? kPositionBase
          : get_last_seat(settings, settings.capacity - record_.added_count);
  return std::max(last_number_, get_last_seat(settings, 0)).get_value() + unallocated_count >=
         last_seat.get_value() + (skips_waitlist ? 0 : settings.waitlist_capacity);
}

std::optional<Status> SaleServer::find_final_refusal(LedgerIndex index) const {
  if (record_.state >= SaleState::kDeleted) {
    return record_.state == SaleState::kDeleted ? Status::kUnknownSale : Status::kDataLoss;
  }
  if (ledger_->is_declined(index)) {
    return Status::kSoldOut;
  }
  // A restored root can publish a final length below the proposed one before it stops the sale.
  if (!is_sealed(record_.state) || index < record_.final_lengths[context_.shard] ||
      index < proposed_length_ || awaits_last_block()) {
    return std::nullopt;
  }
  return record_.state == SaleState::kClosed ? Status::kClosed : Status::kSoldOut;
}

std::optional<Status> SaleServer::find_claim_refusal(LedgerIndex index,
                                                     ClaimOptions options) const {
  const auto refusal = find_final_refusal(index);
  if (refusal || options.waitlist || !record_.has_granted_last_seat || awaits_last_seats()) {
    return refusal;
  }
  // A winners' filter gives the same answer, also to a key that has a position.
  const bool has_no_seat =
      index < ledger_->get_allocated_length()
          ? index >= ledger_->get_allocated_seat_length()
          : index == kEndOfLedger ||
                (!record_.seat_lengths.empty() && index >= record_.seat_lengths[context_.shard]);
  return has_no_seat ? std::optional(Status::kSoldOut) : std::nullopt;
}

void SaleServer::answer_originals(OriginalRun& run) {
  while (run.origins.count > 0 && run.first_index < ledger_->get_allocated_length()) {
    deliver_originals(run);
  }
  if (run.origins.count == 0) {
    return;
  }
  // A suspect sale gets no further block.
  if (const auto refusal = find_final_refusal(run.first_index); refusal || is_suspect_) {
    const OriginRun origins = take_originals(run, run.origins.count);
    context_.combiners.send_answer(origins.first, {refusal.value_or(Status::kUnavailable)},
                                   origins.count);
  }
}

void SaleServer::deliver_originals(OriginalRun& run) {
  const LedgerIndex first_index = run.first_index;
  const Block block = ledger_->find_block(first_index);
  Grant grant = ledger_->create_grant(id_, {first_index, run.quantity}, block);
  grant.delivery_id = deliveries_.get_original_delivery_id();
  // A voided key, one that has only a part of its seats, and one whose options may decline its
  // position are each answered by themselves.
  const SeatCount seat_count =
      ledger_->find_voided_index({first_index, block.range.get_end() - first_index}) - first_index;
  const auto [origin, count] = take_originals(
      run, run.origins.count == 1 || (ledger_->has_options && is_position_number(block.first_seat))
               ? 1
               : std::clamp<std::uint32_t>(seat_count / run.quantity, 1, run.origins.count));
  const bool is_voided = seat_count == 0;
  if (!is_voided && ledger_->is_declined(block, {first_index, run.quantity})) {
    return context_.combiners.send_answer(origin, {Status::kSoldOut});
  }
  if (!is_voided && context_.combiners.is_connected(origin.link) &&
      context_.now < run.start_time + kRequestTimeout) {
    context_.combiners.send_answer(origin, {Status::kGranted, grant}, count);
    return;
  }
  context_.changes.send_answer(origin, {is_voided ? Status::kVoided : Status::kUnavailable}, count);
  for (std::uint32_t offset = 0; offset < count; ++offset) {
    deliveries_.record_undelivered({first_index + offset * run.quantity, grant.quantity},
                                   grant.delivery_id);
  }
}

OriginRun SaleServer::take_originals(OriginalRun& run, std::uint32_t count) {
  context_.waiting_claim_count -= count;
  run.first_index += count * run.quantity;
  return run.origins.take_prefix(count);
}

void SaleServer::add_waiter(Waiter waiter) {
  mark_busy();
  context_.waiting_claim_count += waiter.get_claim_count();
  duplicates_.emplace(waiter.record.first_index, std::move(waiter));
}

[[gnu::noinline]] void SaleServer::resume_waiter(const Waiter& waiter) {
  if (const auto* claim = std::get_if<WaitingClaim>(&waiter.request)) {
    answer_known_key(claim->origin, waiter.record, claim->attempt);
  } else if (const auto* failure = std::get_if<WaitingFailure>(&waiter.request)) {
    answer_failure(failure->origin, waiter.record);
  } else if (const auto* voiding = std::get_if<WaitingVoid>(&waiter.request)) {
    answer_void(voiding->origin, waiter.record.key);
  } else if (const auto* repetition = std::get_if<RepeatedVoid>(&waiter.request)) {
    repeat_client_void(repetition->origin, waiter.record, repetition->time);
  } else {
    std::get<WaitingLookup>(waiter.request).resume();
  }
}

void SaleServer::retry_duplicates(LedgerIndex first_index, LedgerIndex end_index) {
  const auto begin = duplicates_.lower_bound(first_index);
  if (begin == duplicates_.end() || begin->first >= end_index) {
    return;
  }
  const auto end = duplicates_.lower_bound(end_index);
  const std::vector<std::pair<LedgerIndex, Waiter>> waiters(begin, end);
  duplicates_.erase(begin, end);
  for (const auto& [index, waiter] : waiters) {
    context_.waiting_claim_count -= waiter.get_claim_count();
  }
  for (const auto& [index, waiter] : waiters) {
    resume_waiter(waiter);
  }
}

}  // namespace tallytree
