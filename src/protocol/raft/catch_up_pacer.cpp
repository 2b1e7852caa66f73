#include "protocol/raft/catch_up_pacer.h"

#include <algorithm>

#include "protocol/wire/timing.h"

namespace tallytree::raft {
namespace {

// A replica that waits this much for a core delays the other nodes of its machine too.
constexpr std::uint8_t kMaxWaitPercent = 20;
// A leader that runs or waits for longer queues claims, also on a core of its own.
constexpr std::uint8_t kMaxLeaderBusyPercent = 75;
// By default about 8 MB/s, so that a catch-up ends even if the log hardly grows.
constexpr double kMinShare = 1.0 / 32;
// The factors of the share after a sample with and without spare CPU time.
constexpr double kIncreaseFactor = 1.25;
constexpr double kDecreaseFactor = 0.5;

}  // namespace

void CatchUpPacer::adjust_share(Content content, TimePoint now) {
  if (now < adjustment_time_) {
    return;
  }
  adjustment_time_ = now + CpuMeter::kSampleInterval;
  const CpuMeter& leader = context_.cpu_meter;
  const bool has_spare_time =
      std::max(leader.get_wait_percent(), follower_wait_percent_) <= kMaxWaitPercent &&
      leader.get_busy_percent() <= kMaxLeaderBusyPercent;
  // Only a snapshot uses a larger share, so only then does spare time justify one.
  share_ = std::clamp(share_ * (has_spare_time ? kIncreaseFactor : kDecreaseFactor), kMinShare,
                      content == Content::kSnapshot ? 1 : kInitialShare);
}

void CatchUpPacer::renew_budget(Content content, TimePoint now) {
  if (now < renewal_time_) {
    return;
  }
  const ReplicaConfig& config = context_.config;
  renewal_time_ = now + config.catch_up_interval;
  adjust_share(content, now);
  std::uint64_t growth = 0;
  measured_index_ = std::max(measured_index_, context_.log.get_base().index);
  while (measured_index_ < context_.writer.get_submitted_index()) {
    growth += get_entry_size(context_.log.get_entry(++measured_index_));
  }
  const std::uint64_t max_size =
      config.batch_size * config.catch_up_interval / kSnapshotBatchInterval;
  auto spare_size = static_cast<std::uint64_t>(share_ * static_cast<double>(max_size));
  if (content == Content::kEntries) {
    spare_size = std::min<std::uint64_t>(
        spare_size, config.batch_size * config.catch_up_interval / kHeartbeatInterval);
  }
  budget_ = std::min<std::int64_t>(budget_, 0) +
            static_cast<std::int64_t>(std::max(growth * 3 / 2, spare_size));
}

void CatchUpPacer::record_entries(std::uint64_t size) {
  budget_ = std::max<std::int64_t>(budget_ - static_cast<std::int64_t>(size), 0);
}

void CatchUpPacer::record_part(const SnapshotPart& part) {
  if (context_.config.catch_up_interval == Duration()) {
    return;
  }
  for (const ByteView piece : part.pieces) {
    budget_ -= std::ssize(piece);
  }
}

std::uint64_t CatchUpPacer::get_max_frame_size() const {
  const ReplicaConfig& config = context_.config;
  return config.catch_up_interval == Duration()
             ? config.batch_size
             : std::min<std::uint64_t>(std::max<std::int64_t>(budget_, 1), config.batch_size);
}

}  // namespace tallytree::raft
