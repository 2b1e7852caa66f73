#include "admin/plan/rate_prediction.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "admin/plan/shape.h"
#include "protocol/tree/message_budget.h"

namespace tallytree {
namespace {

double convert_count(std::size_t count) { return static_cast<double>(count); }

// Returns the rate of a link that carries `attempt_rate` attempts per second. Even an idle link
// carries heartbeats.
double predict_link_rate(Duration interval, double attempt_rate) {
  return std::min(get_link_rate(interval), get_link_rate(kBackupInterval) + 2 * attempt_rate);
}

struct LinkCounts {
  std::size_t active_count = 0;
  std::size_t backup_count = 0;
};

// The links between two adjacent levels, at the node with the most links on each side.
struct LevelLinks {
  LinkCounts of_child;
  LinkCounts of_parent;
};

LevelLinks count_level_links(const ClusterConfig& cluster, const std::vector<NodeId>& children) {
  std::map<NodeId, LinkCounts> counts_by_node;
  for (const NodeId child : children) {
    const std::vector<NodeId>& parents = get_node_config(cluster, child).parents;
    for (const NodeId parent : parents) {
      const bool is_active = cluster.routing == Routing::kPyramid || parent == parents.front();
      for (LinkCounts* counts : {&counts_by_node[child], &counts_by_node[parent]}) {
        ++(is_active ? counts->active_count : counts->backup_count);
      }
    }
  }
  LevelLinks links;
  for (const auto& [id, counts] : counts_by_node) {
    const bool is_child = std::binary_search(children.begin(), children.end(), id);
    LinkCounts& maximum = is_child ? links.of_child : links.of_parent;
    maximum.active_count = std::max(maximum.active_count, counts.active_count);
    maximum.backup_count = std::max(maximum.backup_count, counts.backup_count);
  }
  return links;
}

double sum_link_rates(const LinkCounts& counts, double active_rate, double backup_rate) {
  return convert_count(counts.active_count) * active_rate +
         convert_count(counts.backup_count) * backup_rate;
}

}  // namespace

std::vector<RatePrediction> predict_message_rates(const ClusterConfig& cluster, double peak_rate) {
  const Levels levels = list_levels(cluster);
  const std::size_t shard_count = count_shards(cluster);
  const GroupSizes sizes = get_group_sizes(cluster);
  const std::size_t top_count = levels.back().size();
  const double shard_attempt_rate = peak_rate / convert_count(shard_count);
  const auto predict_leader_link_rate = [&](double child_rate, double attempt_rate) {
    return predict_link_rate(std::max({divide_rate(child_rate, top_count),
                                       get_min_parent_interval(shard_count + 1), kRaftInterval}),
                             attempt_rate / convert_count(top_count));
  };
  const double root_link_rate =
      predict_leader_link_rate(get_root_child_rate(shard_count, sizes), 0);
  const double shard_link_rate =
      predict_leader_link_rate(get_shard_child_rate(shard_count, sizes), shard_attempt_rate);
  const double report_rate =
      predict_link_rate(get_report_interval(shard_count), shard_attempt_rate);
  const auto predict_replication_rate = [](std::uint32_t replica_count, double attempt_rate) {
    return (replica_count - 1) * predict_link_rate(kRaftInterval, attempt_rate);
  };

  // Each group's followers keep backup links to the nodes below the group.
  const double root_follower_rate = (sizes.root - 1) * get_link_rate(kBackupInterval);
  const double shard_follower_rate = (sizes.shard - 1) * get_link_rate(kBackupInterval);

  std::vector<RatePrediction> predictions = {
      {"root", sizes.root,
       predict_replication_rate(sizes.root, peak_rate) +
           std::min(convert_count(shard_count) * (report_rate + shard_follower_rate),
                    get_root_shard_rate(shard_count, sizes)) +
           convert_count(top_count) * root_link_rate},
      {"shard", shard_count * sizes.shard,
       predict_replication_rate(sizes.shard, shard_attempt_rate) + report_rate +
           root_follower_rate + convert_count(top_count) * shard_link_rate}};
  double upward_rate = root_link_rate + root_follower_rate +
                       convert_count(shard_count) * (shard_link_rate + shard_follower_rate);
  for (std::size_t level = levels.size() - 1; level > 0; --level) {
    const std::vector<NodeId>& children = levels[level - 1];
    const LevelLinks links = count_level_links(cluster, children);
    const LinkShare share = divide_among_children(
        kMessageBudget - upward_rate, links.of_parent.active_count, links.of_parent.backup_count);
    const double backup_rate = get_link_rate(share.backup_interval);
    const Duration interval =
        std::max(share.active_interval, get_min_parent_interval(links.of_child.active_count));
    const double link_rate = predict_link_rate(
        interval, peak_rate / convert_count(children.size() * links.of_child.active_count));
    predictions.push_back(
        {levels.size() == 2 ? "combiner" : fmt::format("combiner level {}", level),
         levels[level].size(),
         upward_rate + sum_link_rates(links.of_parent, link_rate, backup_rate)});
    upward_rate = sum_link_rates(links.of_child, link_rate, backup_rate);
  }
  predictions.push_back({"gateway", levels.front().size(), upward_rate});
  std::reverse(predictions.begin(), predictions.end());
  return predictions;
}

}  // namespace tallytree
