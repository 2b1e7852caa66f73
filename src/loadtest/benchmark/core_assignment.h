#pragma once

#include "loadtest/load/scenario.h"
#include "server/config/cluster_config.h"

namespace tallytree {

// Confines threads to the cores that a scenario gives them. A role or a generator without a list
// gets the cores that no role lists, or all if none remains. Thread-safe.
class CoreAssignment {
 public:
  // The indexes refer to the calling thread's cores. Throws std::runtime_error if the scenario
  // names more cores than it has.
  explicit CoreAssignment(const Scenario& scenario);

  // Threads that the calling thread starts later inherit the cores.
  void confine_this_thread(const CoreList& cores) const;
  // Confines the calling thread to the cores of the node that it is about to start.
  void confine_next_node(NodeId id) const;
  // Confines the calling thread to the generator's cores, without those that are reserved for the
  // shards of `cluster`. A generator thread has the higher priority, so it would stop them.
  void confine_generator(const ClusterConfig& cluster) const;

 private:
  [[nodiscard]] std::vector<int> select_cores(const CoreList& cores) const;
  [[nodiscard]] std::vector<int> select_role_cores(Role role) const;

  CoreOptions options_;
  bool places_nodes_;
  std::vector<int> available_cores_;
  std::vector<int> unlisted_cores_;
};

}  // namespace tallytree
