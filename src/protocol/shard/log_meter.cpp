#include "protocol/shard/log_meter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "protocol/tree/quota.h"

namespace tallytree {

void LogMeter::record_proposal(raft::LogIndex last_index, TimePoint now) {
  const bool has_entry = std::exchange(proposed_index_, last_index) < last_index;
  const std::uint64_t count = std::exchange(started_count_, 0);
  if (count == 0) {
    return;
  }
  if (has_entry) {
    uncommitted_count_ += count;
    proposals_.push_back({last_index, now, count, uncommitted_count_});
  }
  if (state_ == State::kDrained) {
    state_ = has_entry ? State::kProbing : State::kOpen;
  }
}

void LogMeter::record_commits(raft::LogIndex applied_index, bool has_excess_demand, TimePoint now) {
  // On long links the rate limit itself keeps the log's queue short.
  if (bandwidth_ &&
      (2 * uncommitted_count_ >= get_window() || (is_confirmed_ && has_excess_demand))) {
    saturation_time_ = now;
  } else if (now - saturation_time_ > kTargetDelay + get_latency_limit()) {
    bandwidth_.reset();
  }
  for (; !proposals_.empty() && proposals_.front().index <= applied_index; proposals_.pop_front()) {
    record_commit(proposals_.front(), now);
  }
  if (proposals_.empty()) {
    state_ = state_ == State::kDraining ? State::kDrained : state_;
  } else if (state_ == State::kOpen && base_latency_ &&
             now - proposals_.front().time >
                 get_latency_limit() + (bandwidth_ ? kTargetDelay : Duration())) {
    state_ = State::kDraining;
    lateness_ = {.proposal_time = proposals_.front().time};
  }
  if (state_ != State::kOpen || !bandwidth_) {
    return;
  }
  if (period_.busy_time >= kMaxQueueDelay) {
    // The window exceeds what the bandwidth needs, so it finds a higher one. Only a probe lowers
    // it.
    bandwidth_ = std::max(*bandwidth_, std::exchange(period_, {}).get_rate());
    is_first_period_ = false;
    is_confirmed_ = true;
  } else if (is_first_period_) {
    // The rate of a drain is far too low if the late commit was a single stall.
    bandwidth_ = std::max(*bandwidth_, period_.get_rate());
    is_confirmed_ = is_confirmed_ || lateness_.is_standing_queue(now);
  }
}

std::size_t LogMeter::get_start_limit() const {
  if (state_ != State::kOpen) {
    return state_ == State::kDrained ? 1 : 0;
  }
  return get_window() - std::min(get_window(), uncommitted_count_);
}

Duration LogMeter::get_window_latency() const {
  return std::max(base_latency_.value_or(0ns), get_latency_limit() - kTargetDelay);
}

double LogMeter::get_rate_limit() const {
  return is_confirmed_ ? bandwidth_.value_or(kMaxRate) : kMaxRate;
}

Duration LogMeter::estimate_latency(TimePoint now) const {
  // An old measurement must not refuse the claims that would replace it.
  const Duration latency = now - commit_time_ < kTargetDelay ? commit_latency_ : Duration();
  if (proposals_.empty()) {
    return latency;
  }
  const Seconds queue_delay(static_cast<double>(uncommitted_count_ + started_count_) /
                            std::max(bandwidth_.value_or(peak_rate_), 1.0));
  return std::max(
      {latency, now - proposals_.front().time, std::chrono::duration_cast<Duration>(queue_delay)});
}

DelayCause LogMeter::diagnose_round_trip(Duration round_trip, TimePoint now) {
  // A longer queue causes a probe by itself, and an idle log has none.
  if (round_trip > get_latency_limit() || round_trip <= 2 * base_latency_.value_or(round_trip) ||
      (proposals_.empty() && commit_time_ < now - kTargetDelay)) {
    return DelayCause::kNetwork;
  }
  if (probe_time_ > now - kTargetDelay) {
    return DelayCause::kQueue;
  }
  if (state_ == State::kOpen) {
    state_ = State::kDraining;
    lateness_ = {.proposal_time = now};
  }
  return DelayCause::kUnknown;
}

void LogMeter::record_commit(const Proposal& proposal, TimePoint now) {
  const Duration latency = now - proposal.time;
  const Duration busy_time = now - std::max(std::exchange(commit_time_, now), proposal.time);
  uncommitted_count_ -= proposal.claim_count;
  commit_latency_ = latency;
  if (state_ == State::kProbing) {
    return finish_probe(latency, now);
  }
  if (latency > get_latency_limit()) {
    lateness_.first_commit_time = std::min(lateness_.first_commit_time, now);
    lateness_.commit_span = now - lateness_.first_commit_time;
  }
  const double weight = std::min(Seconds(busy_time) / kMaxQueueDelay, 1.0);
  // The base falls slowly, so that the occasional fast sync of a slow disk causes no probe.
  const Duration base_latency = base_latency_.value_or(latency);
  base_latency_ = base_latency - std::chrono::duration_cast<Duration>(
                                     weight * std::max(base_latency - latency, Duration()));
  peak_rate_ =
      std::max((1 - weight) * peak_rate_, Period{proposal.uncommitted_count, latency}.get_rate());
  period_ = {period_.claim_count + proposal.claim_count, period_.busy_time + busy_time,
             std::max(period_.max_latency, latency)};
  // A period starts after a commit without a queue. Any later, the log may already have done much
  // of the work for the next commit, and the period's rate would exceed the bandwidth.
  if (state_ == State::kOpen && !bandwidth_ && 2 * latency <= get_latency_limit()) {
    period_ = {};
  }
}

void LogMeter::finish_probe(Duration latency, TimePoint now) {
  spdlog::debug("log probe: {} ms, after commits of up to {} ms at {:.0f} claims/s", latency / 1ms,
                period_.max_latency / 1ms, period_.get_rate());
  state_ = State::kOpen;
  base_latency_ = latency;
  probe_time_ = now;
  if (period_.max_latency > get_latency_limit()) {
    is_confirmed_ = is_confirmed_ && bandwidth_;
    is_first_period_ = true;
    saturation_time_ = now;
    bandwidth_ = period_.get_rate();
  }
  period_ = {};
}

double LogMeter::Period::get_rate() const {
  return static_cast<double>(claim_count) / Seconds(std::max<Duration>(busy_time, 1us)).count();
}

// After a single stall, the late entries commit together.
bool LogMeter::Lateness::is_standing_queue(TimePoint now) const {
  return now - proposal_time >= kMaxQueueDelay && commit_span >= kTargetDelay;
}

// With group commit, an entry waits for up to two syncs without any queue.
Duration LogMeter::get_latency_limit() const {
  return 2 * base_latency_.value_or(0ns) + kTargetDelay / 3;
}

std::uint64_t LogMeter::get_window() const {
  if (bandwidth_) {
    return compute_quota(*bandwidth_, get_window_latency()).window;
  }
  // Slow start: this grows at least fourfold per commit, until commits are late.
  return static_cast<std::uint64_t>(
      std::max<double>(kMinWindow, 2 * peak_rate_ * Seconds(get_latency_limit()).count()));
}

}  // namespace tallytree
