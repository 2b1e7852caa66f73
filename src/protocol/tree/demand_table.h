#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "protocol/tree/quota.h"

namespace tallytree {

// The demands of a parent's children, and each child's resulting part of the parent's quotas.
class DemandTable {
 public:
  using ChildDemands = std::vector<LaneDemand>;

  // Replaces `demands` by the LaneDemands in `encoded`. Throws DecodeError.
  void replace_demands(ChildDemands& demands, ByteView encoded) {
    for (const LaneDemand& demand : demands) {
      totals_[demand.group] -= demand.count;
    }
    demands.clear();
    for (Decoder decoder(encoded); !decoder.is_empty();) {
      const auto demand = decoder.read<LaneDemand>();
      if (demand.group >= totals_.size() ||
          (!demands.empty() && demand.group <= demands.back().group)) {
        throw DecodeError("demands have an invalid group or are not in ascending order");
      }
      demands.push_back(demand);
      totals_[demand.group] += demand.count;
    }
  }

  [[nodiscard]] std::uint64_t get_total(GroupIndex group) const { return totals_[group]; }

  // Appends a child's GroupQuotas to `output`. `quotas` is in ascending order of group.
  // Returns true if the child's part of one of them is only kMinQuota.
  bool append_quotas(std::span<const GroupQuota> quotas, const ChildDemands& demands,
                     std::size_t child_count, Role child_role, Bytes& output) const {
    bool has_min_quota = false;
    auto demand = demands.begin();
    for (const auto& [group, quota] : quotas) {
      while (demand != demands.end() && demand->group < group) {
        ++demand;
      }
      const bool has_demand = demand != demands.end() && demand->group == group;
      const LaneQuota part = divide_quota(quota, has_demand ? demand->count : 0, totals_[group],
                                          child_count, child_role);
      has_min_quota = has_min_quota || part.max_pending_count == kMinQuota.max_pending_count;
      append_encoded(output, GroupQuota{group, part});
    }
    return has_min_quota;
  }

 private:
  std::array<std::uint64_t, kLaneCount / 2> totals_{};
};

}  // namespace tallytree
