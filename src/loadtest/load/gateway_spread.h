#pragma once

#include <cmath>
#include <string>
#include <vector>

#include "loadtest/load/cluster_usage.h"
#include "loadtest/load/load_report.h"

namespace tallytree {

// Compares the machines of the gateways, or the gateways themselves if they share one machine.
class GatewaySpread {
 public:
  // `history` must outlive this object.
  GatewaySpread(const History& history, const ClusterConfig& cluster);

  // The time of the first claim, and that by which 90% of the units had their last grant.
  [[nodiscard]] RunTime get_start_time() const { return start_time_; }
  [[nodiscard]] RunTime find_grant_end_time() const;
  // Has, for each figure, the value within which half, 90% and all of the units stayed.
  [[nodiscard]] ReportTable create_phase_table() const;
  // Has the units with the highest granted p99, each with the likely cause.
  [[nodiscard]] ReportTable create_tail_table(const ClusterUsage& usage) const;

 private:
  // A machine or a gateway. Each figure is NaN if the unit has no such request.
  struct Unit {
    std::string name;
    std::string host;
    std::vector<NodeId> gateways;
    double claim_count = 0;
    double granted_p50_ms = std::nan("");
    double granted_p99_ms = std::nan("");
    double max_alarm_delay_ms = std::nan("");
    // From start_time_.
    double last_grant_ms = std::nan("");
    double last_reply_ms = std::nan("");
  };

  void add_claims();
  [[nodiscard]] double compute_unit_quantile(double Unit::*figure, double fraction) const;
  // Names the stage in which the unit's slowest claims most exceed those of all units.
  [[nodiscard]] std::string describe_slowest_stage(std::size_t unit_index) const;

  const History& history_;
  bool are_units_hosts_ = false;
  std::vector<Unit> units_;
  // By GatewayIndex.
  std::vector<std::size_t> unit_indexes_;
  RunTime start_time_ = 0;
};

}  // namespace tallytree
