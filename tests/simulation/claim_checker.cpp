#include "simulation/checker.h"

namespace tallytree::simulation {

Claim create_retry(const SaleHistory& sale, const KeyHistory& key, Quantity quantity,
                   ClaimOptions options) {
  return {sale.name,
          key.key,
          quantity,
          {std::min(options.min_quantity, quantity), options.waitlist},
          &key};
}

StartedClaim Checker::begin_claim(const Claim& claim) {
  SaleHistory& sale = sales_.at(claim.sale);
  if (claim.history == nullptr) {
    claim.history = &sale.keys.get_or_create_value(claim.key);
  }
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the history belongs to sales_.
  auto& key = const_cast<KeyHistory&>(*claim.history);
  if (sale.is_in_tour && !key.claimed.is_known()) {
    tours_.add_key({&sale, &key});
  }
  if (std::ranges::find(key.options, claim.options) == key.options.end()) {
    key.options.push_back(claim.options);
  }
  key.may_skip_waitlist |= !claim.options.waitlist;
  key.max_min_quantity = std::max(key.max_min_quantity, claim.options.min_quantity);
  sale.max_min_quantity = std::max(sale.max_min_quantity, claim.options.min_quantity);
  key.claimed.record_step(++step_);
  ++key.pending_claim_count;
  key.is_excluded = false;
  key.claim_time = std::min(key.claim_time, context_.get_time());
  sale.requested_count -= key.quantities.empty() ? 0 : *key.quantities.rbegin();
  key.quantities.insert(claim.quantity);
  sale.requested_count += *key.quantities.rbegin();
  return {&sale, &key, step_, claim.quantity, claim.options};
}

void Checker::check_claim(const StartedClaim& claim, const ClaimResult& result, bool is_filtered) {
  ++step_;
  SaleHistory& sale = *claim.sale;
  KeyHistory& key = *claim.key;
  const Step start = claim.start;
  --key.pending_claim_count;
  if (result.status != Status::kNotOpen && result.status != Status::kCustomerLimit &&
      result.status != Status::kNoHolds) {
    key.last_effective_step = step_;
  }
  if (result.status == Status::kGranted) {
    record_grant(sale, key, result);
  }
  if (has_holds(sale.settings)) {
    holds_.check_claim(sale, key.key, start, claim.options, result);
  }
  if (sale.is_in_tour) {
    tours_.check_claim({&sale, &key}, claim.quantity, start, result.status);
  }
  const bool is_refusal = result.status == Status::kSoldOut || result.status == Status::kClosed;
  require(!is_refusal || !key.granted.is_known(),
          "a winner is refused: {}/{} holds a seat and got {}", sale.name, key.key, result.status);
  require(result.status != Status::kUnknownSale || !key.granted.is_known_before(start) ||
              sale.delete_requested.is_known(),
          "{}/{} holds a seat and got unknown_sale", sale.name, key.key);
  if (context_.has_lost_data) {
    check_void_after_loss(sale, key, start, result.status);
  }
  // A filter outlives the deletion at a gateway that has not learned of it.
  if (context_.has_lost_data || (!is_filtered && check_common_status(sale, start, result.status))) {
    return;
  }
  if (claim.quantity > sale.settings.max_quantity || result.status == Status::kInvalidQuantity) {
    require(
        claim.quantity > sale.settings.max_quantity && result.status == Status::kInvalidQuantity,
        "{}/{} got {} for quantity {}", sale.name, key.key, result.status, claim.quantity);
    return;
  }
  // A filter knows no voids. It refuses only keys without a seat, which record_seat checks.
  require(!key.voided.is_known_before(start) || result.status == Status::kVoided || is_filtered,
          "void is not final: {}/{} got {}", sale.name, key.key, result.status);

  switch (result.status) {
    case Status::kGranted: {
      require(result.quantity <= claim.quantity && result.quantity >= claim.options.min_quantity,
              "{}/{} got {} seats, expected {} to {}", sale.name, key.key, result.quantity,
              claim.options.min_quantity, claim.quantity);
      require(claim.options.min_quantity == 1 || has_holds(sale.settings),
              "{}/{} got seats with min_quantity and without holds", sale.name, key.key);
      if (result.quantity < claim.quantity) {
        record_sell_out(sale, result.seat + result.quantity - 1);
      }
      break;
    }
    case Status::kVoided:
      require(key.void_requested.is_known(), "{}/{} is voided without a request", sale.name,
              key.key);
      key.voided.record_step(step_);
      break;
    case Status::kWaitlisted:
      require(sale.settings.waitlist_capacity > 0, "{} has no waitlist", sale.name);
      require(claim.options.waitlist, "{}/{} got a position without waitlist", sale.name, key.key);
      check_closing_time(sale, key);
      record_sell_out(sale);
      break;
    case Status::kReleased:
    case Status::kExpired:
      require(has_holds(sale.settings), "{}/{} got {} without holds", sale.name, key.key,
              result.status);
      break;
    case Status::kKeyReused:
      require(key.quantities.size() > 1 || key.has_mixed_options(),
              "{}/{} got key_reused for its only quantity and options", sale.name, key.key);
      break;
    case Status::kNoHolds:
      require(claim.options.min_quantity > 1 && !has_holds(sale.settings), "{}/{} got no_holds",
              sale.name, key.key);
      break;
    default:
      check_refusal(claim, result.status);
  }
}

void Checker::check_refusal(const StartedClaim& claim, Status status) {
  SaleHistory& sale = *claim.sale;
  KeyHistory& key = *claim.key;
  const Step start = claim.start;
  if (status == Status::kNotOpen || status == Status::kCustomerLimit) {
    require(!key.granted.is_known_before(start), "{}/{} holds a seat and got {}", sale.name,
            key.key, status);
  }
  if (status == Status::kCustomerLimit) {
    require(sale.is_in_tour, "{}/{} got customer_limit outside the tour", sale.name, key.key);
    // Nothing fences an earlier claim whose outcome is unknown.
    key.is_excluded = key.pending_claim_count == 0 && key.last_effective_step == 0;
    require(!key.is_excluded || !key.granted.is_known(), "{}/{} took a seat and got customer_limit",
            sale.name, key.key);
    require(!key.refused.is_known_before(start) || key.has_mixed_options(),
            "refusal is not final: {}/{} got customer_limit", sale.name, key.key);
    return;
  }
  if (status == Status::kNotOpen) {
    const bool allows_scheduled = sale.settings.opens_at && !sale.opened.is_known_before(start);
    const bool is_finished =
        sale.settings.waitlist_capacity == 0 || !claim.options.waitlist
            ? sale.is_finished_before(start)
            : sale.closed.is_known_before(start) ||
                  holds_.get_history(sale.name).waitlist_full.is_known_before(start);
    require(!is_finished && (allows_scheduled || sale.allows_pause_state(true, start)),
            "stale not_open for {}/{}", sale.name, key.key);
    key.is_excluded = key.pending_claim_count == 0 && key.last_effective_step < start;
    require(!key.is_excluded || !key.granted.is_known(), "{}/{} took a seat and got not_open",
            sale.name, key.key);
    return;
  }
  key.refused.record_step(step_);
  if (claim.options.waitlist || status == Status::kClosed) {
    key.refused_position.record_step(step_);
  }
  if (status == Status::kSoldOut) {
    record_sell_out(sale);
  } else {
    require(status == Status::kClosed, "a claim of {}/{} got {}", sale.name, key.key, status);
    record_close(sale);
  }
}

void Checker::record_departure(const StartedClaim& claim) {
  claim.key->abandoned.record_step(++step_);
}

void Checker::record_write(const StartedClaim& claim, const GatewayProcess* writer) {
  ++step_;
  SaleHistory& sale = *claim.sale;
  KeyHistory& key = *claim.key;
  if (context_.has_lost_data) {
    return;
  }
  if (!key.exposed.is_known()) {
    key.exposed.record_step(step_);
    sale.exposed_count.raise_value(step_, sale.exposed_count.get_value() + key.grant->quantity);
  }
  if (writer == nullptr) {
    return;
  }
  key.writers.push_back(writer);
  if (!key.acknowledged.is_known()) {
    key.acknowledged.record_step(step_);
    sale.acknowledged_count += key.grant->quantity;
  }
}

}  // namespace tallytree::simulation
