#include "loadtest/benchmark/core_assignment.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <system_error>

#include "admin/supervisor/core_placement.h"
#include "base/cpu_affinity.h"

namespace tallytree {
namespace {

void apply_cores(const std::vector<int>& cores) {
  if (!set_thread_cores(cores)) {
    throw std::system_error(errno, std::generic_category(), "cannot set the CPU affinity");
  }
}

// Returns all of `cores` if none would remain.
std::vector<int> exclude_cores(const std::vector<int>& cores, const std::set<int>& excluded_cores) {
  std::vector<int> remaining_cores = cores;
  std::erase_if(remaining_cores, [&](int core) { return excluded_cores.contains(core); });
  return remaining_cores.empty() ? cores : remaining_cores;
}

}  // namespace

CoreAssignment::CoreAssignment(const Scenario& scenario)
    : options_(scenario.cores),
      places_nodes_(!scenario.has_own_addresses),
      available_cores_(list_thread_cores()) {
  const auto check_cores = [this](const CoreList& cores) {
    const auto highest = std::max_element(cores.begin(), cores.end());
    if (highest != cores.end() && *highest >= available_cores_.size()) {
      throw std::runtime_error(
          fmt::format("the scenario needs {} cores, but this process may use only {}", *highest + 1,
                      available_cores_.size()));
    }
  };
  check_cores(options_.generator);
  CoreList listed_indexes;
  for (const auto& [role, cores] : options_.roles) {
    listed_indexes.insert(listed_indexes.end(), cores.begin(), cores.end());
  }
  check_cores(listed_indexes);
  const std::vector<int> listed_cores = select_cores(listed_indexes);
  unlisted_cores_ = exclude_cores(available_cores_, {listed_cores.begin(), listed_cores.end()});
  for (const ScheduledFault& fault : scenario.faults) {
    check_cores(fault.cores);
  }
}

std::vector<int> CoreAssignment::select_cores(const CoreList& cores) const {
  std::vector<int> selected_cores;
  for (const auto index : cores) {
    selected_cores.push_back(available_cores_[index]);
  }
  return selected_cores;
}

std::vector<int> CoreAssignment::select_role_cores(Role role) const {
  const auto cores = options_.roles.find(role);
  return cores == options_.roles.end() || cores->second.empty() ? unlisted_cores_
                                                                : select_cores(cores->second);
}

void CoreAssignment::confine_this_thread(const CoreList& cores) const {
  apply_cores(cores.empty() ? available_cores_ : select_cores(cores));
}

void CoreAssignment::confine_next_node(NodeId id) const { apply_cores(select_role_cores(id.role)); }

void CoreAssignment::confine_generator(const ClusterConfig& cluster) const {
  std::vector<int> shard_cores = select_role_cores(Role::kShard);
  std::sort(shard_cores.begin(), shard_cores.end());
  const std::span<const int> reserved_cores =
      places_nodes_ ? list_shard_cores(list_nodes(cluster), shard_cores) : std::span<const int>();
  apply_cores(
      exclude_cores(options_.generator.empty() ? unlisted_cores_ : select_cores(options_.generator),
                    {reserved_cores.begin(), reserved_cores.end()}));
}

}  // namespace tallytree
