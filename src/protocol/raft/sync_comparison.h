#pragma once

#include <boost/circular_buffer.hpp>
#include <chrono>
#include <cstddef>
#include <deque>
#include <vector>

#include "protocol/raft/context.h"

namespace tallytree::raft {

// Compares how long the leader's writes wait for its own disk and for each follower's
// acknowledgement. A replica's *sync delay* is the average age of its oldest unsynced write, over
// the time in which it has one. The leader measures all of them with its own clock, so a stall of
// its event loop lengthens them alike. See journal/slow-leader.md.
class SyncComparison {
 public:
  // The last synced index of each follower by PeerIndex, and then the leader's.
  using SyncedIndexes = boost::container::static_vector<LogIndex, kMaxReplicaCount>;

  SyncComparison(const ReplicaConfig& config, TimePoint now)
      : trailing_interval_(config.trailing_interval),
        majority_size_(get_majority_size(config)),
        replicas_(config.replica_count),
        progress_time_(now),
        period_start_(now) {}

  // The leader has submitted the entries up to `last_index`.
  void record_write(LogIndex last_index, TimePoint now);
  // `peer` is down or cut off. Its delay until it has caught up says nothing about its disk.
  void record_absence(PeerIndex peer);
  // Called after every batch of events, before record_write.
  void record_progress(const SyncedIndexes& indexes, TimePoint now);

  // Returns true if a majority of followers alone would have committed far sooner, for most of an
  // election timeout, and the leader's disk is still behind.
  [[nodiscard]] bool is_leader_slow() const;
  // Returns the duration from which a sync of the leader is far slower than those of `peer`.
  [[nodiscard]] Duration get_tolerated_delay(PeerIndex peer) const;
  // Returns true if `peer` has acknowledged enough syncs since `time` to judge its disk. A slow
  // disk too completes a few syncs quickly, by chance.
  [[nodiscard]] bool is_sampled_since(PeerIndex peer, TimePoint time) const;

 private:
  static constexpr std::size_t kSampleCount = 4;
  // A slow disk hardly ever completes this many syncs in a row quickly, and a stalled leader can
  // probe a fast one this often within its election timeout.
  static constexpr std::size_t kHistoryCount = 2 * kSampleCount;
  using Seconds = std::chrono::duration<double>;

  struct Write {
    LogIndex last_index = 0;
    TimePoint submit_time;
  };
  struct Sync {
    TimePoint end_time;
    // The age of its oldest write at that time.
    Duration delay{};
  };
  struct Progress {
    LogIndex synced_index = 0;
    // The latest comes first.
    boost::circular_buffer<Sync> last_syncs{kHistoryCount};
    // Of the current period: the time with unsynced writes, and the sync delay during it.
    Seconds busy_time{};
    Seconds delay{};
    // A moving average over the earlier periods.
    Seconds average_delay{};
    bool was_absent = false;
  };

  [[nodiscard]] const Write* find_oldest_write(const Progress& progress) const;
  void accumulate_delay(Progress& progress, TimePoint now) const;
  void finish_period();
  // Returns the delay of a commit by the fastest majority without the leader.
  [[nodiscard]] Seconds get_quorum_delay() const;
  [[nodiscard]] bool is_slow_delay(Seconds delay) const;
  // Returns the longest delay among the last `count` syncs of `peer`.
  [[nodiscard]] Duration get_sampled_delay(PeerIndex peer, std::size_t count) const;
  [[nodiscard]] Seconds get_follower_delay(PeerIndex peer) const;

  Duration trailing_interval_;
  std::size_t majority_size_;
  // The recent writes that some replica has not synced.
  std::deque<Write> writes_;
  std::vector<Progress> replicas_;
  TimePoint progress_time_;
  TimePoint period_start_;
  // Since the last period in which the leader synced as fast as the followers.
  int slow_period_count_ = 0;
  // The submit time of the first slow write since that period.
  TimePoint slow_start_ = kNever;
};

}  // namespace tallytree::raft
