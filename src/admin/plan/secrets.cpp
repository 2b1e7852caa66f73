#include "admin/plan/secrets.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "admin/plan/certificate_authority.h"
#include "server/auth/customer_token.h"
#include "server/auth/token_file.h"
#include "server/config/text_file.h"

namespace tallytree {
namespace {

constexpr std::size_t kTokenByteCount = 32;
constexpr std::array<const char*, 4> kTokenRoles = {"client", "monitor", "auditor", "admin"};

void write_key_pair(const ClusterConfig& cluster, const std::string& name, const KeyPair& pair,
                    FileSync sync) {
  const std::filesystem::path& directory = cluster.secrets_directory;
  write_text_file(directory / (name + ".key"), pair.private_key, FileAccess::kOwnerOnly, sync);
  write_text_file(directory / (name + ".crt"), pair.certificate, FileAccess::kOwnerOnly, sync);
}

CertificateAuthority load_authority(const ClusterConfig& cluster) {
  return CertificateAuthority({read_text_file(cluster.secrets_directory / "ca.crt"),
                               read_text_file(cluster.secrets_directory / "ca.key")});
}

bool is_valid_label(const std::string& label) {
  return !label.empty() && std::ranges::all_of(label, [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '-' || character == '_';
  });
}

void write_random_secret(const std::filesystem::path& path) {
  write_text_file(path, generate_random_hex(kTokenByteCount) + "\n", FileAccess::kOwnerOnly,
                  FileSync::kDurable);
}

}  // namespace

void create_secrets(const ClusterConfig& cluster) {
  std::filesystem::create_directories(cluster.secrets_directory);
  std::filesystem::permissions(cluster.secrets_directory, std::filesystem::perms::owner_all);
  write_key_pair(cluster, "ca", CertificateAuthority::create_root(), FileSync::kDurable);
  issue_node_certificates(cluster, list_nodes(cluster));
  for (const char* role : kTokenRoles) {
    generate_token(cluster, role);
  }
}

void issue_node_certificates(const ClusterConfig& cluster, std::span<const NodeId> nodes) {
  const CertificateAuthority authority = load_authority(cluster);
  for (const NodeId id : nodes) {
    const std::string name = format_node_id(id);
    // A lost node key can be issued again, so it does not need an fsync of its own.
    write_key_pair(cluster, name,
                   authority.issue_certificate(name, get_node_config(cluster, id).host),
                   FileSync::kBuffered);
  }
}

void add_authority(const ClusterConfig& cluster) {
  KeyPair root = CertificateAuthority::create_root();
  root.certificate += read_text_file(cluster.secrets_directory / "ca.crt");
  write_key_pair(cluster, "ca", root, FileSync::kDurable);
}

void remove_old_authorities(const ClusterConfig& cluster) {
  const CertificateAuthority authority = load_authority(cluster);
  for (const NodeConfig& node : cluster.nodes) {
    const auto path = cluster.secrets_directory / (format_node_id(node.id) + ".crt");
    if (!authority.is_issuer_of(read_text_file(path))) {
      throw ConfigError(fmt::format(
          "{} is signed by an old CA; run `secrets rotate-certificates` first", path.string()));
    }
  }
  write_text_file(cluster.secrets_directory / "ca.crt", authority.format_certificate(),
                  FileAccess::kOwnerOnly, FileSync::kDurable);
}

std::filesystem::path get_token_path(const ClusterConfig& cluster, const std::string& name) {
  const std::size_t separator = name.find('.');
  const std::string label = name.substr(0, separator);
  const std::string role = name.substr(separator + 1);
  if (!is_valid_label(label) ||
      std::find(kTokenRoles.begin(), kTokenRoles.end(), role) == kTokenRoles.end()) {
    throw ConfigError(
        fmt::format("invalid token name '{}'; expected ROLE or LABEL.ROLE, with a "
                    "ROLE of client, monitor, auditor or admin and a LABEL of A-Za-z0-9_-",
                    name));
  }
  return cluster.secrets_directory / (name + kTokenExtension);
}

void generate_token(const ClusterConfig& cluster, const std::string& name) {
  write_random_secret(get_token_path(cluster, name));
}

std::filesystem::path get_signing_key_path(const ClusterConfig& cluster, const std::string& name) {
  constexpr std::size_t kMaxNameSize = 64;
  if (name.size() > kMaxNameSize || !is_valid_label(name)) {
    throw ConfigError(
        fmt::format("invalid signing key name {:?}; expected 1 to {} characters of A-Za-z0-9_-",
                    name, kMaxNameSize));
  }
  return cluster.secrets_directory / (name + kSigningKeyExtension);
}

void generate_signing_key(const ClusterConfig& cluster, const std::string& name) {
  write_random_secret(get_signing_key_path(cluster, name));
}

}  // namespace tallytree
