#include <fmt/core.h>

#include <memory>

#include "admin/plan/plan_directory.h"
#include "admin/plan/secrets.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "server/auth/customer_token.h"
#include "server/auth/token_file.h"
#include "server/config/text_file.h"

namespace tallytree {
namespace {

struct SecretsOptions {
  std::filesystem::path config_path;
  std::string name;
};

// Changes the secrets directory and returns a description of the change.
using SecretsAction = std::string (*)(const ClusterConfig&, const SecretsOptions&);

// What differs between a token and a signing key.
struct SecretKind {
  std::filesystem::path (*get_path)(const ClusterConfig&, const std::string& name);
  void (*generate_secret)(const ClusterConfig&, const std::string& name);
  // That of its file in a host's directory.
  const char* host_extension;
};

constexpr SecretKind kToken{get_token_path, generate_token, kTokenHashExtension};
constexpr SecretKind kSigningKey{get_signing_key_path, generate_signing_key, kSigningKeyExtension};

void check_file_exists(const std::filesystem::path& path, bool is_expected) {
  if (std::filesystem::exists(path) != is_expected) {
    throw ConfigError(
        fmt::format("{} {}", path.string(), is_expected ? "does not exist" : "already exists"));
  }
}

std::filesystem::path get_plan_directory(const SecretsOptions& options) {
  return std::filesystem::absolute(options.config_path).parent_path();
}

// Returns true if the secret is already in the state `should_exist`, but was not on every host.
bool complete_interrupted_change(const SecretKind& kind, const ClusterConfig& cluster,
                                 const SecretsOptions& options, bool should_exist) {
  return std::filesystem::exists(kind.get_path(cluster, options.name)) == should_exist &&
         write_host_directories(cluster, get_plan_directory(options))
             .contains(options.name + kind.host_extension);
}

template <const SecretKind& kKind>
std::string add_secret(const ClusterConfig& cluster, const SecretsOptions& options) {
  if (complete_interrupted_change(kKind, cluster, options, true)) {
    return "Completed the interrupted addition of " + options.name;
  }
  const std::filesystem::path path = kKind.get_path(cluster, options.name);
  check_file_exists(path, false);
  kKind.generate_secret(cluster, options.name);
  return "Wrote " + path.string();
}

template <const SecretKind& kKind>
std::string revoke_secret(const ClusterConfig& cluster, const SecretsOptions& options) {
  if (complete_interrupted_change(kKind, cluster, options, false)) {
    return "Completed the interrupted revocation of " + options.name;
  }
  const std::filesystem::path path = kKind.get_path(cluster, options.name);
  check_file_exists(path, true);
  remove_file_durably(path);
  return "Removed " + path.string();
}

std::string rotate_token(const ClusterConfig& cluster, const SecretsOptions& options) {
  const std::filesystem::path path = get_token_path(cluster, options.name);
  check_file_exists(path, true);
  generate_token(cluster, options.name);
  return "Replaced " + path.string();
}

std::string revoke_token(const ClusterConfig& cluster, const SecretsOptions& options) {
  if (options.name == "admin") {
    throw ConfigError("admin.token cannot be removed; use rotate-token to invalidate its value");
  }
  return revoke_secret<kToken>(cluster, options);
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
        .add_option("name", options->name,
                    "ROLE or LABEL.ROLE, with a ROLE of client, monitor, auditor or admin")
        .set_required();
  } else if (name.ends_with("-signing-key")) {
    command.add_option("name", options->name, "The kid of the tokens that the key signs")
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
  Command command =
      program.add_subcommand("secrets", "Rotate tokens, signing keys and certificates");
  add_action(command, "add-token", "Create a token", add_secret<kToken>);
  add_action(command, "rotate-token", "Replace a token's value", rotate_token);
  add_action(command, "revoke-token", "Remove a token", revoke_token);
  add_action(command, "add-signing-key", "Create a key that signs customer tokens",
             add_secret<kSigningKey>);
  add_action(command, "revoke-signing-key", "Remove a signing key, which invalidates its tokens",
             revoke_secret<kSigningKey>);
  add_action(command, "rotate-certificates", "Replace every node's key and certificate",
             rotate_certificates);
  add_action(command, "add-ca", "Create a CA that signs from now on, and keep trusting the old one",
             add_ca);
  add_action(command, "remove-old-ca", "Stop trusting every CA but the newest", remove_old_ca);
}

}  // namespace tallytree
