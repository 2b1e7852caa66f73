#include "admin/supervisor/local_cluster.h"

#include <fmt/core.h>

#include <algorithm>

#include "admin/client/cluster_initializer.h"
#include "admin/client/shard_count.h"
#include "admin/plan/plan_directory.h"
#include "admin/plan/planner.h"
#include "io/net/listener.h"
#include "server/auth/token_file.h"
#include "server/config/text_file.h"

namespace tallytree {
namespace {

namespace fs = std::filesystem;

// Has one line for each Raft group that was initialized in the directory.
constexpr const char* kInitializedFileName = "initialized-groups";

// Runs before the plan is written, because its ports are fixed afterwards.
void check_free_ports(const ClusterConfig& cluster) {
  net::EventLoop loop;
  for (const NodeConfig& node : cluster.nodes) {
    for (const auto& [key, number] : list_ports(node)) {
      try {
        const net::Listener listener(loop, {node.listen, number}, {});
      } catch (const net::NetworkError& error) {
        throw ConfigError(
            fmt::format("{} of {}: {}; free this address, or choose other ports with --base-port",
                        key, format_node_id(node.id), error.what()));
      }
    }
  }
}

fs::path prepare_plan(const LocalClusterOptions& options) {
  fs::path config_path = options.directory / kConfigFileName;
  if (!fs::exists(config_path)) {
    ClusterConfig cluster = create_plan(options.plan);
    if (options.edit_plan) {
      options.edit_plan(cluster);
    }
    check_free_ports(cluster);
    write_new_plan(cluster, options.directory);
  }
  return config_path;
}

ClusterClient create_admin_client(const fs::path& config_path) {
  const ClusterConfig cluster = load_cluster_config(config_path);
  return {cluster, read_token(cluster.secrets_directory / "admin.token")};
}

std::string format_groups(const ClusterConfig& cluster) {
  std::string text;
  for (const NodeConfig& node : cluster.nodes) {
    if (is_replica(node.id) && node.id.index == 0) {
      text += fmt::format("{}{}\n", format_group(node.id),
                          node.generation == 0 ? "" : fmt::format(" {}", node.generation));
    }
  }
  return text;
}

// Returns the number of leading lines that the file shares with `groups`, from format_groups.
std::size_t count_initialized_groups(const fs::path& path, const std::string& groups) {
  const std::string text = fs::exists(path) ? read_text_file(path) : "";
  return static_cast<std::size_t>(
      std::count(text.begin(), std::ranges::mismatch(text, groups).in1, '\n'));
}

}  // namespace

LocalCluster::LocalCluster(const LocalClusterOptions& options)
    : config_path_(prepare_plan(options)),
      client_(create_admin_client(config_path_)),
      supervisor_({.config_path = config_path_,
                   .directory = options.directory,
                   .nodes = list_nodes(get_config()),
                   .restart_delay = options.restart_delay,
                   .prepare_start = options.prepare_start,
                   .places_nodes = options.places_nodes}) {
  const WaitCallback check_children = [this](const std::string& /*reason*/) {
    if (const std::vector<std::string> reports = supervisor_.take_exit_reports();
        !reports.empty()) {
      throw std::runtime_error(reports.front());
    }
  };
  const fs::path initialized_path = options.directory / kInitializedFileName;
  const std::string groups = format_groups(get_config());
  const std::vector<std::string> created_groups = initialize_cluster(
      client_, {.timeout = options.start_timeout,
                .existing_group_count = count_initialized_groups(initialized_path, groups),
                .on_wait = check_children});
  write_text_file(initialized_path, groups, FileAccess::kWorldReadable, FileSync::kDurable);
  // The plan has grown since the last start. The root sorts first.
  if (!created_groups.empty() && created_groups.front() != "root") {
    commit_shard_count(client_, count_shards(get_config()), options.start_timeout, check_children);
  }
  wait_until_ready(client_, list_nodes(get_config()), options.start_timeout, check_children);
}

}  // namespace tallytree
