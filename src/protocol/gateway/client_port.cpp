#include "protocol/gateway/client_port.h"

namespace tallytree {

ClaimState create_confirmed_state(const ClaimResult& grant, std::vector<SeatNumber> buffer) {
  buffer.clear();
  ClaimState state{.status = HoldStatus::kConfirmed,
                   .quantity = grant.quantity,
                   .seats = std::move(buffer),
                   .granted_at = grant.granted_at,
                   .expires_at = compute_expiry_time(grant.granted_at, grant.hold_seconds)};
  for (SeatCount offset = 0; offset < grant.quantity; ++offset) {
    state.seats.emplace_back(grant.seat + offset);
  }
  return state;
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
