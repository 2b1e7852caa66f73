#include "loadtest/load/gateway_spread.h"

#include <fmt/format.h>

#include <algorithm>

#include "loadtest/load/request_times.h"
#include "loadtest/load/trace_report.h"

namespace tallytree {
namespace {

// In unit_indexes_, a gateway that the cluster no longer has.
constexpr std::size_t kNoUnit = std::numeric_limits<std::size_t>::max();
constexpr std::size_t kTailUnitCount = 3;
// A cause applies if the unit exceeds the median unit by this much.
constexpr double kMinTailRatio = 1.1;
constexpr double kMinExtraStealPercent = 5;
constexpr double kMinWorkRatio = 1.5;
// More work delays a gateway only if its event loop is at least this busy.
constexpr double kMinBusyPercent = 50;
constexpr double kSlowTraceFraction = 0.1;

}  // namespace

GatewaySpread::GatewaySpread(const History& history, const ClusterConfig& cluster)
    : history_(history),
      unit_indexes_(std::size_t{std::numeric_limits<GatewayIndex>::max()} + 1, kNoUnit) {
  std::map<std::string, std::vector<NodeId>> host_gateways;
  for (const NodeId id : list_nodes(cluster, Role::kGateway)) {
    host_gateways[get_node_config(cluster, id).host].push_back(id);
  }
  are_units_hosts_ = host_gateways.size() > 1;
  for (const auto& [host, gateways] : host_gateways) {
    for (const NodeId id : gateways) {
      if (!are_units_hosts_ || id == gateways.front()) {
        units_.push_back({are_units_hosts_ ? host : format_node_id(id), host});
      }
      units_.back().gateways.push_back(id);
      unit_indexes_[id.index] = units_.size() - 1;
    }
  }
  add_claims();
}

void GatewaySpread::add_claims() {
  start_time_ = history_.duration;
  visit_records(history_.claims, [this](const ClaimRecord& claim) {
    start_time_ = std::min(start_time_, claim.scheduled_at);
  });
  const std::vector<RunTime> sell_out_times = find_sell_out_times(history_);
  std::vector<std::vector<RunTime>> latencies(units_.size());
  visit_requests(history_, [&](const ClaimRecord& claim) {
    const std::size_t index = unit_indexes_[claim.first_gateway];
    if (index == kNoUnit) {
      return;
    }
    Unit& unit = units_[index];
    const double end_ms = to_milliseconds(claim.completed_at - start_time_);
    ++unit.claim_count;
    unit.last_reply_ms = std::fmax(unit.last_reply_ms, end_ms);
    if (counts_as_granted(history_, claim, sell_out_times)) {
      unit.last_grant_ms = std::fmax(unit.last_grant_ms, end_ms);
      latencies[index].push_back(get_latency(claim));
    }
  });
  for (std::size_t index = 0; index < units_.size(); ++index) {
    if (const LatencySummary granted = summarize_latencies(std::move(latencies[index]));
        granted.count != 0) {
      units_[index].granted_p50_ms = granted.p50_ms;
      units_[index].granted_p99_ms = granted.p99_ms;
    }
  }
  visit_records(history_.subscriptions, [&](const SubscriptionRecord& subscription) {
    const std::size_t index = unit_indexes_[subscription.gateway];
    if (const auto delay = find_alarm_delay(subscription, sell_out_times);
        delay && index != kNoUnit) {
      double& max_delay_ms = units_[index].max_alarm_delay_ms;
      max_delay_ms = std::fmax(max_delay_ms, to_milliseconds(*delay));
    }
  });
}

double GatewaySpread::compute_unit_quantile(double Unit::*figure, double fraction) const {
  std::vector<double> values;
  for (const Unit& unit : units_) {
    values.push_back(unit.claim_count == 0 ? std::nan("") : unit.*figure);
  }
  return compute_quantile(std::move(values), fraction);
}

RunTime GatewaySpread::find_grant_end_time() const {
  const double end_ms = compute_unit_quantile(&Unit::last_grant_ms, 0.9);
  return std::isnan(end_ms) ? history_.duration : start_time_ + static_cast<RunTime>(end_ms * 1e3);
}

ReportTable GatewaySpread::create_phase_table() const {
  ReportTable table{.name = "phases",
                    .columns = {"half", "ninety", "last"},
                    .note = fmt::format("of {} {}", units_.size(),
                                        are_units_hosts_ ? "gateway machines" : "gateways")};
  const auto add_row = [&](std::string label, double Unit::*figure, std::string note = "") {
    table.rows.push_back({std::move(label),
                          {compute_unit_quantile(figure, 0.5), compute_unit_quantile(figure, 0.9),
                           compute_unit_quantile(figure, 1)},
                          std::move(note)});
  };
  add_row("granted_p50_ms", &Unit::granted_p50_ms);
  add_row("granted_p99_ms", &Unit::granted_p99_ms);
  add_row("last_grant_ms", &Unit::last_grant_ms, "from the first claim");
  add_row("slowest_alarm_ms", &Unit::max_alarm_delay_ms, "from its sale's sell-out");
  add_row("last_reply_ms", &Unit::last_reply_ms, "from the first claim");
  return table;
}

std::string GatewaySpread::describe_slowest_stage(std::size_t unit_index) const {
  const SortedTraces all_traces = sort_traces(history_);
  SortedTraces own_traces = all_traces;
  std::erase_if(own_traces, [&](const TraceRecord* trace) {
    return unit_indexes_[trace->gateway] != unit_index;
  });
  if (own_traces.empty()) {
    return "no traces";
  }
  const double infinity = std::numeric_limits<double>::infinity();
  const std::vector<double> own = compute_stage_means(own_traces, infinity, kSlowTraceFraction);
  const std::vector<double> all = compute_stage_means(all_traces, infinity, kSlowTraceFraction);
  std::size_t slowest = 0;
  for (std::size_t stage = 1; stage < own.size(); ++stage) {
    slowest = own[stage] - all[stage] > own[slowest] - all[slowest] ? stage : slowest;
  }
  return fmt::format("{} {:.1f} ms against {:.1f}", history_.stage_names[slowest], own[slowest],
                     all[slowest]);
}

ReportTable GatewaySpread::create_tail_table(const ClusterUsage& usage) const {
  std::vector<std::size_t> indexes;
  std::vector<double> steal_percents;
  for (std::size_t index = 0; index < units_.size(); ++index) {
    steal_percents.push_back(usage.get_steal_percent(units_[index].host));
    if (!std::isnan(units_[index].granted_p99_ms)) {
      indexes.push_back(index);
    }
  }
  std::ranges::sort(indexes, std::greater(),
                    [this](std::size_t index) { return units_[index].granted_p99_ms; });
  indexes.resize(std::min(indexes.size(), kTailUnitCount));
  const std::vector<bool> is_failed = find_failed_gateways(history_);
  ReportTable table{.name = "slowest",
                    .columns = {"p99_ms", "work_ratio", "steal", "busiest_loop"},
                    .note = "cause; the stage in which its slowest tenth most exceeds that of all"};
  for (const std::size_t index : indexes) {
    const Unit& unit = units_[index];
    const double work_ratio = unit.claim_count / compute_unit_quantile(&Unit::claim_count, 0.5);
    double running_percent = std::nan("");
    bool has_failed = false;
    for (const NodeId id : unit.gateways) {
      running_percent = std::fmax(running_percent, usage.get_running_percent(id));
      has_failed = has_failed || is_failed[id.index];
    }
    std::string_view cause = "waiting for others";
    if (has_failed) {
      cause = "a fault";
    } else if (unit.granted_p99_ms <=
               kMinTailRatio * compute_unit_quantile(&Unit::granted_p99_ms, 0.5)) {
      cause = "no tail";
    } else if (steal_percents[index] >=
               compute_quantile(steal_percents, 0.5) + kMinExtraStealPercent) {
      cause = "a slower machine";
    } else if (work_ratio >= kMinWorkRatio && running_percent >= kMinBusyPercent) {
      cause = "more work";
    }
    table.rows.push_back({unit.name,
                          {unit.granted_p99_ms, work_ratio, steal_percents[index], running_percent},
                          fmt::format("{}; {}", cause, describe_slowest_stage(index))});
  }
  return table;
}

}  // namespace tallytree
