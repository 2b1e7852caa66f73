#include "admin/client/cluster_health.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/array.hpp>
#include <cmath>
#include <set>

#include "admin/client/configuration_health.h"
#include "admin/client/secret_health.h"
#include "protocol/wire/protocol_node.h"
#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

using Reports = std::span<const NodeReport>;

// A missing connection is no problem until both nodes have run for this long.
constexpr std::uint64_t kConnectGraceSeconds = 3;

const NodeReport* find_report(Reports reports, NodeId id) {
  const auto report = std::ranges::find(reports, id, &NodeReport::id);
  return report == reports.end() ? nullptr : &*report;
}

// Only the node that dials reports a missing connection.
bool is_link_down(const NodeReport& left, const NodeReport& right) {
  return std::ranges::count(left.disconnected_peers, right.id) > 0 ||
         std::ranges::count(right.disconnected_peers, left.id) > 0;
}

std::string describe_stalled_disk(const NodeReport& report) {
  return fmt::format("the disk of {} completes no write", format_node_id(report.id));
}

// Adds one problem for the running peers that `report` has no connection to.
void check_links(Reports reports, const NodeReport& report, std::vector<std::string>& problems) {
  const auto should_connect = [](const NodeReport* node) {
    return node != nullptr && !node->is_fenced && node->uptime_seconds >= kConnectGraceSeconds;
  };
  std::vector<std::string> names;
  for (const NodeId peer : report.disconnected_peers) {
    if (should_connect(&report) && should_connect(find_report(reports, peer))) {
      names.push_back(format_node_id(peer));
    }
  }
  if (!names.empty()) {
    problems.push_back(fmt::format("{} has no connection to {}; its log has the cause",
                                   format_node_id(report.id), fmt::join(names, ", ")));
  }
}

std::string describe_unready(const NodeReport& report) {
  if (report.is_fenced) {
    return fmt::format(
        "{} is fenced: a later process runs with its id; stop that one, then restart this one",
        format_node_id(report.id));
  }
  return report.is_reachable
             ? fmt::format("{} is not ready", format_node_id(report.id))
             : fmt::format("{} is unreachable: {}", format_node_id(report.id), report.error);
}

// Returns the leader with the highest term in the group of `replica`, or null.
const NodeReport* find_leader(Reports reports, NodeId replica) {
  const NodeReport* leader = nullptr;
  for (const NodeReport& report : reports) {
    if (is_same_group(report.id, replica) && report.is_leader &&
        (leader == nullptr || report.term > leader->term)) {
      leader = &report;
    }
  }
  return leader;
}

// Adds a problem unless the group of `replica` has a leader, and all but `max_unhealthy_count` of
// its replicas are healthy.
void check_group(Reports reports, NodeId replica, std::uint64_t max_unhealthy_count,
                 std::vector<std::string>& problems) {
  const auto replica_count = static_cast<std::uint64_t>(std::ranges::count_if(
      reports, [replica](const NodeReport& report) { return is_same_group(report.id, replica); }));
  const NodeReport* leader = find_leader(reports, replica);
  if (leader == nullptr) {
    const bool is_empty = std::none_of(reports.begin(), reports.end(), [&](const auto& report) {
      return is_same_group(report.id, replica) && (report.is_initialized || !report.is_reachable);
    });
    problems.push_back(fmt::format("the group {} {}", format_group(replica),
                                   is_empty ? "is not initialized" : "has no leader"));
  } else if (leader->healthy_replica_count + max_unhealthy_count < replica_count) {
    problems.push_back(fmt::format("the group {} has {} of {} replicas caught up",
                                   format_group(replica), leader->healthy_replica_count,
                                   replica_count));
  }
}

// Returns true if a replica in the group of `replica` has refused the token, and so may be its
// leader.
bool has_refused_token(Reports reports, NodeId replica) {
  return std::any_of(reports.begin(), reports.end(), [replica](const NodeReport& report) {
    return report.is_token_refused && is_same_group(report.id, replica);
  });
}

