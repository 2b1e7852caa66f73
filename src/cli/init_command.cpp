#include <fmt/format.h>

#include <memory>

#include "admin/client/cluster_initializer.h"
#include "admin/client/shard_count.h"
#include "cli/commands.h"
#include "cli/connection_options.h"

namespace tallytree {
namespace {

constexpr Duration kProgressInterval = 3s;
constexpr double kMaxTimeoutSeconds = 86'400;

struct InitCommandOptions {
  ConnectionOptions connection;
  double timeout_seconds = 120;
};

int run_init(const InitCommandOptions& options) {
  const ClusterClient client = create_client(options.connection);
  TimePoint last_progress = std::chrono::steady_clock::now();
  const auto print_progress = [&last_progress](const std::string& reason) {
    const TimePoint now = std::chrono::steady_clock::now();
    if (now - last_progress >= kProgressInterval) {
      last_progress = now;
      fmt::print(stderr, "Waiting: {}\n", reason);
    }
  };
  const std::vector<std::string> created_groups = initialize_cluster(
      client, {.timeout = convert_seconds(options.timeout_seconds), .on_wait = print_progress});
  if (created_groups.empty()) {
    fmt::print("Already initialized; every group has a leader.\n");
  } else {
    fmt::print("Created {}; every group has a leader.\n", fmt::join(created_groups, ", "));
  }
  const std::uint8_t shard_count = count_shards(client.get_cluster());
  if (commit_shard_count(client, shard_count, convert_seconds(options.timeout_seconds),
                         print_progress)) {
    fmt::print("New sales, and those that have never opened, use {} shards.\n", shard_count);
  }
  return 0;
}

}  // namespace

void add_init_command(Command& program) {
  const auto options = std::make_shared<InitCommandOptions>();
  Command command = program.add_subcommand("init", "Create the Raft groups of a started cluster");
  add_connection_options(command, options->connection);
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait for the replicas")
      .set_range(0, kMaxTimeoutSeconds);
  command.set_action([options] { return run_init(*options); });
}

}  // namespace tallytree
