#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <memory>
#include <set>
#include <thread>

#include "admin/client/cluster_health.h"
#include "admin/client/configuration_health.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/table.h"

namespace tallytree {
namespace {

// A larger cluster is summarized by role unless --all is given.
constexpr std::size_t kMaxListedNodeCount = 40;
constexpr std::size_t kMaxListedProblemCount = 20;

struct StatusOptions {
  ConnectionOptions connection;
  bool is_json = false;
  bool lists_all_nodes = false;
  bool is_watching = false;
  double interval_seconds = 2;
  std::string stop_candidate;
};

std::string format_state(const NodeReport& report) {
  if (!report.is_reachable) {
    return "unreachable";
  }
  if (is_replica(report.id)) {
    return report.is_initialized || report.is_fenced ? format_field(report.fields, "raft_state")
                                                     : "empty";
  }
  return report.is_ready ? "ready" : "not ready";
}

std::string format_rate(std::optional<std::uint64_t> rate) {
  return rate ? std::to_string(*rate) : "-";
}

std::string format_nodes(const ClusterConfig& cluster, const std::vector<NodeReport>& reports) {
  std::vector<TableRow> rows = {{"NODE", "ADDRESS", "STATE", "TERM", "PENDING", "MESSAGES/S",
                                 "PEAK", "CLOCK SKEW", "VERSION"}};
  for (const NodeReport& report : reports) {
    rows.push_back(
        {format_node_id(report.id),
         format_url(get_http_endpoint(cluster, get_node_config(cluster, report.id))),
         format_state(report), is_replica(report.id) ? format_field(report.fields, "term") : "-",
         format_field(report.fields, "pending_claims"), format_rate(report.messages_per_second),
         format_field(report.fields, "peak_messages_per_second"),
         is_replica(report.id) && report.is_reachable
             ? fmt::format("{:+.3f} s", report.clock_skew_seconds)
             : "-",
         format_field(report.fields, "version")});
  }
  return format_table(rows);
}

std::string format_roles(const std::vector<NodeReport>& reports) {
  std::vector<TableRow> rows = {
      {"ROLE", "NODES", "READY", "LEADERS", "MAX MESSAGES/S", "PEAK", "VERSION"}};
  for (const Role role : {Role::kRoot, Role::kShard, Role::kCombiner, Role::kGateway}) {
    std::size_t node_count = 0;
    std::size_t ready_count = 0;
    std::size_t leader_count = 0;
    std::optional<std::uint64_t> max_rate;
    std::uint64_t peak_rate = 0;
    std::set<std::string> versions;
    for (const NodeReport& report : reports) {
      if (report.id.role == role) {
        ++node_count;
        ready_count += report.is_ready ? 1 : 0;
        leader_count += report.is_leader ? 1 : 0;
        max_rate = std::max(max_rate, report.messages_per_second);
        peak_rate = std::max(peak_rate, report.peak_messages_per_second);
        if (report.is_reachable) {
          versions.insert(format_field(report.fields, "version"));
        }
      }
    }
    rows.push_back({std::string(format_role(role)), std::to_string(node_count),
                    std::to_string(ready_count),
                    is_replica({role}) ? std::to_string(leader_count) : "-", format_rate(max_rate),
                    std::to_string(peak_rate), fmt::format("{}", fmt::join(versions, ","))});
  }
  return format_table(rows);
}

std::string format_problems(const std::vector<std::string>& problems, bool lists_all) {
  const std::size_t listed_count =
      lists_all ? problems.size() : std::min(problems.size(), kMaxListedProblemCount);
  std::string text;
  for (const std::string& problem : std::span(problems).first(listed_count)) {
    text += fmt::format("  {}\n", problem);
  }
  if (listed_count < problems.size()) {
    text += fmt::format("  and {} more; --all lists them\n", problems.size() - listed_count);
  }
  return text;
}

void print_warnings(const std::vector<std::string>& warnings, const StatusOptions& options) {
  if (!warnings.empty()) {
    fmt::print("Warnings:\n{}", format_problems(warnings, options.lists_all_nodes));
  }
}

void print_status(const ClusterConfig& cluster, const std::vector<NodeReport>& reports,
                  const StatusOptions& options) {
  if (options.is_json) {
    fmt::print("{}\n", serialize(describe_cluster(cluster, reports)));
    return;
  }
  const bool clears_screen = options.is_watching && isatty(STDOUT_FILENO) != 0;
  const bool lists_nodes = options.lists_all_nodes || reports.size() <= kMaxListedNodeCount;
  const std::vector<std::string> problems = list_problems(cluster, reports);
  fmt::print("{}{}\nCluster {} is {}\n{}", clears_screen ? "\x1b[H\x1b[2J" : "",
             lists_nodes ? format_nodes(cluster, reports) : format_roles(reports),
             cluster.cluster_id, problems.empty() ? "healthy." : "not healthy:",
             format_problems(problems, options.lists_all_nodes));
  print_warnings(list_warnings(reports), options);
}

int check_safe_to_stop(const ClusterClient& client, const StatusOptions& options) {
  const std::optional<NodeId> id = parse_node_id(options.stop_candidate);
  const ClusterConfig& cluster = client.get_cluster();
  if (!id) {
    throw ConfigError(fmt::format("--safe-to-stop must be a node id, such as shard-0-1, got '{}'",
                                  options.stop_candidate));
  }
  // Only nodes of the same role can replace the node, it rejoins through those that it dials, and
  // those that dial it need a connection to a replacement.
  const std::vector<NodeId> dialed_peers = list_dialed_peers(create_tree_config(cluster, *id));
  const auto is_replacement_or_dialed = [&](NodeId other) {
    return other.role == id->role || std::ranges::count(dialed_peers, other) > 0;
  };
  std::vector<NodeId> nodes = list_nodes(cluster);
  std::erase_if(nodes, [&](NodeId other) {
    return !is_replacement_or_dialed(other) &&
           std::ranges::count(list_dialed_peers(create_tree_config(cluster, other)), *id) == 0;
  });
  std::vector<NodeReport> reports = poll_nodes(client, nodes);
  std::vector<std::string> blockers = list_stop_blockers(cluster, reports, *id);
  for (std::string& blocker : list_restart_blockers(cluster, reports, *id)) {
    blockers.push_back(std::move(blocker));
  }
  std::erase_if(reports,
                [&](const NodeReport& report) { return !is_replacement_or_dialed(report.id); });
  const std::vector<std::string> warnings = list_warnings(reports);
  if (options.is_json) {
    const boost::json::object document = {
        {"id", options.stop_candidate},
        {"safe_to_stop", blockers.empty()},
        {"reasons", boost::json::array(blockers.begin(), blockers.end())},
        {"warnings", boost::json::array(warnings.begin(), warnings.end())}};
    fmt::print("{}\n", serialize(document));
  } else {
    fmt::print("{} is {}\n{}", options.stop_candidate,
               blockers.empty() ? "safe to stop." : "not safe to stop:",
               format_problems(blockers, options.lists_all_nodes));
    print_warnings(warnings, options);
  }
  return blockers.empty() ? 0 : 1;
}

int run_status(const StatusOptions& options) {
  const ClusterClient client = create_client(options.connection, "monitor");
  if (!options.stop_candidate.empty()) {
    return check_safe_to_stop(client, options);
  }
  ClusterMonitor monitor;
  while (true) {
    const std::vector<NodeReport>& reports = monitor.poll_cluster(client);
    print_status(client.get_cluster(), reports, options);
    if (!options.is_watching || std::fflush(stdout) != 0) {
      return list_problems(client.get_cluster(), reports).empty() ? 0 : 1;
    }
    std::this_thread::sleep_for(convert_seconds(options.interval_seconds));
  }
}

}  // namespace

void add_status_command(Command& program) {
  const auto options = std::make_shared<StatusOptions>();
  Command command =
      program.add_subcommand("status", "Show every node's health; exit code 1 if one is unhealthy");
  add_connection_options(command, options->connection);
  command.add_flag("--json", options->is_json, "Print one line of JSON per poll");
  command.add_flag("--all", options->lists_all_nodes, "List every node of a large cluster");
  const CommandOption watch =
      command.add_flag("--watch", options->is_watching, "Poll repeatedly and show message rates");
  command.add_option("--interval", options->interval_seconds, "Seconds between polls")
      .set_range(kMinPollSeconds, kMaxPollSeconds)
      .require_option(watch);
  command
      .add_option("--safe-to-stop", options->stop_candidate,
                  "Exit with 0 only if this node can stop now without interrupting sales")
      .exclude_option(watch);
  command.set_action([options] { return run_status(*options); });
}

}  // namespace tallytree
