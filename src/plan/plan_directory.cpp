#include "plan/plan_directory.h"

#include <fmt/core.h>

#include <map>
#include <set>

#include "config/cluster_writer.h"
#include "config/host.h"
#include "config/text_file.h"
#include "plan/secrets.h"

namespace tallytree {
namespace {

namespace fs = std::filesystem;

using FileNames = std::set<std::string>;

void write_config(const ClusterConfig& cluster, const fs::path& directory) {
  write_text_file(directory / kConfigFileName, format_cluster_config(cluster, directory),
                  FileAccess::kWorldReadable, FileSync::kDurable);
}

// Returns whether `path` is named like a token or like a node's key or certificate.
bool is_generated_secret(const fs::path& path) {
  return path.extension() == ".token" || parse_node_id(path.stem().string()).has_value();
}

void copy_secrets(const fs::path& source, const fs::path& destination, const FileNames& names) {
  fs::create_directories(destination);
  fs::permissions(destination, fs::perms::owner_all);
  for (const fs::directory_entry& entry : fs::directory_iterator(destination)) {
    if (is_generated_secret(entry.path()) && !names.contains(entry.path().filename())) {
      remove_file_durably(entry.path());
    }
  }
  for (const std::string& name : names) {
    // A power loss must not restore a replaced token or CA.
    const fs::path path = destination / name;
    const std::string text = read_text_file(source / name);
    const bool is_trust_changed = (name.ends_with(".token") || name == "ca.crt") &&
                                  fs::exists(path) && read_text_file(path) != text;
    write_text_file(path, text, FileAccess::kOwnerOnly,
                    is_trust_changed ? FileSync::kDurable : FileSync::kBuffered);
  }
}

// Returns, for each host, the files of the secrets directory that its nodes read.
std::map<std::string, FileNames> list_host_secrets(const ClusterConfig& cluster) {
  const auto is_in_secrets = [&cluster](const fs::path& path) {
    return path.parent_path() == cluster.secrets_directory;
  };
  FileNames common_names = {"ca.crt"};
  for (const fs::directory_entry& entry : fs::directory_iterator(cluster.secrets_directory)) {
    if (entry.path().extension() == ".token") {
      common_names.insert(entry.path().filename());
    }
  }
  if (is_in_secrets(cluster.client_ca_file)) {
    common_names.insert(cluster.client_ca_file.filename());
  }
  std::map<std::string, FileNames> names_by_host;
  for (const NodeConfig& node : cluster.nodes) {
    FileNames& names = names_by_host.try_emplace(node.host, common_names).first->second;
    names.insert({format_node_id(node.id) + ".crt", format_node_id(node.id) + ".key"});
    for (const fs::path& path : {cluster.client_certificate_file, cluster.client_key_file}) {
      if (node.id.role == Role::kGateway && is_in_secrets(path)) {
        names.insert(path.filename());
      }
    }
  }
  return names_by_host;
}

}  // namespace

void write_new_plan(ClusterConfig& cluster, const fs::path& directory) {
  cluster.secrets_directory = fs::absolute(directory) / "secrets";
  for (const fs::path& path : {directory / kConfigFileName, directory / "secrets"}) {
    if (fs::exists(path) && !(fs::is_directory(path) && fs::is_empty(path))) {
      throw ConfigError(fmt::format(
          "{} already exists; choose another directory, or change the plan with --extend or --move",
          path.string()));
    }
  }
  create_secrets(cluster);
  write_config(cluster, directory);
  write_host_directories(cluster, directory);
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
  write_config(cluster, directory);
  write_host_directories(cluster, directory);
}

void write_host_directories(const ClusterConfig& cluster, const fs::path& directory) {
  std::map<std::string, FileNames> names_by_host = list_host_secrets(cluster);
  if (names_by_host.size() == 1 && is_loopback_host(names_by_host.begin()->first)) {
    return;
  }
  const fs::path hosts_directory = directory / "hosts";
  fs::create_directories(hosts_directory);
  for (const fs::directory_entry& entry : fs::directory_iterator(hosts_directory)) {
    if (fs::exists(entry.path() / kConfigFileName)) {
      // A host that no longer has a node keeps no secret.
      names_by_host.try_emplace(entry.path().filename());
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
  for (const auto& [host, names] : names_by_host) {
    copy_secrets(cluster.secrets_directory, hosts_directory / host / "secrets", names);
    write_text_file(hosts_directory / host / kConfigFileName, config_text,
                    FileAccess::kWorldReadable, FileSync::kBuffered);
  }
}

}  // namespace tallytree
