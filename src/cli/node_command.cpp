#include <fmt/format.h>

#include <memory>
#include <string>

#include "cli/commands.h"
#include "server/config/config_error.h"
#include "server/node/run_node.h"

namespace tallytree {

void add_node_command(Command& program) {
  struct Arguments {
    NodeOptions options;
    std::string id;
  };
  const auto arguments = std::make_shared<Arguments>();
  Command command = program.add_subcommand("node", "Run one node in the foreground");
  command.add_option("--config", arguments->options.config_path, "The cluster.toml file")
      .set_required();
  command.add_option("--id", arguments->id, "The node's id in that file").set_required();
  command.add_option("--data-dir", arguments->options.data_directory,
                     "The directory of a replica's log; other roles store nothing");
  command.add_option("--log-file", arguments->options.log_path,
                     "Log to this file, rotated at 4 MiB, instead of standard error");
  command.add_flag("--separate-cores", arguments->options.has_separate_cores,
                   "No shard replica runs on the cores of this gateway or combiner");
  command.set_action([arguments] {
    const std::optional<NodeId> id = parse_node_id(arguments->id);
    if (!id) {
      throw ConfigError(fmt::format(
          "--id is {:?}, expected root-R, shard-S-R, combiner-N or gateway-N", arguments->id));
    }
    arguments->options.id = *id;
    run_node(arguments->options);
    return 0;
  });
}

}  // namespace tallytree
