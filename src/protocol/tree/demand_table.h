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
      totals_[demand.lane] -= demand.count;
    }
    demands.clear();
    for (Decoder decoder(encoded); !decoder.is_empty();) {
      const auto demand = decoder.read<LaneDemand>();
      if (demand.lane >= totals_.size() ||
          (!demands.empty() && demand.lane <= demands.back().lane)) {
        throw DecodeError("demands have an invalid lane or are not in ascending order");
      }
      demands.push_back(demand);
      totals_[demand.lane] += demand.count;
    }
  }

  [[nodiscard]] std::uint64_t get_total(LaneIndex lane) const { return totals_[lane]; }

  // Appends a child's QuotaAssignments to `output`. `quotas` is in ascending order of lane.
  // Returns true if the child's part of one of them is only kMinQuota.
  bool append_quotas(std::span<const QuotaAssignment> quotas, const ChildDemands& demands,
                     std::size_t child_count, Role child_role, Bytes& output) const {
    bool has_min_quota = false;
    auto demand = demands.begin();
    for (const auto& [lane, quota] : quotas) {
      while (demand != demands.end() && demand->lane < lane) {
        ++demand;
      }
      const bool has_demand = demand != demands.end() && demand->lane == lane;
      const LaneQuota part = divide_quota(quota, has_demand ? demand->count : 0, totals_[lane],
                                          child_count, child_role);
      has_min_quota = has_min_quota || part.max_pending_count == kMinQuota.max_pending_count;
      append_encoded(output, QuotaAssignment{lane, part});
    }
    return has_min_quota;
  }

 private:
  std::array<std::uint64_t, kLaneCount> totals_{};
};

}  // namespace tallytree
