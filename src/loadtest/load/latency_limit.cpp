#include "loadtest/load/latency_limit.h"

#include <fmt/format.h>

#include <cmath>

#include "admin/plan/shape.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree {
namespace {

// The median includes the wakeups of idle cores, and can exceed the time under load.
constexpr double kUnloadedQuantile = 0.1;

double get_round_trip_us(const UsageRecord& record) {
  return static_cast<double>(record.received_at - record.sent_at - record.sample.handling_us);
}

double get_sync_us(const UsageRecord& record) {
  return record.sample.sync_us == 0 ? std::nan("") : static_cast<double>(record.sample.sync_us);
}

// Returns a low quantile of a role's values before the load, or without those the lowest during it.
double find_unloaded_ms(const History& history, Role role, RunTime load_began_at,
                        double (*get_value_us)(const UsageRecord&)) {
  std::vector<double> unloaded_values;
  std::vector<double> loaded_values;
  for (const GeneratorRecord& generator : history.generators) {
    for (const NodeUsage& usage : generator.usage) {
      if (const std::optional<NodeId> id = parse_node_id(usage.node); !id || id->role != role) {
        continue;
      }
      for (const UsageRecord& record : usage.records) {
        (record.received_at < load_began_at ? unloaded_values : loaded_values)
            .push_back(get_value_us(record) / 1e3);
      }
    }
  }
  const double value = compute_quantile(std::move(unloaded_values), kUnloadedQuantile);
  return std::isnan(value) ? compute_quantile(std::move(loaded_values), 0) : value;
}

}  // namespace

ReportTable create_limit_table(const History& history, const ClusterConfig& cluster,
                               RunTime load_began_at, const LatencySummary& granted) {
  ReportTable table{.name = "limit", .columns = {"count", "each_ms", "total_ms"}};
  double total_ms = 0;
  const auto add_term = [&](std::string label, double count, double each_ms, std::string note) {
    if (count > 0) {
      table.rows.push_back({std::move(label), {count, each_ms, count * each_ms}, std::move(note)});
      total_ms += count * each_ms;
    }
  };
  const auto add_round_trips = [&](Role role, double count, std::string note) {
    add_term(fmt::format("{}_round_trip", format_role(role)), count,
             find_unloaded_ms(history, role, load_began_at, get_round_trip_us), std::move(note));
  };
  const Levels levels = list_levels(cluster);
  add_term("write_wait", 1, history.flush_interval / 2e3, "half of the generator's flush interval");
  add_round_trips(Role::kGateway, 1, "");
  add_round_trips(Role::kCombiner, static_cast<double>(levels.size() - 1), "");
  // A child may send, and receive, one frame per 2 * child_count / kMessageLimit seconds.
  add_term("frame_wait", 1, 1e3 * static_cast<double>(levels.back().size()) / kMessageLimit,
           fmt::format("{} children share a shard leader's {} messages/s", levels.back().size(),
                       kMessageLimit));
  for (const Role role : {Role::kShard, Role::kRoot}) {
    add_round_trips(role, 2, "to the leader, and to its quorum");
    add_term(fmt::format("{}_sync", format_role(role)), 1,
             find_unloaded_ms(history, role, load_began_at, get_sync_us), "");
  }
  table.rows.push_back(
      {"total",
       {std::nan(""), std::nan(""), total_ms},
       fmt::format("the granted p50 is {:.1f} times that, and the p99 {:.1f} times",
                   granted.p50_ms / total_ms, granted.p99_ms / total_ms)});
  return table;
}

}  // namespace tallytree
