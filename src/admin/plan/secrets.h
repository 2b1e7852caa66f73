// Maintains the files in a cluster's secrets_directory. All of them have mode 0600.
#pragma once

#include <span>
#include <string>

#include "server/config/cluster_config.h"

namespace tallytree {

// Creates the directory, the certificate authority, a key for each node and a token for each role.
void create_secrets(const ClusterConfig& cluster);
// Creates or replaces the key and the certificate of each of `nodes`.
void issue_node_certificates(const ClusterConfig& cluster, std::span<const NodeId> nodes);

// Creates a new signing authority. ca.crt keeps the previous ones after it.
void add_authority(const ClusterConfig& cluster);
// Leaves only the signing authority in ca.crt. Throws ConfigError while a node's certificate is
// from another one.
void remove_old_authorities(const ClusterConfig& cluster);

// `name` is "<role>" or "<label>.<role>", with the role client, monitor, auditor or admin. These
// functions throw ConfigError if it is neither.
[[nodiscard]] std::filesystem::path get_token_path(const ClusterConfig& cluster,
                                                   const std::string& name);
// Creates or replaces the token.
void generate_token(const ClusterConfig& cluster, const std::string& name);

// These throw ConfigError unless `name` is 1 to 64 characters of A-Za-z0-9_-.
[[nodiscard]] std::filesystem::path get_signing_key_path(const ClusterConfig& cluster,
                                                         const std::string& name);
// Creates or replaces the key.
void generate_signing_key(const ClusterConfig& cluster, const std::string& name);

}  // namespace tallytree
