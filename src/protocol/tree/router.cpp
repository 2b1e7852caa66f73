#include "protocol/tree/router.h"

#include <algorithm>
#include <utility>

#include "protocol/tree/tunnel_table.h"

namespace tallytree {

Router::Router(Routing routing, std::span<const NodeId> parents, Duration min_timeout)
    : routing_(routing) {
  replace_parents(parents, {}, [min_timeout](NodeId /*id*/) { return min_timeout; });
}

void Router::replace_parents(std::span<const NodeId> parents,
                             std::span<const NodeId> former_parents,
                             const std::function<Duration(NodeId)>& get_min_timeout) {
  std::vector<Parent> next_parents;
  next_parents.reserve(parents.size());
  ParentIndex key = 0;
  for (const NodeId id : parents) {
    if (const auto index = find_parent(id)) {
      next_parents.push_back(parents_[*index]);
    } else {
      while (std::ranges::count(parents_, key, &Parent::key) != 0) {
        ++key;
      }
      next_parents.push_back({ParentLink(id, get_min_timeout(id)), key++});
    }
    next_parents.back().is_former = std::ranges::count(former_parents, id) != 0;
  }
  parents_ = std::move(next_parents);
  sought_groups_ = 0;
  reconnect_deadline_ = kNever;
}

std::optional<ParentIndex> Router::find_parent(NodeId peer) const {
  const auto parent = std::find_if(parents_.begin(), parents_.end(), [peer](const Parent& other) {
    return other.link.get_id() == peer;
  });
  return parent == parents_.end() ? std::nullopt
                                  : std::optional<ParentIndex>(parent - parents_.begin());
}

std::uint32_t Router::count_active_parents(GroupIndex group) const {
  return static_cast<std::uint32_t>(std::ranges::count_if(parents_, [group](const Parent& parent) {
    return (parent.active_groups & get_group_bit(group)) != 0;
  }));
}

LaneQuota Router::sum_quotas(LaneIndex lane) const {
  LaneQuota sum;
  for (const Parent& parent : parents_) {
    if ((parent.active_groups & get_group_bit(get_lane_group(lane))) != 0) {
      const LaneQuota quota = parent.link.get_quota(lane);
      sum = {sum.window + quota.window, sum.max_pending_count + quota.max_pending_count,
             std::max(sum.window_ms, quota.window_ms)};
    }
  }
  return sum;
}

TimePoint Router::select_parents(bool is_busy, TimePoint now) {
  const GroupMask previous_direct_groups = direct_groups_;
  update_offers(now);
  TimePoint deadline = update_sought_groups(previous_direct_groups, now);
  GroupMask kept_groups = 0;
  for (Parent& parent : parents_) {
    parent.active_groups = update_kept_groups(parent, now);
    kept_groups |= parent.active_groups;
  }
  GroupMask taken_groups = 0;
  // Requests for a group without a leader wait in a combiner, from where they leave soonest.
  GroupMask unoffered_groups = ~offered_groups_;
  for (Parent& parent : parents_) {
    parent.failed_groups = parent.outstanding_groups & offered_groups_ &
                           ~(parent.offered_groups | parent.active_groups);
    if (parent.offered_groups != 0) {
      const bool is_combiner = !is_replica(parent.link.get_id());
      const bool is_stable = !is_busy || now - parent.stable_since >= kReturnDelay;
      if (routing_ == Routing::kPyramid && is_combiner && !parent.is_former) {
        parent.active_groups |= parent.offered_groups;
      } else {
        parent.active_groups |= parent.offered_groups & (is_stable ? ~GroupMask{0} : ~kept_groups);
        parent.active_groups &= ~taken_groups;
      }
      taken_groups |= parent.active_groups;
      if (is_combiner && parent.active_groups != 0) {
        parent.active_groups |= std::exchange(unoffered_groups, 0);
      }
      deadline = std::min(
          {deadline, parent.link.get_echo_deadline(),
           parent.group_loss_time == kNever || now >= parent.group_loss_time + kRerouteDelay
               ? kNever
               : parent.group_loss_time + kRerouteDelay});
    }
  }
  return deadline;
}

void Router::update_offers(TimePoint now) {
  offered_groups_ = 0;
  direct_groups_ = 0;
  std::size_t first_replica = 0;
  for (std::size_t index = 0; index < parents_.size(); ++index) {
    Parent& parent = parents_[index];
    if (!is_same_group(parent.link.get_id(), parents_[first_replica].link.get_id())) {
      first_replica = index;
    }
    const Service& service = parent.link.get_service();
    GroupMask groups = parent.link.is_usable(now) ? service.groups : 0;
    if (groups != 0 && is_replica(parent.link.get_id())) {
      for (const Parent& other : get_parents().subspan(first_replica)) {
        if (!is_same_group(other.link.get_id(), parent.link.get_id())) {
          break;
        }
        groups =
            other.link.get_service().term > service.term && other.link.is_usable(now) ? 0 : groups;
      }
    }
    if ((groups & ~parent.offered_groups) != 0) {
      parent.stable_since = now;
    }
    parent.offered_groups = groups;
    offered_groups_ |= groups;
    direct_groups_ |= is_tunnel_id(parent.link.get_id()) ? 0 : groups;
  }
}

TimePoint Router::update_sought_groups(GroupMask previous_direct_groups, TimePoint now) {
  if (parents_.empty() || !is_replica(parents_.front().link.get_id())) {
    return kNever;
  }
  if ((previous_direct_groups & ~direct_groups_) != 0 || reconnect_deadline_ == kNever) {
    reconnect_deadline_ = now + kEchoTimeout;
  }
  const bool may_reconnect = now < reconnect_deadline_;
  sought_groups_ = ~direct_groups_ & (may_reconnect ? sought_groups_ : ~GroupMask{0});
  TimePoint deadline = may_reconnect ? reconnect_deadline_ : kNever;
  for (const Parent& parent : parents_) {
    const TimePoint time = parent.offered_groups != 0 ? parent.link.get_overdue_time() : kNever;
    if (now >= time) {
      sought_groups_ |= parent.offered_groups;
    } else {
      deadline = std::min(deadline, time);
    }
  }
  return deadline;
}

GroupMask Router::update_kept_groups(Parent& parent, TimePoint now) const {
  // When a leader fails, every combiner loses it and finds the next at about the same time, and
  // moving would gain nothing.
  const GroupMask lost_groups =
      parent.offered_groups == 0 ? 0
                                 : parent.active_groups & offered_groups_ & ~parent.offered_groups;
  parent.group_loss_time = lost_groups == 0 ? kNever : std::min(parent.group_loss_time, now);
  const bool has_grace_period = lost_groups != 0 && now < parent.group_loss_time + kRerouteDelay;
  return parent.active_groups & (parent.offered_groups | (has_grace_period ? lost_groups : 0));
}

}  // namespace tallytree
