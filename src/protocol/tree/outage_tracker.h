#pragma once

#include <utility>

#include "protocol/wire/frames.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// Distinguishes an outage of a Raft group from a failover, which ends within kMinOutageDelay.
class OutageTracker {
 public:
  // Those of `groups` that have never been reachable count as lost from the next update on.
  void expect_groups(GroupMask groups) { reachable_groups_ |= groups & ~lost_groups_; }

  // The other groups count as lost again only once they have been reachable or expected.
  void retain_groups(GroupMask groups) {
    reachable_groups_ &= groups;
    lost_groups_ &= groups;
    failed_groups_ &= groups;
  }

  // Returns the groups whose outage begins with this call. A further lost group postpones it.
  GroupMask update_groups(GroupMask reachable_groups, TimePoint now) {
    const GroupMask new_lost_groups =
        std::exchange(reachable_groups_, reachable_groups) & ~reachable_groups;
    if (new_lost_groups != 0) {
      outage_time_ = now + kMinOutageDelay;
    }
    lost_groups_ = (lost_groups_ | new_lost_groups) & ~reachable_groups;
    const GroupMask previous_groups = failed_groups_;
    failed_groups_ = now >= outage_time_ ? lost_groups_ : failed_groups_ & lost_groups_;
    return failed_groups_ & ~previous_groups;
  }

  [[nodiscard]] GroupMask get_failed_groups() const { return failed_groups_; }

 private:
  GroupMask reachable_groups_ = 0;
  // The groups that were reachable and no longer are, and those of them that have an outage.
  GroupMask lost_groups_ = 0;
  GroupMask failed_groups_ = 0;
  TimePoint outage_time_;
};

}  // namespace tallytree
