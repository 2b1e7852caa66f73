#include "admin/plan/plan_directory.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "admin/plan/prometheus_targets.h"
#include "admin/plan/secrets.h"
#include "server/auth/customer_token.h"
#include "server/auth/token_file.h"
#include "server/config/cluster_writer.h"
#include "server/config/host.h"
#include "server/config/text_file.h"

namespace tallytree {
namespace {

namespace fs = std::filesystem;

// Contents by file name.
using Files = std::map<std::string, std::string>;

// Exists while write_new_plan runs, and so marks secrets that no node has used.
constexpr const char* kIncompletePlanFileName = "plan-incomplete";
// A copy of cluster.toml from before a change whose steps have not been printed.
constexpr const char* kUnreportedChangeFileName = "change-incomplete";

// cluster.toml comes last, so that a command that is interrupted earlier can be repeated.
void write_plan_files(const ClusterConfig& cluster, const fs::path& directory) {
  write_host_directories(cluster, directory);
  write_text_file(directory / "prometheus-targets.json", format_prometheus_targets(cluster),
                  FileAccess::kWorldReadable, FileSync::kBuffered);
  write_text_file(directory / kConfigFileName, format_cluster_config(cluster, directory),
                  FileAccess::kWorldReadable, FileSync::kDurable);
}

bool is_token_hash(const fs::path& path) { return path.extension() == kTokenHashExtension; }

bool is_signing_key(const fs::path& path) { return path.extension() == kSigningKeyExtension; }

// Returns whether `path` is named like a token, its hash, a signing key, or a node's key or
// certificate.
bool is_generated_secret(const fs::path& path) {
  return path.extension() == kTokenExtension || is_token_hash(path) || is_signing_key(path) ||
         parse_node_id(path.stem().string()).has_value();
}

// Adds the names of the files that it creates or removes to `changed_names`.
void write_secrets(const fs::path& directory, const Files& files,
                   std::set<std::string>& changed_names) {
  fs::create_directories(directory);
  fs::permissions(directory, fs::perms::owner_all);
  remove_temporary_files(directory);
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (is_generated_secret(entry.path()) && !files.contains(entry.path().filename())) {
      remove_file_durably(entry.path());
      changed_names.insert(entry.path().filename());
    }
  }
  for (const auto& [name, text] : files) {
    const fs::path path = directory / name;
    if (!fs::exists(path)) {
      changed_names.insert(name);
    }
    // A power loss must not restore a replaced token, signing key or CA.
    const bool is_trust_changed =
        (is_token_hash(path) || is_signing_key(path) || name == "ca.crt") && fs::exists(path) &&
        read_text_file(path) != text;
    write_text_file(path, text, FileAccess::kOwnerOnly,
                    is_trust_changed ? FileSync::kDurable : FileSync::kBuffered);
  }
}

// Returns a file with `extension` for each of `paths`, whose line is the result of `read_line`.
Files convert_secrets(const std::vector<fs::path>& paths, const char* extension,
                      std::string (*read_line)(const fs::path&)) {
  Files files;
  for (const fs::path& path : paths) {
    try {
      files.emplace(path.filename().replace_extension(extension), read_line(path) + "\n");
    } catch (const TokenError& error) {
      // An invalid file must not prevent the revocation of another secret.
      fmt::print(stderr, "tallytree: warning: {}; the hosts do not get it\n", error.what());
    }
  }
  return files;
}

// Returns, for each host, the secrets that its nodes read.
std::map<std::string, Files> collect_host_secrets(const ClusterConfig& cluster) {
  const fs::path& source = cluster.secrets_directory;
  const auto add_file = [&source](Files& files, const fs::path& path) {
    if (path.parent_path() == source) {
      files.emplace(path.filename(), read_text_file(path));
    }
  };
  const Files signing_keys =
      convert_secrets(list_signing_key_files(source), kSigningKeyExtension, read_signing_key);
  Files common_files =
      convert_secrets(list_token_files(source), kTokenHashExtension, read_token_hash);
  add_file(common_files, source / "ca.crt");
  add_file(common_files, cluster.client_ca_file);
  std::map<std::string, Files> files_by_host;
  for (const NodeConfig& node : cluster.nodes) {
    Files& files = files_by_host.try_emplace(node.host, common_files).first->second;
    add_file(files, source / (format_node_id(node.id) + ".crt"));
    add_file(files, source / (format_node_id(node.id) + ".key"));
    if (node.id.role == Role::kGateway) {
      files.insert(signing_keys.begin(), signing_keys.end());
      add_file(files, cluster.client_certificate_file);
      add_file(files, cluster.client_key_file);
    }
  }
  return files_by_host;
}

bool is_on_one_loopback_host(const ClusterConfig& cluster) {
  const std::string& host = cluster.nodes.front().host;
  return is_loopback_host(host) &&
         std::all_of(cluster.nodes.begin(), cluster.nodes.end(),
                     [&host](const NodeConfig& node) { return node.host == host; });
}

}  // namespace

