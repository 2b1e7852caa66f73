#pragma once

#include <span>
#include <vector>

#include "protocol/tree/request_lane.h"

namespace tallytree {

// A node's request lanes, each created on first use. A lane keeps its address, so an AnswerHandler
// may add one while another is in use.
class LaneTable {
 public:
  // `min_remaining_time` applies to the claim lanes.
  LaneTable(AnswerHandler& handler, Duration min_remaining_time)
      : handler_(handler), min_remaining_time_(min_remaining_time) {
    lanes_.reserve(kLaneCount);
  }

  // Precondition: index < kLaneCount.
  [[nodiscard]] RequestLane& get_or_create_lane(LaneIndex index) {
    while (lanes_.size() <= index) {
      const auto next = static_cast<LaneIndex>(lanes_.size());
      lanes_.emplace_back(next, handler_, is_claim_lane(next) ? min_remaining_time_ : Duration());
    }
    return lanes_[index];
  }
  [[nodiscard]] std::span<RequestLane> get_lanes() { return lanes_; }
  [[nodiscard]] std::span<const RequestLane> get_lanes() const { return lanes_; }

  // Calls visit(lane) for each existing lane of `groups`.
  template <class Visitor>
  void visit_lanes(GroupMask groups, Visitor&& visit) {
    // An active combiner has the bits of all groups that do not exist too.
    const std::size_t group_count = (lanes_.size() + kLanesPerGroup - 1) / kLanesPerGroup;
    const GroupMask used_groups =
        group_count < kLaneCount / kLanesPerGroup ? get_group_bit(group_count) - 1 : ~GroupMask{0};
    visit_groups(groups & used_groups, [&](GroupIndex group) {
      for (const LaneIndex index :
           {get_request_lane(group), get_receipt_lane(group), get_confirmation_lane(group)}) {
        if (index < lanes_.size()) {
          visit(lanes_[index]);
        }
      }
    });
  }

  struct Totals {
    std::size_t pending_count = 0;
    // In the claim lanes.
    std::size_t pending_claim_count = 0;
    // The groups with unanswered requests, and those to whose request lanes such were sent.
    GroupMask pending_groups = 0;
    GroupMask sent_groups = 0;
  };
  [[nodiscard]] Totals sum_lanes() const {
    Totals totals;
    for (const RequestLane& lane : lanes_) {
      if (const std::size_t count = lane.get_pending_count(); count > 0) {
        const LaneIndex index = lane.get_index();
        const GroupMask group = get_group_bit(get_lane_group(index));
        totals.pending_count += count;
        totals.pending_claim_count += is_claim_lane(index) ? count : 0;
        totals.pending_groups |= group;
        totals.sent_groups |= !is_receipt_lane(index) && lane.get_sent_count() > 0 ? group : 0;
      }
    }
    return totals;
  }

 private:
  AnswerHandler& handler_;
  Duration min_remaining_time_;
  std::vector<RequestLane> lanes_;
};

}  // namespace tallytree
