// Decides which lane of its group a client's request takes.
#pragma once

#include "protocol/gateway/client_port.h"
#include "protocol/tree/sale_directory.h"

namespace tallytree {

// `record` is nullptr if the gateway does not know the sale.
[[nodiscard]] inline LaneIndex select_key_lane(GroupIndex group, KeyAction action,
                                               const SaleRecord* record) {
  // Only a lookup returns the expires_at of an offer, without which it cannot be confirmed.
  const bool is_hold_lookup =
      action == KeyAction::kLookUp && record != nullptr && has_holds(record->settings);
  return action == KeyAction::kConfirm || is_hold_lookup ? get_confirmation_lane(group)
                                                         : get_request_lane(group);
}

[[nodiscard]] inline LaneIndex select_request_lane(GroupIndex group, const Request& request,
                                                   const SaleDirectory& directory) {
  if (const auto* lookup = std::get_if<LookupRequest>(&request)) {
    return select_key_lane(group, KeyAction::kLookUp, directory.find_by_id(lookup->sale_id));
  }
  const auto* change = std::get_if<HoldRequest>(&request);
  return change != nullptr && change->action == HoldAction::kConfirm ? get_confirmation_lane(group)
                                                                     : get_request_lane(group);
}

}  // namespace tallytree
