#pragma once

#include "protocol/root/state/root_state.h"
#include "protocol/tree/grant_table.h"

namespace tallytree {

// The source of every GrantTable. It samples the root's state, so a cut does no work for it.
class GrantSampler {
 public:
  // While `is_needed`, updates the table after each cut, but at most once per kGrantSampleInterval.
  // Returns the time of the next required call.
  [[nodiscard]] TimePoint update_table(const RootState& state, bool is_needed, TimePoint now);
  [[nodiscard]] const GrantTable& get_table() const { return table_; }

 private:
  GrantTable table_;
  std::uint64_t sampled_cut_count_ = 0;
  TimePoint next_sample_time_;
};

}  // namespace tallytree
