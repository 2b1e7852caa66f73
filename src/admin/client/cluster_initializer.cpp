#include "admin/client/cluster_initializer.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "server/config/leader_placement.h"

namespace tallytree {
namespace {

// The reports of one Raft group's replicas.
using Group = std::span<const NodeReport>;

bool has_member_with(Group group, bool NodeReport::*flag) {
  return std::any_of(group.begin(), group.end(),
                     [flag](const NodeReport& report) { return report.*flag; });
}

// A follower is healthy once it stores an entry of the leader, so the group has then committed.
bool has_quorum(Group group) {
  return std::any_of(group.begin(), group.end(), [group](const NodeReport& report) {
    return report.is_leader && report.healthy_replica_count > group.size() / 2;
  });
}

// Returns an empty string if every replica is reachable.
std::string describe_unreachable(Group group) {
  for (const NodeReport& report : group) {
    if (!report.is_reachable) {
      return fmt::format("{} is unreachable: {}", format_node_id(report.id), report.error);
    }
  }
  return {};
}

bool is_empty(Group group) {
  return describe_unreachable(group).empty() &&
         !has_member_with(group, &NodeReport::is_initialized);
}

class Initializer {
 public:
  Initializer(const ClusterClient& client, std::size_t existing_group_count)
      : client_(client),
        existing_group_count_(existing_group_count),
        sizes_(get_group_sizes(client.get_cluster())),
        replicas_(list_nodes(client.get_cluster())),
        initial_leaders_(select_preferred_leaders(client.get_cluster())) {
    std::erase_if(replicas_, [](NodeId id) { return !is_replica(id); });
  }

  // Polls the replicas once and creates what can be created. Returns what is still awaited.
  std::string run_step() {
    const std::vector<NodeReport> reports = poll_nodes(client_, replicas_);
    std::vector<Group> groups;
    for (std::size_t index = 0; index < reports.size(); index += groups.back().size()) {
      groups.push_back(Group(reports).subspan(index, sizes_.get_size(reports[index].id.role)));
    }
    check_no_data_loss(groups, reports);
    // Shards are created only after the root, so an empty root beside an initialized shard always
    // means data loss. Every shard replica must answer to rule that out.
    if (!has_quorum(groups.front())) {
      const std::string unreachable = describe_unreachable(reports);
      const bool is_blocked = is_empty(groups.front()) && !unreachable.empty();
      if (!is_blocked && is_empty(groups.front()) && created_groups_.empty()) {
        check_no_known_commits();
      }
      return is_blocked ? unreachable : advance_group(groups.front());
    }
    std::string first_reason;
    for (const Group group : groups) {
      const std::string reason = advance_group(group);
      first_reason = first_reason.empty() ? reason : first_reason;
    }
    return first_reason;
  }

  [[nodiscard]] std::vector<std::string> list_created_groups() const {
    return {created_groups_.begin(), created_groups_.end()};
  }

 private:
  void check_no_data_loss(const std::vector<Group>& groups, Group all_reports) const {
    // No shard is created before the root has a quorum, and a lost root is the cause to report.
    const std::size_t group_count = has_quorum(groups.front()) ? groups.size() : 1;
    for (std::size_t index = 0; index < std::min(existing_group_count_, group_count); ++index) {
      if (is_empty(groups[index])) {
        throw std::runtime_error(fmt::format(
            "the group {} was initialized before, but its data directories are empty; refusing to "
            "create it again, because that could sell seats twice",
            format_group(groups[index].front().id)));
      }
    }
    if (is_empty(groups.front()) && has_member_with(all_reports, &NodeReport::is_initialized) &&
        is_root_still_empty()) {
      throw std::runtime_error(
          "all root replicas are empty, but a shard is initialized; refusing to create the root "
          "again, because that could sell seats twice");
    }
  }

  // If every disk is lost, only the memory of the nodes shows that the cluster has existed. They
  // pass it on to restarted neighbors, and a new root would take it for a loss of its own.
  void check_no_known_commits() const {
    const std::vector<NodeReport> reports = poll_nodes(client_, list_nodes(client_.get_cluster()));
    const auto witness = std::ranges::max_element(reports, {}, [](const NodeReport& report) {
      return std::pair(report.has_seen_root_commits, report.sale_count);
    });
    if ((witness->has_seen_root_commits || witness->sale_count > 0) && is_root_still_empty()) {
      throw std::runtime_error(fmt::format(
          "all root replicas are empty, but {} {}; refusing to create the root again, because that "
          "could sell seats twice. To start a new cluster, stop every node and then start them all",
          format_node_id(witness->id),
          witness->sale_count > 0 ? "knows a sale" : "has seen a lost root's commits"));
    }
  }

  // A concurrent init may have created the root since the previous poll.
  [[nodiscard]] bool is_root_still_empty() const {
    return is_empty(poll_nodes(client_, std::span(replicas_).first(sizes_.root)));
  }

  std::string advance_group(Group group) {
    const std::string name = format_group(group.front().id);
    if (has_quorum(group)) {
      // A distant follower of a new group needs longer, and `status` would fail meanwhile.
      const bool is_starting =
          created_groups_.contains(name) && describe_unreachable(group).empty() &&
          std::ranges::count(group, group.size(), &NodeReport::healthy_replica_count) == 0;
      return is_starting ? fmt::format("a follower of the group {} has not caught up", name) : "";
    }
    if (std::string unreachable = describe_unreachable(group); !unreachable.empty()) {
      return unreachable;
    }
    if (is_empty(group)) {
      // Only the replica that creates the group has a log, so it wins the first election.
      std::vector<NodeId> ids;
      for (const NodeReport& report : group) {
        if (initial_leaders_.contains(report.id)) {
          ids.push_back(report.id);
        }
      }
      const HttpRequest request{.method = "POST", .target = "/v1/init"};
      for (const HttpResponse& response : client_.send_to_nodes(ids, request)) {
        if (response.status == 401 || response.status == 403) {
          check_success(request, response);
        }
      }
      created_groups_.insert(name);
    }
    return fmt::format(
        "the group {} has no {}", name,
        has_member_with(group, &NodeReport::is_leader) ? "healthy follower" : "leader");
  }

  const ClusterClient& client_;
  std::size_t existing_group_count_;
  GroupSizes sizes_;
  std::vector<NodeId> replicas_;  // Sorted, so each group is contiguous and the root is first.
  std::set<NodeId> initial_leaders_;
  std::set<std::string> created_groups_;
};

}  // namespace

std::vector<std::string> initialize_cluster(const ClusterClient& client,
                                            const InitOptions& options) {
  Initializer initializer(client, options.existing_group_count);
  wait_until_done([&initializer] { return initializer.run_step(); },
                  std::chrono::steady_clock::now() + options.timeout, options.on_wait);
  return initializer.list_created_groups();
}

}  // namespace tallytree
