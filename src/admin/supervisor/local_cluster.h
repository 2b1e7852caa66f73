#pragma once

#include <filesystem>
#include <optional>

#include "admin/client/cluster_client.h"
#include "admin/plan/plan_options.h"
#include "admin/supervisor/supervisor.h"

namespace tallytree {

struct LocalClusterOptions {
  // Receives cluster.toml and secrets/ besides the Supervisor's files. If it already has a
  // cluster.toml, that cluster is resumed and `plan` is ignored.
  std::filesystem::path directory;
  PlanOptions plan;
  // If set, modifies a new plan before it is written.
  std::function<void(ClusterConfig&)> edit_plan;
  std::optional<Duration> restart_delay = 100ms;
  // See SupervisorOptions.
  std::function<void(NodeId)> prepare_start;
  bool places_nodes = true;
  Duration start_timeout = 120s;
};

// A complete cluster on this machine. The destructor stops it and keeps the directory.
class LocalCluster {
 public:
  // Plans, starts and initializes the cluster, and returns once every node is ready. Throws
  // std::runtime_error if a node exits meanwhile, or after options.start_timeout.
  explicit LocalCluster(const LocalClusterOptions& options);

  [[nodiscard]] const std::filesystem::path& get_config_path() const { return config_path_; }
  [[nodiscard]] const ClusterConfig& get_config() const { return client_.get_cluster(); }
  // Uses the admin token.
  [[nodiscard]] const ClusterClient& get_client() const { return client_; }
  [[nodiscard]] Supervisor& get_supervisor() { return supervisor_; }

 private:
  std::filesystem::path config_path_;
  ClusterClient client_;
  Supervisor supervisor_;
};

}  // namespace tallytree
