#include <fmt/core.h>

#include <memory>

#include "admin/plan/plan_directory.h"
#include "admin/plan/secrets.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "server/auth/token_file.h"
#include "server/config/text_file.h"

namespace tallytree {
namespace {

struct SecretsOptions {
  std::filesystem::path config_path;
  std::string token_name;
};

// Changes the secrets directory and returns a description of the change.
using SecretsAction = std::string (*)(const ClusterConfig&, const SecretsOptions&);

std::filesystem::path check_token_exists(const ClusterConfig& cluster, const std::string& name,
                                         bool is_expected) {
  std::filesystem::path path = get_token_path(cluster, name);
  if (std::filesystem::exists(path) != is_expected) {
    throw ConfigError(
        fmt::format("{} {}", path.string(), is_expected ? "does not exist" : "already exists"));
  }
  return path;
}

std::filesystem::path get_plan_directory(const SecretsOptions& options) {
  return std::filesystem::absolute(options.config_path).parent_path();
}

// Returns true if the token is already in the state `should_exist`, but was not on every host.
bool complete_interrupted_change(const ClusterConfig& cluster, const SecretsOptions& options,
                                 bool should_exist) {
  return std::filesystem::exists(get_token_path(cluster, options.token_name)) == should_exist &&
         write_host_directories(cluster, get_plan_directory(options))
             .contains(options.token_name + kTokenHashExtension);
}

std::string add_token(const ClusterConfig& cluster, const SecretsOptions& options) {
  if (complete_interrupted_change(cluster, options, true)) {
    return "Completed the interrupted addition of " + options.token_name;
  }
  const std::filesystem::path path = check_token_exists(cluster, options.token_name, false);
  generate_token(cluster, options.token_name);
  return "Wrote " + path.string();
}

std::string rotate_token(const ClusterConfig& cluster, const SecretsOptions& options) {
  const std::filesystem::path path = check_token_exists(cluster, options.token_name, true);
  generate_token(cluster, options.token_name);
  return "Replaced " + path.string();
}

std::string revoke_token(const ClusterConfig& cluster, const SecretsOptions& options) {
  if (options.token_name == "admin") {
    throw ConfigError("admin.token cannot be removed; use rotate-token to invalidate its value");
  }
  if (complete_interrupted_change(cluster, options, false)) {
    return "Completed the interrupted revocation of " + options.token_name;
  }
  const std::filesystem::path path = check_token_exists(cluster, options.token_name, true);
  remove_file_durably(path);
  return "Removed " + path.string();
}

std::string rotate_certificates(const ClusterConfig& cluster, const SecretsOptions& /*options*/) {
  issue_node_certificates(cluster, list_nodes(cluster));
  return fmt::format("Replaced the keys and certificates of {} nodes", cluster.nodes.size());
}

std::string add_ca(const ClusterConfig& cluster, const SecretsOptions& /*options*/) {
  add_authority(cluster);
  return "Added a CA to ca.crt; every node and client must trust it before rotate-certificates";
}

std::string remove_old_ca(const ClusterConfig& cluster, const SecretsOptions& /*options*/) {
  remove_old_authorities(cluster);
  return "Removed the old CAs from ca.crt";
}

void add_action(Command& parent, const std::string& name, const std::string& description,
                SecretsAction action) {
  const auto options = std::make_shared<SecretsOptions>();
  Command command = parent.add_subcommand(name, description);
  if (name.ends_with("-token")) {
    command
        .add_option("name", options->token_name,
                    "ROLE or LABEL.ROLE, with a ROLE of client, monitor, auditor or admin")
        .set_required();
  }
  add_config_option(command, options->config_path);
  command.set_action([options, action] {
    const ClusterConfig cluster = load_cluster_config(options->config_path);
    if (!std::filesystem::exists(cluster.secrets_directory / "ca.key")) {
      throw ConfigError(fmt::format("{} has no ca.key; use the directory that `plan` wrote",
                                    cluster.secrets_directory.string()));
    }
    fmt::print("{}\n", action(cluster, *options));
    write_host_directories(cluster, get_plan_directory(*options));
    fmt::print("The change takes effect once each host has its files and its nodes get SIGHUP.\n");
    return 0;
  });
}

}  // namespace

void add_secrets_command(Command& program) {
  Command command = program.add_subcommand("secrets", "Rotate tokens and certificates");
  add_action(command, "add-token", "Create a token", add_token);
  add_action(command, "rotate-token", "Replace a token's value", rotate_token);
  add_action(command, "revoke-token", "Remove a token", revoke_token);
  add_action(command, "rotate-certificates", "Replace every node's key and certificate",
             rotate_certificates);
  add_action(command, "add-ca", "Create a CA that signs from now on, and keep trusting the old one",
             add_ca);
  add_action(command, "remove-old-ca", "Stop trusting every CA but the newest", remove_old_ca);
}

}  // namespace tallytree
