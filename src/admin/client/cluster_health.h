// Draws conclusions from one poll of all nodes.
#pragma once

#include <boost/json/object.hpp>
#include <span>
#include <string>
#include <vector>

#include "admin/client/node_report.h"

namespace tallytree {

// Returns one sentence for each unreachable or unready node, each node above the message limit,
// each replica with a wrong clock or at its memory budget, each group without a leader or with a
// lagging replica, each id that two processes use, and each configuration problem, and one for all
// nodes that refuse the token. Also covers stalled disks, missing connections and data loss.
[[nodiscard]] std::vector<std::string> list_problems(std::span<const NodeReport> reports);
// Also returns one sentence for each node whose secrets or removed gateways are not the current
// ones.
[[nodiscard]] std::vector<std::string> list_problems(const ClusterConfig& cluster,
                                                     std::span<const NodeReport> reports);

// Returns the reasons why stopping `id` now would interrupt service; none if it is safe.
[[nodiscard]] std::vector<std::string> list_stop_blockers(const ClusterConfig& cluster,
                                                          std::span<const NodeReport> reports,
                                                          NodeId id);

// Returns the document of `status --json`: cluster_id, healthy, problems, warnings, message_limit
// and nodes.
[[nodiscard]] boost::json::object describe_cluster(const ClusterConfig& cluster,
                                                   std::span<const NodeReport> reports);

// Polls every node of a cluster repeatedly. Not thread-safe.
class ClusterMonitor {
 public:
  // Returns reports in the order of the configuration. Sets messages_per_second for each node that
  // also answered the previous call and has not restarted since.
  const std::vector<NodeReport>& poll_cluster(const ClusterClient& client);

 private:
  std::vector<NodeReport> reports_;
};

}  // namespace tallytree