// Adds one problem for all nodes that refuse the token.
void check_token(Reports reports, std::vector<std::string>& problems) {
  std::vector<std::string> ids;
  for (const NodeReport& report : reports) {
    if (report.is_token_refused) {
      ids.push_back(format_node_id(report.id));
    }
  }
  if (const std::size_t node_count = ids.size(); node_count > 0) {
    // Nodes that refuse a token which others accept have stale tokens, so each is named.
    ids.resize(node_count == reports.size() ? 1 : node_count);
    problems.push_back(fmt::format(
        "{} node(s), among them {}, are running but refuse the token (401), so their state is "
        "unknown; use a current token, or send them SIGHUP after installing a new one",
        node_count, fmt::join(ids, ", ")));
  }
}

// Adds one problem for each id that any node's duplicate_peers lists.
void check_duplicates(Reports reports, std::vector<std::string>& problems) {
  std::set<std::string_view> reported_ids;
  for (const NodeReport& report : reports) {
    const boost::json::value* duplicates = report.fields.if_contains("duplicate_peers");
    if (duplicates == nullptr || !duplicates->is_object()) {
      continue;
    }
    for (const auto& duplicate : duplicates->get_object()) {
      const std::string_view id = duplicate.key();
      if (duplicate.value().is_string() && reported_ids.insert(id).second) {
        problems.push_back(fmt::format("two processes run as {}; {} refuses the older one, at {}",
                                       id, format_node_id(report.id),
                                       duplicate.value().get_string().c_str()));
      }
    }
  }
}

// Returns why the replicas of the group of `id` cannot serve without `id` and `excluded_id`.
std::vector<std::string> list_peer_defects(Reports reports, NodeId id, NodeId excluded_id) {
  const NodeReport* stopping = find_report(reports, id);
  const auto remains = [&](const NodeReport& report) {
    return report.id != id && report.id != excluded_id;
  };
  std::vector<std::string> defects;
  for (const NodeReport& peer : reports) {
    if (!is_same_group(peer.id, id) || !remains(peer)) {
      continue;
    }
    if (!peer.is_ready) {
      defects.push_back(describe_unready(peer));
      continue;
    }
    if (peer.is_disk_stalled) {
      defects.push_back(describe_stalled_disk(peer));
    }
    // Any peer may lead next, so it needs its group, and every other link that `id` has.
    const auto unlinked = std::ranges::find_if(reports, [&](const NodeReport& other) {
      return other.is_ready && remains(other) && is_link_down(peer, other) &&
             (is_same_group(other.id, id) || stopping == nullptr ||
              (stopping->is_ready && !is_link_down(*stopping, other)));
    });
    if (unlinked != reports.end()) {
      defects.push_back(fmt::format("{} has no connection to {}", format_node_id(peer.id),
                                    format_node_id(unlinked->id)));
    }
  }
  return defects;
}

std::vector<std::string> list_replica_blockers(Reports reports, NodeId id) {
  const auto is_peer = [id](const NodeReport& report) {
    return is_same_group(report.id, id) && report.id != id;
  };
  const auto peer_count = static_cast<std::uint64_t>(std::ranges::count_if(reports, is_peer));
  // The group needs a majority without `id` for its quorum, and `id` needs it to recover. That
  // leaves one spare in a group of five.
  std::uint64_t spare_count = peer_count > 0 ? peer_count / 2 - 1 : 0;
  const NodeReport* leader = find_leader(reports, id);
  // A replica that does not answer this client may still answer the leader.
  const auto is_counted = [leader](NodeId replica) {
    return leader != nullptr && std::ranges::count(leader->unhealthy_followers, replica) == 0;
  };
  std::vector<std::string> blockers = list_peer_defects(reports, id, id);
  if (spare_count > 0 && !blockers.empty()) {
    const auto spare = std::ranges::find_if(reports, [&](const NodeReport& report) {
      return is_peer(report) && list_peer_defects(reports, id, report.id).empty();
    });
    if (spare != reports.end()) {
      blockers.clear();
      // If the leader counts the spare as caught up, a replica that lags is another one.
      spare_count -= is_counted(spare->id) ? 1 : 0;
    }
  }
  check_group(reports, id, spare_count + (is_counted(id) ? 0 : 1), blockers);
  return blockers;
}

