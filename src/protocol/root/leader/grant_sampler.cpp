#include "protocol/root/leader/grant_sampler.h"

namespace tallytree {

TimePoint GrantSampler::update_table(const RootState& state, bool is_needed, TimePoint now) {
  table_.set_subscribed(is_needed);
  const std::uint64_t cut_count = state.get_watermark().cut_count;
  if (!is_needed || (table_.is_synchronized() && cut_count == sampled_cut_count_)) {
    return kNever;
  }
  if (table_.is_synchronized() && now < next_sample_time_) {
    return next_sample_time_;
  }
  Bytes counts;
  for (const auto& [sale_id, allocation] : state.get_allocations()) {
    append_encoded(counts, GrantCount{sale_id, allocation.granted});
  }
  table_.merge_update({.is_complete = true, .counts = counts}, state.get_directory(), now);
  sampled_cut_count_ = cut_count;
  next_sample_time_ = now + kGrantSampleInterval;
  return kNever;
}

}  // namespace tallytree
