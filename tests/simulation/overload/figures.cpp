#include "simulation/overload/figures.h"

#include <algorithm>

namespace tallytree::simulation {
namespace {

constexpr double kMaxGapPercent = 0.1;
constexpr double kMaxQuietRefusalPercent = 0.1;
constexpr Duration kMaxAlarmDelay = 2s;
// The goodput counts from this long after the start of the disturbance.
constexpr Duration kReactionTime = 500ms;
// The latency is normal in a period whose p99 is at most twice the earlier one, plus the margin.
constexpr Duration kLatencyPeriod = 250ms;
constexpr Duration kLatencyMargin = 20ms;

// Returns the quantile of the claims that started in [start_time, end_time).
Duration measure_latency(const std::deque<ClientRequest>& requests, TrueTime start_time,
                         TrueTime end_time, int percent) {
  std::vector<Duration> latencies;
  for (auto request =
           std::ranges::lower_bound(requests, start_time, {}, &ClientRequest::start_time);
       request != requests.end() && request->start_time < end_time; ++request) {
    if (request->action == KeyAction::kClaim) {
      latencies.push_back(request->has_failed() ? kInfiniteLatency
                                                : request->end_time - request->start_time);
    }
  }
  require(!latencies.empty(), "no claim started from {} to {}", start_time, end_time);
  const auto quantile = latencies.begin() + (std::ssize(latencies) - 1) * percent / 100;
  std::ranges::nth_element(latencies, quantile);
  return *quantile;
}

Duration measure_recovery(const std::deque<ClientRequest>& requests, const Timeline& timeline,
                          Duration base_p99) {
  for (TrueTime end_time = timeline.load_end; end_time > timeline.disturbance_end;
       end_time -= kLatencyPeriod) {
    if (measure_latency(requests, end_time - kLatencyPeriod, end_time, 99) >
        2 * base_p99 + kLatencyMargin) {
      return end_time == timeline.load_end ? kInfiniteLatency : end_time - timeline.disturbance_end;
    }
  }
  return 0ns;
}

std::string format_ms(Duration duration) {
  return duration == kInfiniteLatency ? "inf" : std::to_string(duration / 1ms);
}

}  // namespace

void measure_requests(const std::deque<ClientRequest>& requests, const Timeline& timeline,
                      Figures& figures) {
  // Of some requests, those that have a property.
  struct Share {
    void add_request(bool is_included, bool has_property) {
      total += is_included ? 1 : 0;
      count += is_included && has_property ? 1 : 0;
    }
    [[nodiscard]] double get_percent() const { return compute_percent(count, total); }

    std::int64_t count = 0;
    std::int64_t total = 0;
  };
  Share grants;
  Share claims;
  Share final_claims;
  Share quiet_claims;
  Share checkouts;
  Share releases;
  const TrueTime goodput_start = timeline.disturbance_start + kReactionTime;
  for (const ClientRequest& request : requests) {
    const bool is_claim = request.action == KeyAction::kClaim;
    grants.add_request(
        request.end_time >= goodput_start && request.end_time < timeline.disturbance_end,
        request.status == Status::kGranted);
    claims.add_request(is_claim, request.has_failed());
    final_claims.add_request(is_claim && request.start_time >= timeline.load_end - 1s,
                             request.has_failed());
    quiet_claims.add_request(
        request.is_quiet && is_claim && request.start_time >= timeline.disturbance_start &&
            request.start_time<timeline.disturbance_end, request.refusal_count> 0 ||
        request.has_failed());
    checkouts.add_request(!is_claim, request.status != Status::kOk);
    releases.add_request(request.action == KeyAction::kRelease, request.status != Status::kOk);
    figures.refusal_count += request.refusal_count;
  }
  figures.goodput_percent = compute_percent(
      grants.count, figures.capacity * (timeline.disturbance_end - goodput_start) / 1s);
  figures.claim_count = claims.total;
  figures.failed_claim_count = claims.count;
  figures.final_failure_percent = final_claims.get_percent();
  figures.quiet_refusal_percent = quiet_claims.get_percent();
  figures.failed_checkout_count = checkouts.count;
  figures.failed_release_percent = releases.get_percent();

  figures.base_p99 = measure_latency(requests, timeline.disturbance_start - 1s,
                                     timeline.disturbance_start - kReactionTime, 99);
  require(figures.base_p99 != kInfiniteLatency,
          "over 1% of the claims failed before the disturbance");
  figures.disturbed_p99 = measure_latency(
      requests, timeline.disturbance_start,
      timeline.disturbance_start +
          std::min(figures.catch_up_time, timeline.disturbance_end - timeline.disturbance_start),
      99);
  figures.stall =
      measure_latency(requests, timeline.disturbance_start - kReactionTime, timeline.load_end, 100);
  figures.recovery_time = measure_recovery(requests, timeline, figures.base_p99);
  figures.max_recovery_time = timeline.recovery_deadline - timeline.disturbance_end;
}

std::string format_figures(const Figures& figures, const OverloadPlan& plan) {
  std::string text = fmt::format(
      "capacity={} goodput_percent={:.0f} gap_percent={:.2f} claims={} failed_claims={} "
      "final_failure_percent={:.0f} refusals={} timeouts={} failed_checkouts={} "
      "failed_release_percent={:.1f} base_p99_ms={} disturbed_p99_ms={} stall_ms={} recovery_ms={}",
      figures.capacity, figures.goodput_percent, figures.gap_percent, figures.claim_count,
      figures.failed_claim_count, figures.final_failure_percent, figures.refusal_count,
      figures.timeout_count, figures.failed_checkout_count, figures.failed_release_percent,
      format_ms(figures.base_p99), format_ms(figures.disturbed_p99), format_ms(figures.stall),
      format_ms(figures.recovery_time));
  for (const Target target : plan.targets) {
    if (target == Target::kAlarm) {
      text += " alarm_ms=" + format_ms(figures.alarm_delay);
    } else if (target == Target::kIsolation) {
      text += fmt::format(" quiet_refusal_percent={:.1f}", figures.quiet_refusal_percent);
    } else if (target == Target::kCatchUp) {
      text += " catch_up_ms=" + format_ms(figures.catch_up_time);
    }
  }
  return text;
}

std::vector<std::string> list_misses(const Figures& figures, const OverloadPlan& plan) {
  std::vector<std::string> misses;
  const auto check_target = [&](Target target, bool is_met, std::string miss) {
    if (!is_met && std::ranges::count(plan.targets, target) != 0) {
      misses.push_back(std::move(miss));
    }
  };
  check_target(Target::kGoodput, figures.goodput_percent > plan.min_goodput_percent,
               fmt::format("goodput_percent is not above {}", plan.min_goodput_percent));
  check_target(Target::kGaps, figures.gap_percent < kMaxGapPercent,
               fmt::format("gap_percent is not below {}", kMaxGapPercent));
  check_target(Target::kAlarm, figures.alarm_delay <= kMaxAlarmDelay,
               "alarm_ms exceeds " + format_ms(kMaxAlarmDelay));
  check_target(Target::kRecovery, figures.recovery_time <= figures.max_recovery_time,
               "recovery_ms exceeds " + format_ms(figures.max_recovery_time));
  check_target(Target::kIsolation, figures.quiet_refusal_percent < kMaxQuietRefusalPercent,
               fmt::format("quiet_refusal_percent is not below {}", kMaxQuietRefusalPercent));
  check_target(Target::kCheckouts, figures.failed_checkout_count == 0, "failed_checkouts is not 0");
  check_target(Target::kStall, figures.stall <= plan.max_stall,
               "stall_ms exceeds " + format_ms(plan.max_stall));
  check_target(Target::kCatchUp, figures.catch_up_time != kInfiniteLatency,
               "catch_up_ms exceeds " + format_ms(plan.disturbance_duration));
  check_target(Target::kCatchUp, figures.disturbed_p99 <= figures.base_p99 * 3 / 2,
               "disturbed_p99_ms exceeds 1.5 times base_p99_ms");
  check_target(Target::kNoFailure, figures.failed_claim_count == 0, "failed_claims is not 0");
  check_target(Target::kNoTimeout, figures.timeout_count == 0, "timeouts is not 0");
  return misses;
}

}  // namespace tallytree::simulation
