#include "protocol/gateway/client_port.h"

namespace tallytree {

ClaimState create_confirmed_state(const ClaimResult& grant) {
  ClaimState state;
  assign_confirmed_state(grant, state);
  return state;
}

void assign_confirmed_state(const ClaimResult& grant, ClaimState& state) {
  state.status = HoldStatus::kConfirmed;
  state.quantity = grant.quantity;
  state.granted_at = grant.granted_at;
  state.expires_at = compute_expiry_time(grant.granted_at, grant.hold_seconds);
  state.seats.clear();
  for (SeatCount offset = 0; offset < grant.quantity; ++offset) {
    state.seats.emplace_back(grant.seat + offset);
  }
}

void ClientHandler::complete_claims(RequestToken token, ElementMask elements,
                                    std::span<const ClaimResult> results) {
  unsigned rank = 0;
  visit_bits(elements, [&](unsigned index) { complete_claim(token + index, results[rank++]); });
}

void ClientHandler::complete_confirmations(RequestToken token, ElementMask elements,
                                           std::span<const ClaimResult> results) {
  unsigned rank = 0;
  visit_bits(elements, [&](unsigned index) {
    complete_operation(token + index, {Status::kOk, create_confirmed_state(results[rank++])});
  });
}

}  // namespace tallytree
