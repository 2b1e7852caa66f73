#include "loadtest/load/load_report.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "loadtest/load/request_times.h"

namespace tallytree {
namespace {

constexpr RunTime kTimelineInterval = 10'000;
constexpr std::size_t kIntervalsPerSecond = kRunTimePerSecond / kTimelineInterval;

// Returns the backlog at the end of each timeline interval, without the claims of failed gateways.
std::vector<std::int64_t> compute_backlog(const History& history) {
  const std::vector<bool> is_failed = find_failed_gateways(history);
  std::vector<std::int64_t> backlog(history.duration / kTimelineInterval + 1);
  visit_requests(history, [&](const ClaimRecord& claim) {
    if (!is_failed[claim.first_gateway]) {
      const std::size_t end = std::max(claim.scheduled_at, claim.completed_at) / kTimelineInterval;
      backlog.resize(std::max(backlog.size(), end + 1));
      ++backlog[claim.scheduled_at / kTimelineInterval];
      --backlog[end];
    }
  });
  std::partial_sum(backlog.begin(), backlog.end(), backlog.begin());
  return backlog;
}

// The backlog is normal up to 1.5 times its maximum in the second before the fault. It has cleared
// at the start of the first 100 ms after `start` throughout which it is normal.
RunTime find_backlog_clear_delay(const std::vector<std::int64_t>& backlog, RunTime fault_at,
                                 RunTime start) {
  constexpr std::size_t kNormalIntervalCount = 10;
  const std::size_t fault_index =
      std::min<std::size_t>(fault_at / kTimelineInterval, backlog.size());
  std::int64_t earlier_maximum = 1;
  for (std::size_t age = 1; age <= std::min(fault_index, kIntervalsPerSecond); ++age) {
    earlier_maximum = std::max(earlier_maximum, backlog[fault_index - age]);
  }
  const std::size_t start_index = start / kTimelineInterval;
  std::size_t clear_index = start_index;
  for (std::size_t index = start_index;
       index < std::min(backlog.size(), clear_index + kNormalIntervalCount); ++index) {
    if (2 * backlog[index] > 3 * earlier_maximum) {
      clear_index = index + 1;
    }
  }
  return clear_index == start_index
             ? 0
             : static_cast<RunTime>(clear_index + 1) * kTimelineInterval - start;
}

// Returns the highest p99 of the claims that were scheduled in one whole second of [start, end).
double find_max_p99_ms(const History& history, RunTime start, RunTime end) {
  std::vector<std::vector<RunTime>> latencies((end - std::min(start, end)) / kRunTimePerSecond);
  visit_requests(history, [&](const ClaimRecord& claim) {
    if (const std::size_t index = (claim.scheduled_at - start) / kRunTimePerSecond;
        claim.scheduled_at >= start && index < latencies.size()) {
      latencies[index].push_back(get_latency(claim));
    }
  });
  double max_p99_ms = 0;
  for (std::vector<RunTime>& second : latencies) {
    max_p99_ms = std::max(max_p99_ms, summarize_latencies(std::move(second)).p99_ms);
  }
  return max_p99_ms;
}

FaultReport create_fault_report(const History& history, const std::vector<std::int64_t>& backlog,
                                const FaultRecord& fault) {
  const RunTime start = fault.ended_at < history.duration ? fault.ended_at : fault.began_at;
  const RunTime delay = find_backlog_clear_delay(backlog, fault.began_at, start);
  return {
      fault.action,
      fault.node,
      to_milliseconds(fault.began_at),
      to_milliseconds(find_backlog_clear_delay(backlog, fault.began_at, fault.began_at)),
      to_milliseconds(start + delay < history.duration ? delay : kNoTime),
      compute_goodput(history, start + kReactionTime, std::min(start + delay, history.duration)),
      find_max_p99_ms(history, kRunTimePerSecond, fault.began_at),
      find_max_p99_ms(history, fault.ended_at, history.duration)};
}

class ReportBuilder {
 public:
  explicit ReportBuilder(const History& history)
      : history_(history),
        sell_out_times_(find_sell_out_times(history)),
        is_failed_gateway_(find_failed_gateways(history)),
        last_answer_at_(history.duration) {}

