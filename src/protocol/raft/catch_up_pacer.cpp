#include "protocol/raft/catch_up_pacer.h"

#include <algorithm>

#include "protocol/wire/timing.h"

namespace tallytree::raft {

void CatchUpPacer::renew_budget(TimePoint now) {
  if (now < renewal_time_) {
    return;
  }
  const ReplicaConfig& config = context_.config;
  renewal_time_ = now + config.trailing_interval;
  std::uint64_t growth = 0;
  measured_index_ = std::max(measured_index_, context_.log.get_base().index);
  while (measured_index_ < context_.writer.get_submitted_index()) {
    growth += get_entry_size(context_.log.get_entry(++measured_index_));
  }
  const std::uint64_t min_budget =
      config.batch_size * config.trailing_interval / kHeartbeatInterval;
  budget_ = std::max(growth * 3 / 2, min_budget);
}

void CatchUpPacer::record_send(std::uint64_t size) { budget_ -= std::min(size, budget_); }

std::uint64_t CatchUpPacer::get_max_frame_size() const {
  const ReplicaConfig& config = context_.config;
  return config.trailing_interval == Duration()
             ? config.batch_size
             : std::clamp<std::uint64_t>(budget_, 1, config.batch_size);
}

}  // namespace tallytree::raft
