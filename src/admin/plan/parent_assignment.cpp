#include "admin/plan/parent_assignment.h"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

namespace tallytree {
namespace {

struct Candidate {
  const NodeConfig* node = nullptr;
  std::size_t primary_count = 0;
  std::size_t backup_count = 0;
  // For each primary, the number of its children that have this combiner as a backup.
  std::map<NodeId, std::size_t> backup_counts_by_primary;
};
using Candidates = std::map<NodeId, Candidate>;

void count_links(Candidates& candidates, const std::vector<NodeId>& parents) {
  ++candidates.at(parents.front()).primary_count;
  for (std::size_t index = 1; index < parents.size(); ++index) {
    Candidate& backup = candidates.at(parents[index]);
    ++backup.backup_count;
    ++backup.backup_counts_by_primary[parents.front()];
  }
}

template <typename CostFunction>
NodeId select_cheapest(const Candidates& candidates, const CostFunction& get_cost) {
  return std::min_element(candidates.begin(), candidates.end(),
                          [&](const auto& left, const auto& right) {
                            return get_cost(left.second) < get_cost(right.second);
                          })
      ->first;
}

NodeId select_primary(const Candidates& candidates, const NodeConfig& child,
                      std::size_t max_primary_count) {
  return select_cheapest(candidates, [&](const Candidate& candidate) {
    return std::tuple(candidate.primary_count >= max_primary_count,
                      candidate.node->zone != child.zone, candidate.primary_count);
  });
}

// Returns the least loaded combiner on the child's host that has fewer than `max_primary_count`
// children.
std::optional<NodeId> select_local_primary(const Candidates& candidates, const NodeConfig& child,
                                           std::size_t max_primary_count) {
  const auto get_cost = [&](const Candidate& candidate) {
    return candidate.node->host == child.host ? candidate.primary_count : max_primary_count;
  };
  const NodeId id = select_cheapest(candidates, get_cost);
  return get_cost(candidates.at(id)) < max_primary_count ? std::optional(id) : std::nullopt;
}

NodeId select_backup(const Candidates& candidates, const std::vector<NodeId>& parents) {
  return select_cheapest(candidates, [&](const Candidate& candidate) {
    bool is_selected = false;
    bool shares_host = false;
    bool shares_zone = false;
    for (const NodeId id : parents) {
      const NodeConfig& parent = *candidates.at(id).node;
      is_selected = is_selected || id == candidate.node->id;
      shares_host = shares_host || parent.host == candidate.node->host;
      shares_zone = shares_zone || parent.zone == candidate.node->zone;
    }
    const auto pair_count = candidate.backup_counts_by_primary.find(parents.front());
    return std::tuple(
        is_selected, shares_host, shares_zone,
        pair_count == candidate.backup_counts_by_primary.end() ? 0 : pair_count->second,
        candidate.backup_count);
  });
}

}  // namespace

void assign_parents(std::span<NodeConfig* const> children,
                    std::span<const NodeConfig* const> combiners, std::size_t parent_count,
                    bool may_reassign) {
  Candidates candidates;
  for (const NodeConfig* combiner : combiners) {
    candidates[combiner->id].node = combiner;
  }
  const std::size_t max_primary_count = (children.size() + combiners.size() - 1) / combiners.size();
  const auto is_candidate = [&](NodeId id) { return candidates.contains(id); };
  std::vector<NodeConfig*> unassigned_children;
  for (NodeConfig* child : children) {
    const std::vector<NodeId>& parents = child->parents;
    if (!parents.empty() && std::all_of(parents.begin(), parents.end(), is_candidate) &&
        (!may_reassign || candidates.at(parents.front()).primary_count < max_primary_count)) {
      count_links(candidates, parents);
    } else {
      unassigned_children.push_back(child);
    }
  }
  const auto link_child = [&](NodeConfig& child, NodeId primary) {
    child.parents = {primary};
    while (child.parents.size() < std::min(parent_count, combiners.size())) {
      child.parents.push_back(select_backup(candidates, child.parents));
    }
    count_links(candidates, child.parents);
  };
  // Local links are assigned first, so that children on other hosts cannot use up their share.
  std::vector<NodeConfig*> remote_children;
  for (NodeConfig* child : unassigned_children) {
    if (const auto primary = select_local_primary(candidates, *child, max_primary_count)) {
      link_child(*child, *primary);
    } else {
      remote_children.push_back(child);
    }
  }
  for (NodeConfig* child : remote_children) {
    link_child(*child, select_primary(candidates, *child, max_primary_count));
  }
}

}  // namespace tallytree