  LoadReport build_report() {
    add_claims();
    add_reads();
    add_checkouts();
    add_attempts();
    add_alarms();
    add_totals();
    report_.overload = create_overload_report(history_);
    if (!history_.faults.empty()) {
      const std::vector<std::int64_t> backlog = compute_backlog(history_);
      for (const FaultRecord& fault : history_.faults) {
        report_.faults.push_back(create_fault_report(history_, backlog, fault));
      }
    }
    return std::move(report_);
  }

 private:
  template <typename Record>
  void count_request(const Record& record) {
    const auto is_in_peak = [this](RunTime time) {
      return time >= history_.peak_began_at && time < history_.peak_ended_at;
    };
    peak_offered_count_ += is_in_peak(record.scheduled_at) ? 1 : 0;
    if (is_answer(record.outcome)) {
      ++answer_count_;
      peak_answer_count_ += is_in_peak(record.completed_at) ? 1 : 0;
      last_answer_at_ = std::max(last_answer_at_, record.completed_at);
    }
  }

  void add_claims() {
    std::vector<RunTime> granted;
    std::vector<RunTime> waitlisted;
    std::vector<RunTime> sold_out;
    RunTime stall = 0;
    visit_requests(history_, [&](const ClaimRecord& claim) {
      count_request(claim);
      (counts_as_granted(history_, claim, sell_out_times_) ? granted
       : claim.outcome == Outcome::kWaitlisted             ? waitlisted
                                                           : sold_out)
          .push_back(get_latency(claim));
      if (!is_failed_gateway_[claim.first_gateway]) {
        stall = std::max(stall, get_latency(claim));
      }
    });
    report_.granted = summarize_latencies(std::move(granted));
    report_.waitlisted = summarize_latencies(std::move(waitlisted));
    report_.sold_out = summarize_latencies(std::move(sold_out));
    report_.stall_ms = to_milliseconds(stall);
  }

  void add_reads() {
    std::vector<RunTime> latencies;
    visit_records(history_.reads, [&](const ReadRecord& read) {
      count_request(read);
      latencies.push_back(get_latency(read));
      ++outcome_counts_.at(static_cast<std::size_t>(read.outcome));
    });
    report_.reads = summarize_latencies(std::move(latencies));
  }

  void add_checkouts() {
    std::vector<RunTime> latencies;
    visit_records(history_.holds, [&](const HoldRecord& record) {
      if (record.action != HoldRecord::Action::kOfferEvent && !record.is_retried) {
        latencies.push_back(get_latency(record));
      }
      if (is_transient(record.outcome)) {
        ++outcome_counts_.at(static_cast<std::size_t>(record.outcome));
      }
    });
    report_.checkout = summarize_latencies(std::move(latencies));
  }

  // The lag must also hold while seats remain, which can be a small part of the run.
  void add_attempts() {
    std::vector<RunTime> lags;
    std::array<std::uint64_t, 2> counts{};  // All requests, and those before their sale sold out.
    std::array<std::uint64_t, 2> late_counts{};
    const auto add_lag = [&](const auto& record) {
      const RunTime lag = lags.emplace_back(record.sent_at - record.scheduled_at);
      const std::size_t class_count = record.scheduled_at < sell_out_times_[record.sale] ? 2 : 1;
      for (std::size_t index = 0; index < class_count; ++index) {
        ++counts.at(index);
        late_counts.at(index) += lag > history_.max_schedule_lag ? 1 : 0;
      }
    };
    visit_records(history_.claims, [&](const ClaimRecord& claim) {
      ++report_.attempt_count;
      ++outcome_counts_.at(static_cast<std::size_t>(claim.outcome));
      if (claim.retry_count == 0) {
        add_lag(claim);
      } else {
        ++report_.retry_count;
      }
    });
    visit_records(history_.reads, add_lag);
    report_.schedule_lag = summarize_latencies(std::move(lags));
    report_.is_valid = 100 * late_counts[0] <= counts[0] && 100 * late_counts[1] <= counts[1];
  }

