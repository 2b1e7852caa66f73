#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "admin/client/node_report.h"

namespace tallytree {

struct InitOptions {
  Duration timeout = 60s;
  // The number of groups, counting the root and then the shards in order, that are known to have
  // been initialized before. If one of them is empty, its data was lost.
  std::size_t existing_group_count = 0;
  WaitCallback on_wait;
};

// Creates each Raft group whose replicas are all empty, and returns the names of these groups
// once every group has a leader with a healthy follower. Needs the admin token. Throws
// std::runtime_error after the timeout, and without creating anything if the root or an existing
// group has lost its data.
std::vector<std::string> initialize_cluster(const ClusterClient& client,
                                            const InitOptions& options);

}  // namespace tallytree
