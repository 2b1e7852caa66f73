#include "protocol/root/leader/grant_sampler.h"

#include <utility>

namespace tallytree {

void GrantSampler::record_blocks(std::span<const SaleBlock> blocks) {
  if (table_.is_synchronized()) {
    for (const SaleBlock& block : blocks) {
      changed_sales_.insert(block.sale_id);
    }
  }
}

TimePoint GrantSampler::update_table(const RootState& state, raft::LogIndex applied_index,
                                     bool is_needed, TimePoint now) {
  table_.set_subscribed(is_needed);
  const bool is_complete = !table_.is_synchronized();
  if (!is_needed || (!is_complete && changed_sales_.empty())) {
    return kNever;
  }
  if (!is_complete && now < next_sample_time_) {
    return next_sample_time_;
  }
  const AllocationMap& allocations = state.get_allocations();
  if (is_complete) {
    for (const auto& [sale_id, allocation] : allocations) {
      changed_sales_.insert(sale_id);
    }
  }
  Bytes counts;
  for (const SaleId sale_id : std::exchange(changed_sales_, {})) {
    if (const auto entry = allocations.find(sale_id);
        entry != allocations.end() && entry->second.granted != 0) {
      GrantCount count{
          .sale_id = sale_id, .granted = entry->second.granted, .root_index = applied_index};
      if (const SeatTransfers* transfers = entry->second.transfers.get()) {
        count.returned = transfers->unassigned_seat_count;
        count.waiting = transfers->position_count - transfers->passed_position -
                        transfers->vacated_positions.size;
      }
      append_encoded(counts, count);
    }
  }
  table_.merge_update({is_complete, counts}, state.get_directory(), now);
  next_sample_time_ = now + kGrantSampleInterval;
  return kNever;
}

}  // namespace tallytree