// Returns true if one chain of connected combiners, whose reports all have `required_flag` set,
// leads from `combiner` to all `replicas`.
bool can_reach_replicas(const ClusterConfig& cluster, Reports reports, NodeId combiner,
                        std::span<const NodeId> replicas, bool NodeReport::*required_flag) {
  const NodeReport* report = find_report(reports, combiner);
  if (report == nullptr || !(report->*required_flag)) {
    return false;
  }
  const auto is_connected = [report](NodeId peer) {
    return std::ranges::count(report->disconnected_peers, peer) == 0;
  };
  const std::vector<NodeId>& parents = get_node_config(cluster, combiner).parents;
  if (parents.empty()) {
    return std::ranges::all_of(replicas, is_connected);
  }
  return std::ranges::any_of(parents, [&](NodeId parent) {
    return is_connected(parent) &&
           can_reach_replicas(cluster, reports, parent, replicas, required_flag);
  });
}

boost::json::object describe_node(const NodeConfig& node, const NodeReport& report) {
  boost::json::object fields = report.fields;
  fields["id"] = format_node_id(node.id);
  fields["role"] = format_role(node.id.role);
  fields["host"] = node.host;
  fields["reachable"] = report.is_reachable;
  fields["ready"] = report.is_ready;
  boost::json::array& parents = fields["parents"].emplace_array();
  for (const NodeId parent : node.parents) {
    parents.emplace_back(format_node_id(parent));
  }
  if (!report.is_reachable) {
    fields["error"] = report.error;
    fields["token_refused"] = report.is_token_refused;
  }
  if (report.messages_per_second) {
    fields["messages_per_second"] = *report.messages_per_second;
  }
  return fields;
}

}  // namespace

std::vector<std::string> list_problems(Reports reports) {
  std::vector<std::string> problems;
  check_token(reports, problems);
  for (const NodeReport& report : reports) {
    if (is_replica(report.id) && report.id.index == 0 && !has_refused_token(reports, report.id)) {
      check_group(reports, report.id, 0, problems);
    }
  }
  if (const NodeReport* root = find_leader(reports, {Role::kRoot});
      root != nullptr && root->failed_sale_count > 0) {
    problems.push_back(
        fmt::format("{} sale(s) stopped with data_loss; `sale list` shows them as failed until "
                    "they are deleted",
                    root->failed_sale_count));
  }
  if (std::ranges::any_of(reports, &NodeReport::has_lost_commits)) {
    problems.emplace_back(
        "the group root has lost commits, so no sale can be created (data_loss); export the sales "
        "that it lists, and plan a new cluster");
  }
  for (const NodeReport& report : reports) {
    if (!report.is_ready && !report.is_token_refused) {
      problems.push_back(describe_unready(report));
    }
    if (report.is_disk_stalled) {
      problems.push_back(describe_stalled_disk(report));
    }
    check_links(reports, report, problems);
    for (std::string& problem : list_configuration_problems(report)) {
      problems.push_back(std::move(problem));
    }
    if (const double skew = std::abs(report.clock_skew_seconds); skew * 1s > kMaxClockSkew) {
      problems.push_back(fmt::format("the clock of {} is {:.1f} s {} its group's",
                                     format_node_id(report.id), skew,
                                     report.clock_skew_seconds > 0 ? "ahead of" : "behind"));
    }
    if (report.memory_budget > 0 && report.used_memory_size >= report.memory_budget) {
      problems.push_back(fmt::format(
          "{} has reached its memory budget of {} MiB, so new {} are refused; delete finished "
          "sales or add memory",
          format_node_id(report.id), report.memory_budget >> 20U,
          report.id.role == Role::kRoot ? "sales" : "keys and sales"));
    }
    if (report.messages_per_second.value_or(0) > kMessageLimit) {
      problems.push_back(
          fmt::format("{} exceeds {} messages/s", format_node_id(report.id), kMessageLimit));
    }
  }
  check_duplicates(reports, problems);
  return problems;
}

