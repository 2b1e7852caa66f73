// The description of one key's claim, shared by HTTP and RESP. A Writer is in document_writers.h.
#pragma once

#include <string_view>

#include "protocol/gateway/sale_list.h"
#include "server/api/document_writers.h"
#include "server/pipeline/reply_queue.h"

namespace tallytree {

// Precondition of these two: `result` is a success.
[[nodiscard]] inline bool has_position(const KeyResult& result) {
  return result.state != nullptr ? result.state->position != 0
                                 : result.claim.status == Status::kWaitlisted;
}
// Returns the first position if there is one, and otherwise the first seat.
[[nodiscard]] inline SeatCount get_first_number(const KeyResult& result) {
  if (result.state == nullptr) {
    return result.claim.seat;
  }
  return has_position(result) ? result.state->position : result.state->seats.front().get_value();
}

// Calls visit(success) with `result`. A confirmation that is stored as its grant gets its
// ClaimState.
template <class Visitor>
void visit_success(KeyAction action, const KeyResult& result, const Visitor& visit) {
  if (action != KeyAction::kConfirm || result.state != nullptr) {
    return visit(result);
  }
  thread_local ClaimState state;
  assign_confirmed_state(result.claim, state);
  visit(KeyResult{result.claim, &state});
}

// Writes the fields of a success that different keys can have in common.
template <class Writer>
void write_shared_fields(const KeyResult& result, Writer& writer) {
  if (const ClaimState* state = result.state) {
    writer.add_number("quantity", state->quantity);
    writer.add_time("granted_at", state->granted_at);
    writer.add_text("status", format_hold_status(state->status));
    writer.add_time("offered_at", state->offered_at);
    writer.add_time("expires_at", state->expires_at);
    writer.add_time("returned_at", state->returned_at);
    return;
  }
  const ClaimResult& claim = result.claim;
  writer.add_number("quantity", claim.quantity);
  writer.add_time("granted_at", claim.granted_at);
  if (claim.hold_seconds != 0 && !has_position(result)) {
    writer.add_time("expires_at", compute_expiry_time(claim.granted_at, claim.hold_seconds));
  }
}

// Returns the sale that has the seats of `claim`. `sale` is a sale list if `claim` has an index.
[[nodiscard]] inline std::string_view get_result_sale(std::string_view sale,
                                                      const ClaimResult& claim) {
  return claim.sale_index ? split_sale_list(sale).value().sales.at(*claim.sale_index) : sale;
}

// `result` is a success. A parameter by value would copy the writer's buffer.
template <class Writer>
[[gnu::flatten]] void write_claim(std::string_view sale, const KeyResult& result, Writer&& writer) {
  const std::optional<std::uint64_t> number = get_first_number(result);
  writer.add_text("sale", get_result_sale(sale, result.claim));
  if (result.state != nullptr) {
    writer.add_number("seat", has_position(result) ? std::nullopt : number);
    writer.add_number("position", has_position(result) ? number : std::nullopt);
    writer.add_seats("seats", result.state->seats);
  } else {
    writer.add_number(has_position(result) ? "position" : "seat", number);
  }
  write_shared_fields(result, writer);
  writer.finish_document();
}

// `result` is the success of a VoidKey, or of a VoidListedKey whose list is `sale`.
template <class Writer>
void write_voided_key(std::string_view sale, std::string_view key, const OperationResult& result,
                      Writer writer) {
  const auto* claim = std::get_if<ClaimResult>(&result.value);
  const bool has_seat =
      claim != nullptr && claim->seat != 0 && claim->status != Status::kWaitlisted;
  if (is_valid_sale_name(sale) || (claim != nullptr && claim->sale_index)) {
    writer.add_text("sale", claim != nullptr ? get_result_sale(sale, *claim) : sale);
  } else {
    writer.add_number("sale", std::nullopt);
  }
  writer.add_key("key", key);
  writer.add_true("voided");
  writer.add_number("seat", has_seat ? std::optional(claim->seat) : std::nullopt);
  writer.add_number("quantity", has_seat ? std::optional(claim->quantity) : std::nullopt);
  writer.add_time("granted_at", has_seat ? std::optional(claim->granted_at) : std::nullopt);
  writer.finish_document();
}

}  // namespace tallytree
