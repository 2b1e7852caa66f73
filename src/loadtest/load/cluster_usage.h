#pragma once

#include <functional>
#include <map>
#include <string>

#include "loadtest/check/history.h"
#include "loadtest/load/report_table.h"
#include "server/config/cluster_config.h"

namespace tallytree {

// What the nodes and their machines did in one period of a run, from its usage records. Each result
// is NaN if nothing was measured.
class ClusterUsage {
 public:
  // `history` and `cluster` must outlive this object.
  ClusterUsage(const History& history, const ClusterConfig& cluster, RunTime began_at,
               RunTime ended_at);

  // Both return percentages of the period.
  [[nodiscard]] double get_steal_percent(const std::string& host) const;
  [[nodiscard]] double get_running_percent(NodeId id) const;
  // One row for the machines of each combination of roles.
  [[nodiscard]] ReportTable create_machine_table() const;
  // One row for the event loops of each role.
  [[nodiscard]] ReportTable create_loop_table() const;

 private:
  using Counter = std::function<double(const metrics::UsageSample&)>;

  // Returns the mean increase of `counter` per microsecond.
  [[nodiscard]] double get_rate(NodeId id, const Counter& counter) const;
  [[nodiscard]] double get_machine_percent(const std::string& host,
                                           std::uint64_t metrics::MachineTicks::*ticks) const;

  const ClusterConfig& cluster_;
  RunTime began_at_;
  RunTime ended_at_;
  std::map<NodeId, const NodeUsage*> nodes_;
  // The node of each host that has the most records.
  std::map<std::string, NodeId> host_nodes_;
};

}  // namespace tallytree
