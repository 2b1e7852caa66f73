#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "protocol/shard/log_meter.h"
#include "protocol/tree/quota.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree {

// Decides a shard leader's quota. Its rate is the lower of the CPU rate and the log's bandwidth,
// and its window covers kTargetDelay plus the latencies without load. See journal/flow-control.md.
//
// The CPU rate is the number of claims per second of running or waiting for a core. Unlike goodput,
// it does not fall when the leader is given less work.
class RateController {
 public:
  struct Inputs {
    raft::LogIndex applied_index = 0;
    Duration root_latency{};
    // The claims that have started, and wait for the log or the root.
    std::size_t waiting_count = 0;
    // The sum of the children's demands.
    std::uint64_t demand = 0;
  };

  explicit RateController(Environment& environment)
      : sampler_([&environment] { return environment.read_cpu_usage(); }, kCpuSampleInterval) {}

  // Each flush calls update_quota, then record_claims for the claims that it starts, and then
  // record_proposal with the last index of the log.
  void update_quota(const Inputs& inputs, TimePoint now);
  void record_claims(std::size_t count) {
    claim_count_ += count;
    log_.record_claims(count);
  }
  void record_proposal(raft::LogIndex last_index, TimePoint now) {
    log_.record_proposal(last_index, now);
  }
  // Called on followers too, with the number of claims that this process has applied.
  void observe_log(std::uint64_t applied_claim_count, TimePoint now);
  // Forgets the log of the previous term, except for its recent rate. The CPU rate still applies,
  // unless it leaves no room for the backlog of a failover at that rate.
  void start_term();

  [[nodiscard]] LaneQuota get_quota() const { return quota_; }
  // Returns get_quota, with a window that follows the log's measured rate while commits are late.
  [[nodiscard]] LaneQuota get_offered_quota() const;
  // In claims per second.
  [[nodiscard]] double get_cpu_rate() const;
  // Returns the share of the latest sample's time for which the leader waited for a core.
  [[nodiscard]] std::uint8_t get_wait_percent() const { return wait_percent_; }
  // Returns the most claims that the leader may start before its next proposal.
  [[nodiscard]] std::size_t get_start_limit() const { return log_.get_start_limit(); }
  // Returns the least time that a claim must have left at its start, since a late answer leaves a
  // gap.
  [[nodiscard]] Duration get_min_remaining_time(TimePoint now) const;
  [[nodiscard]] bool has_log_queue() const { return log_.has_queue(); }
  [[nodiscard]] DelayCause diagnose_round_trip(Duration round_trip, TimePoint now) {
    return log_.diagnose_round_trip(round_trip, now);
  }

 private:
  void update_averages(const CpuSample& sample, std::size_t waiting_count);

  CpuSampler sampler_;
  LogMeter log_;
  LaneQuota quota_ = kInitialQuota;
  Duration root_latency_{};
  std::uint8_t wait_percent_ = 0;
  std::size_t claim_count_ = 0;
  // Moving averages: claims per second, and the fraction of the time that the leader was busy.
  double claim_rate_ = 0;
  double busy_fraction_ = 0;
  // The applied claims per second over kMaxQueueDelay, and the last arguments of observe_log.
  double applied_rate_ = 0;
  std::uint64_t applied_claim_count_ = 0;
  std::optional<TimePoint> observation_time_;
};

}  // namespace tallytree
