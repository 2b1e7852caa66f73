#include "simulation/checker.h"

namespace tallytree::simulation {

StartedClaim Checker::begin_claim(const Claim& claim) {
  SaleHistory& sale = sales_.at(claim.sale);
  if (claim.history == nullptr) {
    claim.history = &sale.keys.get_or_create_value(claim.key);
  }
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the history belongs to sales_.
  auto& key = const_cast<KeyHistory&>(*claim.history);
  key.claimed.record_step(++step_);
  ++key.pending_claim_count;
  key.is_excluded = false;
  key.claim_time = std::min(key.claim_time, context_.get_time());
  sale.requested_count -= key.quantities.empty() ? 0 : *key.quantities.rbegin();
  key.quantities.insert(claim.quantity);
  sale.requested_count += *key.quantities.rbegin();
  return {&sale, &key, step_, claim.quantity};
}

void Checker::check_claim(const StartedClaim& claim, const ClaimResult& result, bool is_filtered) {
  ++step_;
  SaleHistory& sale = *claim.sale;
  KeyHistory& key = *claim.key;
  const Step start = claim.start;
  --key.pending_claim_count;
  if (result.status != Status::kNotOpen) {
    key.last_effective_step = step_;
  }
  if (result.status == Status::kGranted) {
    record_grant(sale, key, result);
  }
  if (has_holds(sale.settings)) {
    holds_.check_claim(sale, key.key, start, result);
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
      require(result.quantity <= claim.quantity, "{}/{} got {} seats, expected {}", sale.name,
              key.key, result.quantity, claim.quantity);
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
      check_closing_time(sale, key);
      record_sell_out(sale);
      break;
    case Status::kReleased:
    case Status::kExpired:
      require(has_holds(sale.settings), "{}/{} got {} without holds", sale.name, key.key,
              result.status);
      break;
    case Status::kKeyReused:
      require(key.quantities.size() > 1, "{}/{} got key_reused for its only quantity", sale.name,
              key.key);
      break;
    default:
      check_refusal(sale, key, start, result.status);
  }
}

void Checker::check_refusal(SaleHistory& sale, KeyHistory& key, Step start, Status status) {
  if (status == Status::kNotOpen) {
    require(!key.granted.is_known_before(start), "{}/{} holds a seat and got not_open", sale.name,
            key.key);
    const bool allows_scheduled = sale.settings.opens_at && !sale.opened.is_known_before(start);
    const bool is_finished =
        sale.settings.waitlist_capacity == 0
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
