#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "protocol/tree/parent_link.h"
#include "protocol/tree/request_lane.h"
#include "protocol/tree/tree_config.h"

namespace tallytree {

// Decides, for each Raft group, which parent receives its requests: one of the combiners above this
// node, or the group's leader.
class Router {
 public:
  struct Parent {
    ParentLink link;
    // Identifies the parent in the lanes, also when its position changes.
    ParentIndex key = 0;
    // See TreeConfig::former_parents.
    bool is_former = false;
    // The groups that the parent reaches, if it is usable and no later leader is known.
    GroupMask offered_groups = 0;
    // The groups whose new requests go to this parent.
    GroupMask active_groups = 0;
    // The groups of which the parent may hold unanswered requests.
    GroupMask outstanding_groups = 0;
    // Those of outstanding_groups whose requests must now be sent to another parent.
    GroupMask failed_groups = 0;
    // When offered_groups last gained a group.
    TimePoint stable_since = kNever;
    // Since when another parent has offered an active group that this one does not.
    TimePoint group_loss_time = kNever;
  };

  // `parents` is in order of preference, with the replicas of a group and then its tunnel adjacent.
  // `min_timeout` is that of each ParentLink.
  Router(Routing routing, std::span<const NodeId> parents, Duration min_timeout);

  // Replaces the parents, and keeps the state of those that remain. `get_min_timeout` applies to
  // the others. Precondition: no lane has a request that was sent to a removed parent.
  void replace_parents(std::span<const NodeId> parents, std::span<const NodeId> former_parents,
                       const std::function<Duration(NodeId)>& get_min_timeout);

  [[nodiscard]] std::span<Parent> get_parents() { return parents_; }
  [[nodiscard]] std::span<const Parent> get_parents() const { return parents_; }
  [[nodiscard]] std::optional<ParentIndex> find_parent(NodeId peer) const;
  // Returns the groups that any parent offers.
  [[nodiscard]] GroupMask get_offered_groups() const { return offered_groups_; }
  // Returns the groups whose replicas this node probes, so that a leader which it cannot reach
  // hands over (LeaderPolicy). That starts when the leader's echo is overdue. A node without a
  // connection to a leader may merely be reconnecting, and waits for kEchoTimeout. A tunnel
  // does not end the probes.
  [[nodiscard]] GroupMask get_sought_groups() const { return sought_groups_; }

  // In a pyramid, several parents share the requests of one group. Returns their number.
  [[nodiscard]] std::uint32_t count_active_parents(GroupIndex group) const;
  // Returns the sum of their quotas in the claim lane `lane`.
  [[nodiscard]] LaneQuota sum_quotas(LaneIndex lane) const;

  // Updates every Parent. A node that `is_busy` returns to a preferred parent only once that is
  // stable. Returns when the result can next change without a frame being sent or received.
  TimePoint select_parents(bool is_busy, TimePoint now);

 private:
  void update_offers(TimePoint now);
  // Returns when the next group becomes sought, unless a frame arrives.
  [[nodiscard]] TimePoint update_sought_groups(GroupMask previous_direct_groups, TimePoint now);
  // Returns the active groups that `parent` may keep.
  [[nodiscard]] GroupMask update_kept_groups(Parent& parent, TimePoint now) const;

  Routing routing_;
  std::vector<Parent> parents_;
  GroupMask offered_groups_ = 0;
  // Those that a parent offers without a tunnel.
  GroupMask direct_groups_ = 0;
  GroupMask sought_groups_ = 0;
  // When the groups that no parent offers become sought; kNever before the first selection.
  TimePoint reconnect_deadline_ = kNever;
};

}  // namespace tallytree
