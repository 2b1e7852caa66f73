#include "loadtest/load/cluster_usage.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

namespace tallytree {
namespace {

using metrics::MachineTicks;
using metrics::UsageSample;

constexpr std::size_t kNamedLoopCount = 3;

double compute_mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

}  // namespace

ClusterUsage::ClusterUsage(const History& history, const ClusterConfig& cluster, RunTime began_at,
                           RunTime ended_at)
    : cluster_(cluster), began_at_(began_at), ended_at_(ended_at) {
  std::map<std::string, const NodeUsage*> usage_by_name;
  for (const GeneratorRecord& generator : history.generators) {
    for (const NodeUsage& usage : generator.usage) {
      const NodeUsage*& longest = usage_by_name.try_emplace(usage.node, &usage).first->second;
      longest = usage.records.size() > longest->records.size() ? &usage : longest;
    }
  }
  for (const NodeConfig& node : cluster.nodes) {
    const auto usage = usage_by_name.find(format_node_id(node.id));
    if (usage == usage_by_name.end()) {
      continue;
    }
    nodes_.insert({node.id, usage->second});
    if (std::isnan(get_running_percent(node.id))) {
      nodes_.erase(node.id);
      continue;
    }
    NodeId& host_node = host_nodes_.try_emplace(node.host, node.id).first->second;
    if (usage->second->records.size() > nodes_.at(host_node)->records.size()) {
      host_node = node.id;
    }
  }
}

double ClusterUsage::get_rate(NodeId id, const Counter& counter) const {
  const auto node = nodes_.find(id);
  double increase = 0;
  double covered_time = 0;
  for (std::size_t index = 1; node != nodes_.end() && index < node->second->records.size();
       ++index) {
    const UsageRecord& before = node->second->records[index - 1];
    const UsageRecord& after = node->second->records[index];
    const auto overlap = static_cast<double>(std::min<std::int64_t>(after.received_at, ended_at_) -
                                             std::max<std::int64_t>(before.received_at, began_at_));
    // A counter that has decreased belongs to a restarted node.
    if (const double step = counter(after.sample) - counter(before.sample);
        overlap > 0 && step >= 0 && after.sample.clock_us > before.sample.clock_us) {
      increase +=
          step * overlap / static_cast<double>(after.sample.clock_us - before.sample.clock_us);
      covered_time += overlap;
    }
  }
  return covered_time == 0 ? std::nan("") : increase / covered_time;
}

double ClusterUsage::get_running_percent(NodeId id) const {
  return 100 * get_rate(id, &UsageSample::loop_running_us);
}

double ClusterUsage::get_machine_percent(const std::string& host,
                                         std::uint64_t MachineTicks::*ticks) const {
  const auto node = host_nodes_.find(host);
  if (node == host_nodes_.end()) {
    return std::nan("");
  }
  return 100 *
         get_rate(node->second,
                  [ticks](const UsageSample& sample) { return sample.machine_ticks.*ticks; }) /
         get_rate(node->second,
                  [](const UsageSample& sample) { return sample.machine_ticks.get_total(); });
}

double ClusterUsage::get_steal_percent(const std::string& host) const {
  return get_machine_percent(host, &MachineTicks::steal);
}

ReportTable ClusterUsage::create_machine_table() const {
  std::map<std::string, std::set<std::string_view>> host_roles;
  std::map<std::string, double> sent_rates;
  for (const NodeConfig& node : cluster_.nodes) {
    host_roles[node.host].insert(format_role(node.id.role));
    // Bytes per microsecond are megabytes per second.
    sent_rates[node.host] +=
        nodes_.contains(node.id) ? get_rate(node.id, &UsageSample::bytes_sent) : 0;
  }
  std::map<std::string, std::vector<std::string>> groups;
  for (const auto& [host, node] : host_nodes_) {
    groups[fmt::format("{}", fmt::join(host_roles[host], "+"))].push_back(host);
  }
  ReportTable table{
      .name = "machines",
      .columns = {"count", "user", "kernel", "disk_wait", "steal", "idle", "max_steal",
                  "sent_mb_per_s"},
      .note = fmt::format("percent, until 90% had their last grant: {:.2f} to {:.2f} s",
                          began_at_ / 1e6, ended_at_ / 1e6)};
  for (const auto& group : groups) {
    const auto list_values = [&hosts = group.second](const auto& get_value) {
      std::vector<double> values(hosts.size());
      std::ranges::transform(hosts, values.begin(), get_value);
      return values;
    };
    std::vector<double> values = {static_cast<double>(group.second.size())};
    for (const auto ticks : {&MachineTicks::user, &MachineTicks::kernel, &MachineTicks::disk_wait,
                             &MachineTicks::steal, &MachineTicks::idle}) {
      values.push_back(compute_mean(
          list_values([&](const auto& host) { return get_machine_percent(host, ticks); })));
    }
    values.push_back(compute_quantile(
        list_values([this](const auto& host) { return get_steal_percent(host); }), 1));
    values.push_back(compute_mean(list_values([&](const auto& host) { return sent_rates[host]; })));
    table.rows.push_back({group.first, std::move(values)});
  }
  return table;
}

ReportTable ClusterUsage::create_loop_table() const {
  std::map<Role, std::vector<std::pair<double, NodeId>>> loops_by_role;
  for (const auto& [id, usage] : nodes_) {
    loops_by_role[id.role].emplace_back(get_running_percent(id), id);
  }
  ReportTable table{
      .name = "event_loops",
      .columns = {"count", "half", "ninety", "busiest", "cores"},
      .note = "percent running in that time; the busiest, running + waiting for a core"};
  for (auto& [role, loops] : loops_by_role) {
    std::ranges::sort(loops, std::greater());
    std::vector<double> percents;
    std::vector<std::string> names;
    for (const auto& [percent, id] : loops) {
      percents.push_back(percent);
      if (names.size() < kNamedLoopCount) {
        names.push_back(fmt::format("{} {:.0f}+{:.0f}", format_node_id(id), percent,
                                    100 * get_rate(id, &UsageSample::loop_runnable_us)));
      }
    }
    table.rows.push_back({std::string(format_role(role)),
                          {static_cast<double>(loops.size()), compute_quantile(percents, 0.5),
                           compute_quantile(percents, 0.9), percents.front(),
                           std::reduce(percents.begin(), percents.end()) / 100},
                          fmt::format("{}", fmt::join(names, ", "))});
  }
  return table;
}

}  // namespace tallytree
