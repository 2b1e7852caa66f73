#include "protocol/raft/sync_comparison.h"

#include <algorithm>

namespace tallytree::raft {
namespace {

// The leader evaluates a period at least every heartbeat, so two give a bounded error.
constexpr Duration kPeriod = 2 * kHeartbeatInterval;
// A handover precedes the resignation after a stall. At two thirds of a shard's capacity, its
// backlog is then gone within 1 s of the first slow sync.
constexpr int kSlowPeriodCount = kMaxElectionTimeout / kPeriod;

// The leader is slow in a period if its delay exceeds this multiple of get_quorum_delay.
constexpr int kSlowFactor = 3;
// A shorter delay costs less than a handover.
constexpr Duration kMinSlowDelay = kHeartbeatInterval / 4;
// The weight of a period in the moving average.
constexpr double kPeriodWeight = 0.25;
// Bounds writes_ and the delay of an absent follower.
constexpr Duration kMaxWriteAge = kSlowFactor * kMaxElectionTimeout;

}  // namespace

void SyncComparison::record_write(LogIndex last_index, TimePoint now) {
  writes_.push_back({last_index, now});
}

void SyncComparison::record_absence(PeerIndex peer) {
  Progress& progress = replicas_.at(peer);
  // Every follower is absent at the start of a term.
  progress.was_absent = progress.was_absent || progress.synced_index > 0;
}

void SyncComparison::record_progress(const SyncedIndexes& indexes, TimePoint now) {
  if (const Write* oldest = find_oldest_write(replicas_.back());
      oldest != nullptr && is_slow_delay(now - oldest->submit_time)) {
    slow_start_ = std::min(slow_start_, oldest->submit_time);
  }
  for (std::size_t replica = 0; replica < replicas_.size(); ++replica) {
    Progress& progress = replicas_.at(replica);
    accumulate_delay(progress, now);
    if (progress.synced_index < indexes.at(replica)) {
      const Write* oldest = find_oldest_write(progress);
      progress.last_syncs.push_front({now, oldest != nullptr ? now - oldest->submit_time : 0ns});
      if (progress.was_absent &&
          (writes_.empty() || writes_.back().last_index <= indexes.at(replica))) {
        progress = {};
      }
    }
    progress.synced_index = indexes.at(replica);
  }
  progress_time_ = now;
  const LogIndex lowest_index = *std::min_element(indexes.begin(), indexes.end());
  while (!writes_.empty() &&
         (writes_.front().last_index <= lowest_index ||
          (writes_.size() > 1 && now - writes_.front().submit_time > kMaxWriteAge))) {
    writes_.pop_front();
  }
  if (now - period_start_ >= kPeriod) {
    period_start_ = now;
    finish_period();
  }
}

const SyncComparison::Write* SyncComparison::find_oldest_write(const Progress& progress) const {
  const auto oldest = std::partition_point(writes_.begin(), writes_.end(), [&](const Write& write) {
    return write.last_index <= progress.synced_index;
  });
  return oldest == writes_.end() ? nullptr : &*oldest;
}

bool SyncComparison::is_sampled_since(PeerIndex peer, TimePoint time) const {
  const auto& syncs = replicas_.at(peer).last_syncs;
  return syncs.size() >= kSampleCount && syncs[kSampleCount - 1].end_time >= time;
}

Duration SyncComparison::get_sampled_delay(PeerIndex peer, std::size_t count) const {
  const auto& syncs = replicas_.at(peer).last_syncs;
  Duration delay{};
  for (std::size_t index = 0; index < std::min(count, syncs.size()); ++index) {
    delay = std::max(delay, syncs[index].delay - trailing_interval_);
  }
  return delay;
}

bool SyncComparison::is_leader_slow() const {
  if (slow_period_count_ < kSlowPeriodCount ||
      progress_time_ - kSlowPeriodCount * kPeriod < slow_start_) {
    return false;
  }
  // The slow periods may have been one sync, which has ended.
  const Write* oldest = find_oldest_write(replicas_.back());
  const Duration delay = oldest != nullptr ? progress_time_ - oldest->submit_time : 0ns;
  // A backlog lengthens the leader's iterations, and so every follower's longest sync. Only the
  // leader's longest is comparable with that.
  const Duration longest_delay =
      std::max(delay, get_sampled_delay(replicas_.size() - 1, kSampleCount));
  std::size_t fast_count = 0;
  for (PeerIndex peer = 0; peer + 1 < replicas_.size(); ++peer) {
    const bool is_fast = is_sampled_since(peer, slow_start_) &&
                         kSlowFactor * get_sampled_delay(peer, kSampleCount) < longest_delay;
    fast_count += is_fast ? 1 : 0;
  }
  return fast_count >= majority_size_ && is_slow_delay(delay);
}

void SyncComparison::accumulate_delay(Progress& progress, TimePoint now) const {
  const Write* oldest = find_oldest_write(progress);
  if (oldest == nullptr) {
    return;
  }
  const Seconds elapsed = now - std::max(progress_time_, oldest->submit_time);
  if (elapsed <= Seconds::zero()) {
    return;
  }
  const Seconds mean_age = std::min<Seconds>(now - oldest->submit_time - elapsed / 2, kMaxWriteAge);
  progress.busy_time += elapsed;
  progress.delay += (mean_age - progress.delay) * (elapsed / progress.busy_time);
}

void SyncComparison::finish_period() {
  if (const Progress& leader = replicas_.back(); leader.busy_time > Seconds::zero()) {
    if (is_slow_delay(leader.delay)) {
      slow_period_count_ = std::min(slow_period_count_ + 1, kSlowPeriodCount);
    } else if (leader.delay <= std::max<Seconds>(get_quorum_delay(), kMinSlowDelay)) {
      // A smaller difference proves nothing: the burst after a slow sync delays the replies too.
      slow_period_count_ = 0;
      slow_start_ = kNever;
    }
  }
  for (Progress& progress : replicas_) {
    if (progress.busy_time > Seconds::zero()) {
      progress.average_delay += kPeriodWeight * (progress.delay - progress.average_delay);
    }
    progress.busy_time = progress.delay = Seconds::zero();
  }
}

SyncComparison::Seconds SyncComparison::get_quorum_delay() const {
  PeerVector<Seconds> delays;
  for (PeerIndex peer = 0; peer + 1 < replicas_.size(); ++peer) {
    delays.push_back(get_follower_delay(peer));
  }
  // A trailing follower gets a write half of the interval late on average.
  return select_reached_value(delays, majority_size_, std::greater()) - trailing_interval_ / 2;
}

bool SyncComparison::is_slow_delay(Seconds delay) const {
  return delay > std::max<Seconds>(kSlowFactor * get_quorum_delay(), kMinSlowDelay);
}

// The average keeps a few short syncs of a slow disk from making it look fast.
SyncComparison::Seconds SyncComparison::get_follower_delay(PeerIndex peer) const {
  return std::max(replicas_.at(peer).delay, replicas_.at(peer).average_delay);
}

Duration SyncComparison::get_tolerated_delay(PeerIndex peer) const {
  const auto current_delay = std::chrono::duration_cast<Duration>(replicas_.at(peer).delay);
  return kSlowFactor * std::max(get_sampled_delay(peer, kHistoryCount), current_delay);
}

}  // namespace tallytree::raft