std::vector<std::string> list_problems(const ClusterConfig& cluster, Reports reports) {
  std::vector<std::string> problems = list_problems(reports);
  std::ranges::move(list_secret_problems(cluster, reports), std::back_inserter(problems));
  for (const NodeReport& report : reports) {
    if (auto problem = find_topology_problem(cluster, report)) {
      problems.push_back(std::move(*problem));
    }
  }
  return problems;
}

std::vector<std::string> list_stop_blockers(const ClusterConfig& cluster, Reports reports,
                                            NodeId id) {
  std::set<NodeId> ready_nodes;
  for (const NodeReport& report : reports) {
    if (report.is_ready) {
      ready_nodes.insert(report.id);
    }
  }
  ready_nodes.erase(id);
  if (is_replica(id)) {
    return list_replica_blockers(reports, id);
  }
  const auto has_ready_node = [&ready_nodes](const std::vector<NodeId>& ids) {
    return std::any_of(ids.begin(), ids.end(),
                       [&](NodeId other) { return ready_nodes.contains(other); });
  };
  std::vector<std::string> blockers;
  if (id.role == Role::kGateway && !has_ready_node(list_nodes(cluster, Role::kGateway))) {
    blockers.emplace_back("no other gateway is ready");
  }
  // Any ready replica may lead next, so a backup needs a path to each one that `id` reaches.
  // A combiner that is not ready still forwards requests.
  std::vector<NodeId> replicas;
  std::ranges::copy_if(ready_nodes, std::back_inserter(replicas), [&](const NodeId& other) {
    return is_replica(other) &&
           can_reach_replicas(cluster, reports, id, {&other, 1}, &NodeReport::is_reachable);
  });
  const auto is_backup = [&](NodeId parent) {
    return can_reach_replicas(cluster, reports, parent, replicas, &NodeReport::is_ready);
  };
  for (const NodeConfig& node : cluster.nodes) {
    std::vector<NodeId> parents = node.parents;
    if (std::erase(parents, id) == 0) {
      continue;
    }
    if (const NodeReport* child = find_report(reports, node.id)) {
      for (const NodeId parent : child->disconnected_peers) {
        std::erase(parents, parent);
      }
    }
    if (!has_ready_node(parents)) {
      blockers.push_back(fmt::format("{} has no other ready parent", format_node_id(node.id)));
    } else if (std::ranges::none_of(parents, is_backup)) {
      blockers.push_back(fmt::format("no other parent of {} reaches every replica that {} reaches",
                                     format_node_id(node.id), format_node_id(id)));
    }
  }
  return blockers;
}

boost::json::object describe_cluster(const ClusterConfig& cluster, Reports reports) {
  boost::json::array nodes;
  for (const NodeReport& report : reports) {
    nodes.emplace_back(describe_node(get_node_config(cluster, report.id), report));
  }
  const std::vector<std::string> problems = list_problems(cluster, reports);
  boost::json::object document;
  document["cluster_id"] = cluster.cluster_id;
  document["healthy"] = problems.empty();
  document["problems"] = boost::json::array(problems.begin(), problems.end());
  const std::vector<std::string> warnings = list_warnings(reports);
  document["warnings"] = boost::json::array(warnings.begin(), warnings.end());
  document["message_limit"] = kMessageLimit;
  document["nodes"] = std::move(nodes);
  return document;
}

const std::vector<NodeReport>& ClusterMonitor::poll_cluster(const ClusterClient& client) {
  std::vector<NodeReport> reports = poll_nodes(client, list_nodes(client.get_cluster()));
  for (std::size_t index = 0; index < std::min(reports.size(), reports_.size()); ++index) {
    const NodeReport& previous = reports_[index];
    NodeReport& report = reports[index];
    if (previous.id == report.id && previous.is_reachable && report.is_reachable &&
        previous.pid == report.pid && report.message_count >= previous.message_count) {
      const std::chrono::duration<double> elapsed = report.received_at - previous.received_at;
      report.messages_per_second = std::llround(
          static_cast<double>(report.message_count - previous.message_count) / elapsed.count());
    }
  }
  reports_ = std::move(reports);
  return reports_;
}

}  // namespace tallytree