void write_new_plan(ClusterConfig& cluster, const fs::path& directory) {
  cluster.secrets_directory = fs::absolute(directory) / "secrets";
  const fs::path marker_path = directory / kIncompletePlanFileName;
  std::vector<fs::path> protected_paths = {directory / kConfigFileName};
  if (!fs::exists(marker_path)) {
    protected_paths.push_back(directory / "secrets");
  }
  for (const fs::path& path : protected_paths) {
    if (fs::exists(path) && !(fs::is_directory(path) && fs::is_empty(path))) {
      throw ConfigError(fmt::format(
          "{} already exists; choose another directory, or change the plan with --extend or --move",
          path.string()));
    }
  }
  fs::create_directories(directory);
  write_text_file(marker_path, "", FileAccess::kWorldReadable, FileSync::kBuffered);
  create_secrets(cluster);
  write_plan_files(cluster, directory);
  remove_file_durably(marker_path);
}

void write_changed_plan(const ClusterConfig& cluster, const ClusterConfig& previous,
                        const fs::path& directory) {
  std::map<NodeId, std::string> previous_hosts;
  for (const NodeConfig& node : previous.nodes) {
    previous_hosts[node.id] = node.host;
  }
  std::vector<NodeId> changed_nodes;
  for (const NodeConfig& node : cluster.nodes) {
    if (previous_hosts[node.id] != node.host) {
      changed_nodes.push_back(node.id);
    }
  }
  issue_node_certificates(cluster, changed_nodes);
  const fs::path path = directory / kConfigFileName;
  fs::copy_file(path, path.string() + ".previous", fs::copy_options::overwrite_existing);
  write_text_file(directory / kUnreportedChangeFileName, read_text_file(path),
                  FileAccess::kWorldReadable, FileSync::kDurable);
  write_plan_files(cluster, directory);
}

std::optional<ClusterConfig> find_unreported_change(const fs::path& directory) {
  const fs::path path = directory / kUnreportedChangeFileName;
  if (!fs::exists(path) || read_text_file(path) == read_text_file(directory / kConfigFileName)) {
    return std::nullopt;
  }
  return load_cluster_config(path);
}

void finish_plan_change(const ClusterConfig& cluster, std::span<const NodeId> removed_nodes,
                        const fs::path& directory) {
  for (const NodeId id : removed_nodes) {
    for (const char* extension : {".key", ".crt"}) {
      fs::remove(cluster.secrets_directory / (format_node_id(id) + extension));
    }
  }
  remove_file_durably(directory / kUnreportedChangeFileName);
}

std::set<std::string> write_host_directories(const ClusterConfig& cluster,
                                             const fs::path& directory) {
  remove_temporary_files(cluster.secrets_directory);
  const fs::path hosts_directory = directory / "hosts";
  if (is_on_one_loopback_host(cluster) && !fs::exists(hosts_directory)) {
    return {};
  }
  std::map<std::string, Files> files_by_host = collect_host_secrets(cluster);
  fs::create_directories(hosts_directory);
  for (const fs::directory_entry& entry : fs::directory_iterator(hosts_directory)) {
    if (fs::exists(entry.path() / kConfigFileName)) {
      // A host that no longer has a node keeps no secret.
      files_by_host.try_emplace(entry.path().filename());
    }
  }
  ClusterConfig host_cluster = cluster;
  const fs::path default_secrets = fs::absolute(directory) / "secrets";
  host_cluster.secrets_directory = default_secrets;
  for (fs::path* path : {&host_cluster.client_certificate_file, &host_cluster.client_key_file,
                         &host_cluster.client_ca_file}) {
    if (path->parent_path() == cluster.secrets_directory) {
      *path = default_secrets / path->filename();
    }
  }
  const std::string config_text = format_cluster_config(host_cluster, directory);
  std::set<std::string> changed_names;
  for (const auto& [host, files] : files_by_host) {
    write_secrets(hosts_directory / host / "secrets", files, changed_names);
    remove_temporary_files(hosts_directory / host);
    write_text_file(hosts_directory / host / kConfigFileName, config_text,
                    FileAccess::kWorldReadable, FileSync::kBuffered);
  }
  return changed_names;
}

}  // namespace tallytree
