#pragma once

#include <map>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "admin/client/node_report.h"
#include "admin/supervisor/local_cluster.h"
#include "loadtest/benchmark/background_task.h"

namespace tallytree {

// Each max_ field is the highest value of any one node of the role.
struct RoleUsage {
  std::string role;
  std::size_t node_count = 0;
  std::uint64_t max_messages_per_second = 0;
  double max_bytes_per_second = 0;
  double max_core_count = 0;
  double max_resident_mb = 0;
  // All nodes of the role together: in their busiest sampling interval, and over the whole run.
  double peak_core_count = 0;
  double cpu_seconds = 0;
};

// A node's total of received claims at one time.
struct ClaimCountSample {
  TimePoint time;
  std::uint64_t claim_count = 0;
};

// Samples the resource usage of the nodes of a LocalCluster. Thread-safe.
class NodeMonitor {
 public:
  explicit NodeMonitor(LocalCluster& cluster) : cluster_(cluster) {}

  // Samples, twice per second until `sleep_until` returns false, the CPU time of every node and the
  // status of `polled_nodes`.
  void sample_periodically(const std::vector<NodeId>& polled_nodes,
                           const BackgroundTask::SleepFunction& sleep_until);
  // Records the peaks that `nodes` track themselves and would lose in a restart.
  void sample_peaks(std::span<const NodeId> nodes);
  [[nodiscard]] std::vector<RoleUsage> get_usage() const;
  // Returns the samples of a combiner or shard replica, in order of time.
  [[nodiscard]] std::vector<ClaimCountSample> get_claim_counts(NodeId id) const;
  // Returns the number of terms that the Raft groups have begun since their first sample.
  [[nodiscard]] std::uint64_t count_elections() const;

 private:
  // The last reading of a counter that restarts from 0 with its process.
  struct CounterSample {
    TimePoint time = kNever;
    double value = 0;

    // Returns the increase since the previous reading, and stores this one.
    double update_value(TimePoint new_time, double new_value);
  };

  void sample_cpu();
  void record_progress(const NodeReport& report);
  void sample_status(std::span<const NodeId> nodes, Duration timeout);

  LocalCluster& cluster_;
  mutable std::mutex mutex_;
  std::map<Role, RoleUsage> usage_;
  std::map<NodeId, CounterSample> cpu_samples_;
  std::map<NodeId, CounterSample> byte_samples_;
  std::map<NodeId, std::vector<ClaimCountSample>> claim_counts_;
  // The first and the highest term of each group, under the id of its replica 0.
  std::map<NodeId, std::pair<std::uint64_t, std::uint64_t>> terms_;
};

}  // namespace tallytree
