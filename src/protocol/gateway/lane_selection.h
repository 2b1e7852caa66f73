// Decides which lane of its group a client's request takes.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>

#include "protocol/gateway/client_port.h"
#include "protocol/tree/sale_directory.h"

namespace tallytree {

// `record` is nullptr if the gateway does not know the sale.
[[nodiscard]] inline LaneIndex select_key_lane(GroupIndex group, KeyAction action,
                                               const SaleRecord* record) {
  // Only a lookup returns the expires_at of an offer, without which it cannot be confirmed.
  const bool is_checkout = action == KeyAction::kLookUp
                               ? record != nullptr && has_holds(record->settings)
                               : action != KeyAction::kClaim;
  return is_checkout ? get_confirmation_lane(group) : get_request_lane(group);
}

[[nodiscard]] inline LaneIndex select_request_lane(GroupIndex group, const Request& request,
                                                   const SaleDirectory& directory) {
  if (const auto* lookup = std::get_if<LookupRequest>(&request)) {
    return select_key_lane(group, KeyAction::kLookUp, directory.find_by_id(lookup->sale_id));
  }
  return std::holds_alternative<HoldRequest>(request) ? get_confirmation_lane(group)
                                                      : get_request_lane(group);
}

// Partitions up to kMaxRequestRunCount elements of a batch by lane, in constant time per element.
class LaneMembers {
 public:
  struct Lane {
    LaneIndex index = 0;
    ElementMask elements = 0;
  };

  void add_element(LaneIndex lane, unsigned element_index) {
    std::uint8_t& number = lane_numbers_[lane];
    if (number == 0) {
      lanes_.push_back({lane});
      number = static_cast<std::uint8_t>(lanes_.size());
    }
    lanes_[number - 1].elements |= create_mask(element_index, 1);
  }
  // In the order of their first elements.
  [[nodiscard]] const auto& get_lanes() const { return lanes_; }

 private:
  // By LaneIndex: the index in lanes_ plus 1, or 0 for a lane without elements.
  std::array<std::uint8_t, kLaneCount> lane_numbers_{};
  boost::container::static_vector<Lane, kMaxRequestRunCount> lanes_;
};

}  // namespace tallytree
