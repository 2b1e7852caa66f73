#include "cli/connection_options.h"

#include <cstdlib>

#include "plan/plan_directory.h"

namespace tallytree {

void add_config_option(Command& command, std::filesystem::path& config_path) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread exists yet.
  const char* variable = std::getenv("TALLYTREE_CONFIG");
  config_path = variable != nullptr
                    ? variable
                    : std::filesystem::path(kDefaultClusterDirectory) / kConfigFileName;
  command.add_option("--config", config_path, "The cluster's cluster.toml ($TALLYTREE_CONFIG)");
}

void add_connection_options(Command& command, ConnectionOptions& options) {
  add_config_option(command, options.config_path);
  command.add_option("--token-file", options.token_path,
                     "The token to send; by default one from the secrets directory");
}

ClusterClient create_client(const ConnectionOptions& options, std::string_view default_role) {
  const ClusterConfig cluster = load_cluster_config(options.config_path);
  std::filesystem::path token_path = options.token_path;
  if (token_path.empty()) {
    token_path = cluster.secrets_directory / (std::string(default_role) + ".token");
    if (!std::filesystem::exists(token_path)) {
      token_path = cluster.secrets_directory / "admin.token";
    }
  }
  return {cluster, read_token(token_path)};
}

Duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace tallytree
