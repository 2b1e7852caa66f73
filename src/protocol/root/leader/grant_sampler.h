#pragma once

#include "protocol/root/state/root_state.h"
#include "protocol/tree/grant_table.h"

namespace tallytree {

// The source of every GrantTable.
class GrantSampler {
 public:
  // Must be called for each applied block from the first update_table until discard_table.
  void record_blocks(std::span<const SaleBlock> blocks);
  // The same for each change of a sale's SeatTransfers.
  void record_change(SaleId sale_id) {
    if (table_.is_synchronized()) {
      changed_sales_.insert(sale_id);
    }
  }
  // While `is_needed`, updates the table after each cut, but at most once per kGrantSampleInterval.
  // Returns the time of the next required call.
  [[nodiscard]] TimePoint update_table(const RootState& state, raft::LogIndex applied_index,
                                       bool is_needed, TimePoint now);
  void discard_table() { table_.set_subscribed(false); }
  [[nodiscard]] const GrantTable& get_table() const { return table_; }

 private:
  GrantTable table_;
  // Those with a block or a transfer since the last sample.
  boost::unordered_flat_set<SaleId> changed_sales_;
  TimePoint next_sample_time_;
};

}  // namespace tallytree
