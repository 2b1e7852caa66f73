#include "cli/machine_options.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "admin/plan/planner.h"
#include "admin/plan/shape.h"

namespace tallytree {
namespace {

constexpr double kGibibyte = 1 << 30U;
constexpr double kMaxMachineSize = 100'000;

Workload get_workload(const MachineOptions& options, bool is_plaintext) {
  return {options.has_many_sales ? BusySales::kMany : BusySales::kFew,
          options.connection_percent / 100, !is_plaintext};
}

Workload spread_over_many_sales(Workload workload) {
  workload.sales = BusySales::kMany;
  return workload;
}

// Keeps two significant digits, since an estimate has no more.
double round_down(double value) {
  const double unit = std::pow(10, std::floor(std::log10(std::max(value, 10.0))) - 1);
  return std::floor(value / unit) * unit;
}

double round_up_to_tenths(double value) { return std::ceil(10 * value) / 10; }

std::string describe_thread_limit(const ClusterConfig& cluster, double peak_rate,
                                  const Workload& workload) {
  return fmt::format(
      "the nodes of this plan serve about {:.0f} attempts/s on any hosts, not {:.0f}, because each "
      "has one thread; raise --gateways, --combiners or --shards",
      round_down(estimate_thread_rate(cluster, workload)), peak_rate);
}

double estimate_served_rate(const ClusterConfig& cluster, double core_count,
                            const Workload& workload) {
  return round_down(std::min(estimate_thread_rate(cluster, workload),
                             estimate_host_rate(cluster, core_count, workload)));
}

}  // namespace

void add_machine_options(Command& command, MachineOptions& options) {
  command
      .add_option("--cores", options.core_count,
                  "Each host's cores. Refuses a rate that they cannot serve without one host")
      .set_range(1, kMaxMachineSize);
  command
      .add_option("--memory-gib", options.memory_gib,
                  "Each host's memory. Refuses nodes that do not fit, and prints the keys that do")
      .set_range(0.1, kMaxMachineSize);
  command.add_flag("--many-sales", options.has_many_sales,
                   "Refuse hosts that cannot serve a load that is spread over about 1,000 sales");
  command
      .add_option("--connection-percent", options.connection_percent,
                  "The attempts that open their own connection; 100 if each fan has one")
      .set_range(0, 100);
}

std::uint32_t select_gateway_count(const MachineOptions& options, PlanOptions plan,
                                   ClusterConfig cluster) {
  const std::uint32_t existing_count = get_shape(cluster).gateway_count;
  const Workload workload =
      get_workload(options, plan.plaintext_clients || cluster.plaintext_clients);
  const std::uint32_t min_count = std::max(existing_count, derive_gateway_count(plan, workload));
  plan.gateway_count =
      std::max(existing_count, derive_gateway_count(plan, spread_over_many_sales(workload)));
  try {
    extend_plan(cluster, plan);
    MachineOptions strict_options = options;
    strict_options.has_many_sales = true;
    check_machines(strict_options, cluster, plan.peak_rate);
    return plan.gateway_count;
  } catch (const ConfigError&) {
    // The caller's own checks report an error that the smaller plan has too.
    return min_count;
  }
}

void check_machines(const MachineOptions& options, const ClusterConfig& cluster, double peak_rate) {
  const Workload workload = get_workload(options, cluster.plaintext_clients);
  if (options.core_count > 0) {
    if (const double rate = estimate_host_rate(cluster, options.core_count, workload);
        rate < peak_rate) {
      throw ConfigError(fmt::format(
          "hosts with {} cores cannot serve {:.0f} attempts/s: with room for the loss of one, they "
          "serve about {:.0f} with these {} nodes. Add hosts, or use hosts with {} cores",
          options.core_count, peak_rate, round_down(rate), cluster.nodes.size(),
          std::ceil(estimate_core_count(cluster, peak_rate, workload))));
    }
    if (estimate_thread_rate(cluster, workload) < peak_rate) {
      throw ConfigError(describe_thread_limit(cluster, peak_rate, workload));
    }
  }
  if (const double base_gib = estimate_base_memory_size(cluster) / kGibibyte;
      options.memory_gib > 0 && options.memory_gib < base_gib) {
    throw ConfigError(
        fmt::format("--memory-gib is {}, but a host's nodes need {} GiB before they store a key",
                    options.memory_gib, round_up_to_tenths(base_gib)));
  }
}

std::string format_capacity(const MachineOptions& options, const ClusterConfig& cluster,
                            double peak_rate) {
  const Workload workload = get_workload(options, cluster.plaintext_clients);
  const double thread_rate = estimate_thread_rate(cluster, workload);
  std::string text = fmt::format(
      "With {} and room for the loss of one host, the busiest needs about {} cores,\n"
      "and {} GiB before it stores a key.\n",
      options.connection_percent > 0 ? "these connections" : "batched requests",
      round_up_to_tenths(estimate_core_count(cluster, peak_rate, workload)),
      round_up_to_tenths(estimate_base_memory_size(cluster) / kGibibyte));
  if (thread_rate < peak_rate) {
    text += fmt::format("warning: {}\n", describe_thread_limit(cluster, peak_rate, workload));
  }
  if (options.core_count > 0) {
    text += fmt::format("With {} cores each, this plan serves about {:.0f} attempts/s.\n",
                        options.core_count,
                        estimate_served_rate(cluster, options.core_count, workload));
    if (workload.sales == BusySales::kFew) {
      const double rate =
          estimate_served_rate(cluster, options.core_count, spread_over_many_sales(workload));
      text +=
          rate >= round_down(peak_rate)
              ? fmt::format("Spread over 1,000 sales, about {:.0f}.\n", rate)
              : fmt::format(
                    "Spread over 1,000 sales, only about {:.0f}; --many-sales plans for that.\n",
                    rate);
    }
  }
  if (options.memory_gib > 0) {
    const auto count_keys = [&](const SaleSettings& settings) {
      return round_down(estimate_key_count(cluster, options.memory_gib * kGibibyte, settings));
    };
    text += fmt::format(
        "With {} GiB each, it stores about {:.0f} keys of 36 bytes.\n"
        "That is {:.0f} with a hold of one seat each, or {:.0f} with a waitlist position each.\n",
        options.memory_gib, count_keys({}), count_keys({.hold_seconds = 1}),
        count_keys({.waitlist_capacity = 1}));
  }
  return text;
}

}  // namespace tallytree
