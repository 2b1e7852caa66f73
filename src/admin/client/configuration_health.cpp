#include "admin/client/configuration_health.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/value_to.hpp>
#include <chrono>
#include <map>

#include "protocol/wire/sale.h"

namespace tallytree {
namespace {

// Both are the same as in deploy/alerts.yml.
constexpr std::uint64_t kLimitWarningPercent = 70;
constexpr std::chrono::days kExpiryWarningTime{14};

// By the node's clock. Returns the maximum if the node did not answer.
std::chrono::seconds get_remaining_validity(const NodeReport& report) {
  const boost::json::value* value = report.fields.if_contains("certificate_seconds_left");
  return value != nullptr && value->is_int64() ? std::chrono::seconds(value->get_int64())
                                               : std::chrono::seconds::max();
}

std::vector<std::string> get_strings(const NodeReport& report, std::string_view field) {
  const boost::json::value* value = report.fields.if_contains(field);
  return value != nullptr ? boost::json::value_to<std::vector<std::string>>(*value)
                          : std::vector<std::string>();
}

void check_expiry(const NodeReport& report, std::vector<std::string>& problems) {
  if (get_remaining_validity(report) <= 0s) {
    problems.push_back(fmt::format("{} has an expired certificate, so new connections fail",
                                   format_node_id(report.id)));
  }
}

void check_versions(std::span<const NodeReport> reports, std::vector<std::string>& warnings) {
  std::map<std::string, NodeId> first_nodes;
  for (const NodeReport& report : reports) {
    if (report.is_reachable) {
      const boost::json::value* version = report.fields.if_contains("version");
      const bool has_version = version != nullptr && version->is_string();
      first_nodes.try_emplace(has_version ? version->get_string().c_str() : "an older release",
                              report.id);
    }
  }
  if (first_nodes.size() > 1) {
    std::vector<std::string> examples;
    examples.reserve(first_nodes.size());
    for (const auto& [version, id] : first_nodes) {
      examples.push_back(fmt::format("{} runs {}", format_node_id(id), version));
    }
    warnings.push_back(
        fmt::format("the nodes run different versions: {}", fmt::join(examples, ", ")));
  }
}

// A replacement host has empty replicas too, so only a cluster without any data needs `init`.
void check_initialization(std::span<const NodeReport> reports, std::vector<std::string>& warnings) {
  const bool has_root = !reports.empty() && reports.front().id.role == Role::kRoot;
  if (has_root && std::all_of(reports.begin(), reports.end(), [](const NodeReport& report) {
        return !is_replica(report.id) || (report.is_reachable && !report.is_initialized);
      })) {
    warnings.emplace_back("no replica has data; if the cluster is new, run `tallytree init` once");
  }
}

// Even at a limit this is only a warning: the existing sales are served, and a failing `status`
// would block a rolling restart.
void check_sale_limits(std::span<const NodeReport> reports, std::vector<std::string>& warnings) {
  const auto check_limit = [&](std::uint64_t NodeReport::*field, std::uint64_t limit,
                               const char* subject, const char* remedy) {
    std::uint64_t count = 0;
    for (const NodeReport& report : reports) {
      count = std::max(count, report.id.role == Role::kRoot ? report.*field : 0);
    }
    if (100 * count >= kLimitWarningPercent * limit) {
      warnings.push_back(fmt::format("the cluster has {} of at most {} {}{}; {}", count, limit,
                                     subject, count >= limit ? ", so no sale can be created" : "",
                                     remedy));
    }
  };
  check_limit(&NodeReport::sale_count, kMaxLiveSaleCount, "sales", "delete finished sales");
  check_limit(&NodeReport::sale_name_count, kMaxSaleNameCount, "sale names",
              "a deletion frees none, so plan a new cluster");
}

}  // namespace

std::vector<std::string> list_configuration_problems(const NodeReport& report) {
  std::vector<std::string> problems;
  check_expiry(report, problems);
  for (const std::string& error : get_strings(report, "reload_errors")) {
    problems.push_back(fmt::format("{} {}", format_node_id(report.id), error));
  }
  return problems;
}

std::optional<std::string> find_topology_problem(const ClusterConfig& cluster,
                                                 const NodeReport& report) {
  const auto describe_stale_node = [&report](std::string_view symptom) {
    return fmt::format("{} {}; give it the current cluster.toml and SIGHUP",
                       format_node_id(report.id), symptom);
  };
  if (report.is_reachable && report.id.role != Role::kGateway &&
      report.removed_node_count < cluster.removed_nodes.size()) {
    return describe_stale_node("still accepts a removed gateway or combiner");
  }
  if (report.configured_shard_count == 0) {
    return std::nullopt;
  }
  const std::vector<NodeId>& parents = get_node_config(cluster, report.id).parents;
  if (report.parents != parents) {
    return describe_stale_node("has other parents");
  }
  // A gateway below combiners learns each sale's shard count from the root.
  if ((report.id.role != Role::kGateway || parents.empty()) &&
      report.configured_shard_count != count_shards(cluster)) {
    return describe_stale_node(fmt::format("has {} shards instead of {}",
                                           report.configured_shard_count, count_shards(cluster)));
  }
  if (!report.former_parents.empty()) {
    return fmt::format("{} has not yet left its former parent {}", format_node_id(report.id),
                       format_node_id(report.former_parents.front()));
  }
  return std::nullopt;
}

std::vector<std::string> list_warnings(std::span<const NodeReport> reports) {
  std::vector<std::string> warnings;
  check_versions(reports, warnings);
  check_initialization(reports, warnings);
  check_sale_limits(reports, warnings);
  for (const NodeReport& report : reports) {
    const std::chrono::seconds validity = get_remaining_validity(report);
    if (validity > 0s && validity < kExpiryWarningTime) {
      warnings.push_back(fmt::format("{} has a certificate that expires in {} days and {} hours",
                                     format_node_id(report.id), validity / 24h,
                                     validity % 24h / 1h));
    }
    if (report.used_memory_size < report.memory_budget &&
        100 * report.used_memory_size >= kLimitWarningPercent * report.memory_budget) {
      warnings.push_back(fmt::format("{} uses {} MiB of its memory budget of {} MiB",
                                     format_node_id(report.id), report.used_memory_size >> 20U,
                                     report.memory_budget >> 20U));
    }
    if (const auto names = get_strings(report, "restart_required"); !names.empty()) {
      warnings.push_back(fmt::format("{} needs a restart to apply {}", format_node_id(report.id),
                                     fmt::join(names, ", ")));
    }
  }
  return warnings;
}

std::vector<std::string> list_restart_blockers(const ClusterConfig& cluster,
                                               std::span<const NodeReport> reports, NodeId id) {
  const std::vector<NodeId> dialed_peers = list_dialed_peers(create_tree_config(cluster, id));
  std::vector<std::string> blockers;
  for (const NodeReport& report : reports) {
    if (report.id == id) {
      const std::vector<std::string> problems = list_configuration_problems(report);
      blockers.insert(blockers.begin(), problems.begin(), problems.end());
    } else if (is_same_group(report.id, id) || std::find(dialed_peers.begin(), dialed_peers.end(),
                                                         report.id) != dialed_peers.end()) {
      check_expiry(report, blockers);
    }
  }
  return blockers;
}

}  // namespace tallytree
