// Writes a plan's directory:
//   cluster.toml
//   prometheus-targets.json
//   secrets/         every key and token
//   hosts/<host>/    cluster.toml, and secrets/ with ca.crt, the tokens' hashes and its nodes' keys
// hosts/ is omitted if the cluster has only one host and that is a loopback address.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "server/config/cluster_config.h"

namespace tallytree {

inline constexpr const char* kConfigFileName = "cluster.toml";

// Sets cluster.secrets_directory and writes all files. Throws ConfigError if `directory` already
// has a cluster.toml, or secrets that are not those of an interrupted call.
void write_new_plan(ClusterConfig& cluster, const std::filesystem::path& directory);

// Issues certificates for the nodes that are new or on another host than in `previous`, and
// replaces cluster.toml. The replaced file is kept as cluster.toml.previous, and for
// find_unreported_change until finish_plan_change.
void write_changed_plan(const ClusterConfig& cluster, const ClusterConfig& previous,
                        const std::filesystem::path& directory);

// Returns the configuration from before a change that was interrupted after it had replaced
// cluster.toml and before finish_plan_change.
[[nodiscard]] std::optional<ClusterConfig> find_unreported_change(
    const std::filesystem::path& directory);

// Deletes the keys of `removed_nodes`. Call it once the steps of the last change are printed.
void finish_plan_change(const ClusterConfig& cluster, std::span<const NodeId> removed_nodes,
                        const std::filesystem::path& directory);

// Brings hosts/ up to date, and removes the keys and tokens that no longer belong in it.
// Returns the names of the secrets that it has added to or removed from any host.
std::set<std::string> write_host_directories(const ClusterConfig& cluster,
                                             const std::filesystem::path& directory);

}  // namespace tallytree
