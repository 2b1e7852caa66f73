#include <fmt/format.h>

#include <memory>
#include <optional>

#include "admin/client/shard_count.h"
#include "cli/commands.h"
#include "cli/connection_options.h"

namespace tallytree {
namespace {

constexpr Duration kCommitTimeout = 15s;

struct ShardsCommandOptions {
  ConnectionOptions connection;
  std::optional<std::uint32_t> count;
};

int run_shards(const ShardsCommandOptions& options) {
  const ClusterClient client =
      create_client(options.connection, options.count ? "admin" : "auditor");
  const std::uint8_t planned_count = count_shards(client.get_cluster());
  if (options.count) {
    if (*options.count == 0 || *options.count > planned_count) {
      throw ConfigError(fmt::format("--count must be from 1 to the plan's {} shards, got {}",
                                    planned_count, *options.count));
    }
    commit_shard_count(client, static_cast<std::uint8_t>(*options.count), kCommitTimeout);
  }
  const NodeReport leader = poll_root_leader(client);
  fmt::print("Shards: {} in the plan, {} for new sales, {} in use\n", planned_count,
             leader.new_sale_shard_count, leader.used_shard_count);
  if (leader.used_shard_count > leader.new_sale_shard_count) {
    const auto count = static_cast<std::uint8_t>(leader.new_sale_shard_count);
    for (const std::string& user : list_shard_users(client, count)) {
      fmt::print("{} keeps its further shards until it is deleted\n", user);
    }
  }
  return 0;
}

}  // namespace

void add_shards_command(Command& program) {
  const auto options = std::make_shared<ShardsCommandOptions>();
  Command command = program.add_subcommand("shards", "Show or set how many shards sales use");
  command.add_option("--count", options->count,
                     "The shards of new sales and tours, and of those that have never opened");
  add_connection_options(command, options->connection);
  command.set_action([options] { return run_shards(*options); });
}

}  // namespace tallytree