  void add_alarms() {
    std::vector<RunTime> delays;
    visit_records(history_.subscriptions, [&](const SubscriptionRecord& subscription) {
      const std::optional<RunTime> delay = find_alarm_delay(subscription, sell_out_times_);
      if (delay && !is_failed_gateway_[subscription.gateway]) {
        delays.push_back(*delay);
      }
    });
    report_.alarm_delay = summarize_latencies(std::move(delays));
  }

  void add_totals() {
    const auto get_rate = [](std::uint64_t count, RunTime duration) {
      return static_cast<double>(count) * kRunTimePerSecond / std::max(duration, RunTime{1});
    };
    const RunTime peak_duration = history_.peak_ended_at - history_.peak_began_at;
    report_.offered_rate = get_rate(peak_offered_count_, peak_duration);
    report_.achieved_rate = get_rate(peak_answer_count_, peak_duration);
    report_.goodput = get_rate(answer_count_, last_answer_at_);
    for (auto index = static_cast<std::size_t>(Outcome::kClosed);
         index <= static_cast<std::size_t>(Outcome::kAbandoned); ++index) {
      if (outcome_counts_.at(index) != 0) {
        report_.errors.emplace(format_outcome(static_cast<Outcome>(index)),
                               outcome_counts_.at(index));
      }
    }
    report_.flush_interval_ms = to_milliseconds(history_.flush_interval);
    report_.max_schedule_lag_ms = to_milliseconds(history_.max_schedule_lag);
    for (const GeneratorRecord& generator : history_.generators) {
      report_.generator_thread_count += generator.thread_count;
      report_.generator_cpu_seconds += generator.cpu_seconds;
      report_.generator_peak_core_count += generator.peak_core_count;
      report_.generator_write_count += generator.write_count;
    }
  }

  const History& history_;
  std::vector<RunTime> sell_out_times_;
  std::vector<bool> is_failed_gateway_;
  RunTime last_answer_at_;
  std::uint64_t answer_count_ = 0;
  std::uint64_t peak_offered_count_ = 0;
  std::uint64_t peak_answer_count_ = 0;
  std::array<std::uint64_t, kOutcomeCount> outcome_counts_{};
  LoadReport report_;
};

}  // namespace

LatencySummary summarize_latencies(std::vector<RunTime> latencies) {
  if (latencies.empty()) {
    return {};
  }
  // Each selection partitions the range for the next, higher one.
  auto lower = latencies.begin();
  const auto select_percentile = [&](std::size_t per_mille) {
    const std::size_t rank = (latencies.size() * per_mille + 999) / 1000;
    const auto element = latencies.begin() + static_cast<std::ptrdiff_t>(rank - 1);
    std::nth_element(std::exchange(lower, element), element, latencies.end());
    return to_milliseconds(*element);
  };
  return {latencies.size(),
          static_cast<std::uint64_t>(std::count(latencies.begin(), latencies.end(), kNoTime)),
          select_percentile(500),
          select_percentile(990),
          select_percentile(999),
          select_percentile(1000)};
}

LoadReport create_load_report(const History& history) {
  return ReportBuilder(history).build_report();
}

std::uint64_t count_failed_claims(const LoadReport& report) {
  return report.granted.failed_count + report.sold_out.failed_count;
}

std::vector<TimelineRow> create_timeline(const History& history) {
  const std::vector<std::int64_t> backlog = compute_backlog(history);
  std::vector<TimelineRow> rows(backlog.size());
  std::vector<std::vector<RunTime>> latencies(rows.size());
  visit_requests(history, [&](const ClaimRecord& claim) {
    if (const std::size_t index = claim.scheduled_at / kTimelineInterval; index < rows.size()) {
      latencies[index].push_back(get_latency(claim));
      rows[index].granted_count += claim.outcome == Outcome::kGranted ? 1 : 0;
    }
  });
  for (std::size_t index = 0; index < rows.size(); ++index) {
    rows[index].time_ms = to_milliseconds(static_cast<RunTime>(index) * kTimelineInterval);
    rows[index].backlog = backlog[index];
    rows[index].latency = summarize_latencies(std::move(latencies[index]));
  }
  return rows;
}

}  // namespace tallytree
