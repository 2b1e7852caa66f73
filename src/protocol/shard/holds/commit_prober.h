#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>

#include "protocol/shard/holds/service_clock.h"
#include "protocol/wire/raft_types.h"

namespace tallytree {

// Collects a ServiceClock's evidence of the log. A probe is a log entry without an effect, so it
// waits for the same disks as a confirmation.
class CommitProber {
 public:
  // `clock` must outlive this object.
  explicit CommitProber(ServiceClock& clock) : clock_(clock) {}

  void record_commits(raft::LogIndex applied_index, TimePoint now) {
    for (; !probes_.empty() && probes_.front().index <= applied_index; probes_.pop_front()) {
      const Duration latency = now - probes_.front().start_time;
      if (latency > get_latency_limit()) {
        clock_.record_slow_commit(probes_.front().start_time, now);
      }
      latencies_.push_back(latency);
      clock_.record_commit(now);
    }
  }
  // Calls `propose`, which returns the index of a new entry, if a probe is due. Returns the time of
  // the next, or kNever if that waits for a commit.
  template <class Propose>
  [[nodiscard]] TimePoint send_probe(TimePoint now, Propose&& propose) {
    if (now >= next_probe_time_ && !probes_.full()) {
      next_probe_time_ = now + kProbeInterval;
      probes_.push_back({now, propose()});
    }
    return probes_.full() ? kNever : next_probe_time_;
  }

 private:
  static constexpr Duration kProbeInterval = kMaxServiceGap * 2 / 5;
  static constexpr std::size_t kMaxProbeCount = kRequestTimeout / kProbeInterval;

  struct Probe {
    TimePoint start_time;
    raft::LogIndex index = 0;
  };

  // A disk that is always slow interrupts nothing, as long as requests get their answer. With group
  // commit, an entry waits for up to two of its syncs.
  [[nodiscard]] Duration get_latency_limit() const {
    const Duration base_latency = latencies_.empty() ? 0ns : std::ranges::min(latencies_);
    return std::min(kMaxServiceGap + 2 * base_latency, kRequestTimeout - kMinRemainingTime);
  }

  ServiceClock& clock_;
  boost::circular_buffer<Probe> probes_{kMaxProbeCount};
  // More than one stall can delay, so the minimum is a latency without a stall.
  boost::circular_buffer<Duration> latencies_{kMaxProbeCount + 1};
  TimePoint next_probe_time_;
};

}  // namespace tallytree
