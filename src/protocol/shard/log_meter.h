#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>

#include "base/time.h"
#include "protocol/wire/raft_types.h"

namespace tallytree {

enum class DelayCause : std::uint8_t { kUnknown, kQueue, kNetwork };

// Measures the base latency and the bandwidth of a shard's log, and bounds the queue in it.
//
// A late commit means either a queue or a longer latency. To distinguish them, the leader starts no
// claim until the log has drained, and then commits one small entry, the probe. The probe's latency
// is the new base. Only if it is far below that of the drained entries is their rate the bandwidth.
// See journal/flow-control.md.
class LogMeter {
 public:
  // Slow start begins at `known_rate` claims per second.
  explicit LogMeter(double known_rate = 0) : peak_rate_(known_rate) {}

  void record_claims(std::size_t count) { started_count_ += count; }
  // Called after each flush, with the last index of the leader's log.
  void record_proposal(raft::LogIndex last_index, TimePoint now);
  // Called before each flush. `has_excess_demand` means that the demand exceeds the quota's window.
  void record_commits(raft::LogIndex applied_index, bool has_excess_demand, TimePoint now);

  // Returns the most uncommitted claims.
  [[nodiscard]] std::uint64_t get_window() const;
  // Returns true from a late commit until the log is known to have no queue.
  [[nodiscard]] bool is_late() const { return state_ != State::kOpen || has_queue(); }
  // Returns the most claims that the leader may start before its next proposal.
  [[nodiscard]] std::size_t get_start_limit() const;
  // Returns what a window must cover besides kTargetDelay, so that it limits no commit without a
  // queue. Up to 100 ms, that is the base latency.
  [[nodiscard]] Duration get_window_latency() const;
  // Returns the bandwidth in claims per second, once the log has been saturated for kMaxQueueDelay.
  // Otherwise returns kMaxRate, so a single slow sync causes no refusal.
  [[nodiscard]] double get_rate_limit() const;
  // Returns how long an entry that is proposed now would probably take to commit.
  [[nodiscard]] Duration estimate_latency(TimePoint now) const;
  // Returns true from a probe that has revealed a queue until the log is no longer saturated.
  [[nodiscard]] bool has_queue() const { return bandwidth_.has_value(); }
  // A queue that is too short to make a commit late can still delay the round trip to the
  // followers. Returns the cause of `round_trip`, and starts a probe if that is unknown.
  [[nodiscard]] DelayCause diagnose_round_trip(Duration round_trip, TimePoint now);

 private:
  enum class State : std::uint8_t { kOpen, kDraining, kDrained, kProbing };

  struct Proposal {
    raft::LogIndex index = 0;
    TimePoint time;
    std::uint64_t claim_count = 0;
    // Including its own claims.
    std::uint64_t uncommitted_count = 0;
  };
  // The commits over which a rate is measured.
  struct Period {
    [[nodiscard]] double get_rate() const;

    std::uint64_t claim_count = 0;
    // The time with uncommitted claims.
    Duration busy_time{};
    Duration max_latency{};
  };
  // The late entries, from the one that caused the latest drain.
  struct Lateness {
    [[nodiscard]] bool is_standing_queue(TimePoint now) const;

    TimePoint proposal_time;
    TimePoint first_commit_time = kNever;
    // From the first of their commits to the last.
    Duration commit_span{};
  };

  void record_commit(const Proposal& proposal, TimePoint now);
  void finish_probe(Duration latency, TimePoint now);
  // Returns the longest latency of a commit that has not queued.
  [[nodiscard]] Duration get_latency_limit() const;

  State state_ = State::kOpen;
  // The uncommitted entries with claims, in the order of the log.
  std::deque<Proposal> proposals_;
  raft::LogIndex proposed_index_ = 0;
  // The claims since the last proposal, and those in proposals_.
  std::uint64_t started_count_ = 0;
  std::uint64_t uncommitted_count_ = 0;
  // Of the latest commit.
  TimePoint commit_time_;
  Duration commit_latency_{};
  // When the last probe committed.
  TimePoint probe_time_ = TimePoint::min();
  Period period_;
  std::optional<Duration> base_latency_;
  // A decaying maximum of the rates that single commits have shown.
  double peak_rate_ = 0;
  // In claims per second. Set while the log is the bottleneck.
  std::optional<double> bandwidth_;
  // When the uncommitted claims last filled half of the window, or the demand exceeded the limit.
  TimePoint saturation_time_;
  Lateness lateness_;
  // period_ began with an empty log, so its rate never exceeds the bandwidth.
  bool is_first_period_ = false;
  // The saturation has lasted for kMaxQueueDelay, and was not a single stall.
  bool is_confirmed_ = false;
};

}  // namespace tallytree
