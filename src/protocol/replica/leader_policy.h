#pragma once

#include <optional>

#include "base/pacer.h"
#include "protocol/raft/replica.h"
#include "protocol/replica/cut_policy.h"

namespace tallytree {

// Returns whether a healthy follower of `replica` has reported is_memory_full.
[[nodiscard]] bool has_full_follower(const raft::Replica& replica, TimePoint now);
// Returns the lowest memory_headroom that a healthy follower has reported, or UINT64_MAX.
[[nodiscard]] std::uint64_t get_follower_headroom(const raft::Replica& replica, TimePoint now);

// Describes the machine of this process.
class HostMonitor {
 public:
  virtual ~HostMonitor() = default;

  // Called after every batch of events, so it must not make a system call.
  [[nodiscard]] virtual raft::HostReport get_report() const = 0;
  // Returns the wakeup delay over kCpuAveragingTime instead of kWakeupAveragingTime.
  [[nodiscard]] virtual Duration get_recent_delay() const = 0;
};

// Decides when a leader that still has its quorum hands over; Raft alone would never replace it.
// Followers report their links and their machine with each AppendReply, and the leader hands over
// to one with better links (CutPolicy), disk, network, zone or machine. See
// journal/leader-balancing.md.
class LeaderPolicy {
 public:
  explicit LeaderPolicy(raft::Replica& replica) : replica_(replica) {}

  // Makes a better machine and a better ReplicaRank count as advantages. `monitor` must outlive
  // this object.
  void enable_balancing(const HostMonitor& monitor, TimePoint now);
  // May end the replica's leadership. Returns the time of the next required call.
  [[nodiscard]] TimePoint flush(const NeighborStatus& status, TimePoint now);
  [[nodiscard]] const CutPolicy& get_cut_policy() const { return cut_policy_; }
  // See SpeedReport.
  [[nodiscard]] bool was_slow_leader(TimePoint now) const { return now < slow_end_time_; }

 private:
  // Returns a follower that, or whose peer, has long heard a group that this leader has lost.
  // CutPolicy does not hear that peer, needs the other group's leader, and declines a follower that
  // has lost another shard's leader although that shard could follow the root.
  [[nodiscard]] std::optional<raft::PeerIndex> poll_path_search(const NeighborStatus& status,
                                                                TimePoint now);
  // Returns true if it has started a transfer.
  bool replace_slow_leader(const NeighborStatus& status, TimePoint now);
  // Returns the follower that has lost the least and is not slow itself, if any is healthy.
  // `needs_faster_network` excludes those that lack one.
  [[nodiscard]] std::optional<raft::PeerIndex> select_fit_successor(const NeighborStatus& status,
                                                                    bool needs_faster_network,
                                                                    TimePoint now) const;
  void observe_replica(TimePoint now);
  [[nodiscard]] TimePoint balance_leadership(const NeighborStatus& status, TimePoint now);
  // Returns the healthy follower whose zone or machine should lead instead of this one.
  [[nodiscard]] std::optional<raft::PeerIndex> find_better_host(const NeighborStatus& status,
                                                                TimePoint now) const;
  // Starts a transfer that the exponential backoff limits.
  void start_limited_transfer(std::optional<raft::PeerIndex> successor, const char* reason,
                              TimePoint now);
  void start_transfer(std::optional<raft::PeerIndex> successor, const char* reason, TimePoint now);

  raft::Replica& replica_;
  CutPolicy cut_policy_{replica_};
  TimePoint next_cut_transfer_time_ = TimePoint::min();
  // The result of find_better_host, and since when it has been the same.
  std::optional<raft::PeerIndex> better_host_;
  TimePoint better_host_time_;
  // Bounds the transfers to a better disk or machine when no replica is best in every respect.
  Duration transfer_backoff_{};
  TimePoint next_transfer_time_ = TimePoint::min();
  // A replica that has handed over for its speed counts as slow until then. Only a leader's load
  // may reveal the cause.
  TimePoint slow_end_time_ = TimePoint::min();
  Duration slow_backoff_{};
  // Since when only another replica has heard a lost group.
  TimePoint path_search_time_ = kNever;

  const HostMonitor* monitor_ = nullptr;
  // Set while this replica leads, unless it is handing over to a better zone.
  bool is_leader_ = false;
  // The monitor's average is valid from this time on.
  TimePoint warmup_end_time_ = kNever;
  // A former leader does not report its machine until then, so that balancing does not undo a
  // handover for another reason.
  TimePoint candidacy_time_ = TimePoint::min();
  Duration candidacy_backoff_{};
  // The log has last grown faster than idle_pacer_ allows at busy_time_.
  raft::LogIndex last_index_ = 0;
  Pacer idle_pacer_;
  TimePoint busy_time_ = TimePoint::min();
  // The clock of idle_pacer_. It stops during a commit, because the root proposes one cut per
  // commit at any load. It last advanced at idle_start_time_, which is kNever while it is stopped.
  TimePoint idle_clock_;
  TimePoint idle_start_time_ = kNever;
};

}  // namespace tallytree
