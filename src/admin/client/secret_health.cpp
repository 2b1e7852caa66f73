#include "admin/client/secret_health.h"

#include <fmt/format.h>

#include <algorithm>

#include "server/auth/customer_token.h"
#include "server/auth/secret_digests.h"
#include "server/auth/token_store.h"

namespace tallytree {
namespace {

namespace fs = std::filesystem;

using Digest = std::optional<std::string>;

struct ExpectedDigest {
  const char* kind;
  Digest digest;
  // Where `digest` comes from, for the message.
  std::string source;
};

Digest find_digest(const NodeReport& report, const char* kind) {
  const boost::json::value* digests = report.fields.if_contains("secret_digests");
  const boost::json::value* digest = digests != nullptr && digests->is_object()
                                         ? digests->get_object().if_contains(kind)
                                         : nullptr;
  return digest != nullptr && digest->is_string() ? Digest(digest->get_string().c_str()) : Digest();
}

Digest find_most_common_digest(std::span<const NodeReport> reports, const char* kind) {
  std::map<std::string, std::size_t> node_counts;
  Digest most_common;
  for (const NodeReport& report : reports) {
    if (const Digest digest = find_digest(report, kind)) {
      const std::size_t node_count = ++node_counts[*digest];
      if (!most_common || node_count > node_counts[*most_common]) {
        most_common = digest;
      }
    }
  }
  return most_common;
}

// Only the directory of a plan or of a host has all tokens. A monitoring machine has just its own.
Digest compute_token_digest(const fs::path& directory) {
  try {
    const bool has_hashes = std::ranges::any_of(list_token_files(directory), [](const auto& path) {
      return path.extension() == kTokenHashExtension;
    });
    return has_hashes || fs::exists(directory / "ca.key")
               ? Digest(TokenStore::compute_directory_digest(directory))
               : Digest();
  } catch (const TokenError&) {
    return std::nullopt;  // This user may not list the directory.
  }
}

// Only the directory of a plan or of a gateway's host has the signing keys.
Digest compute_signing_key_digest(const fs::path& directory) {
  try {
    SigningKeyStore keys;
    keys.load_directory(directory);
    return !list_signing_key_files(directory).empty() || fs::exists(directory / "ca.key")
               ? Digest(keys.compute_digest())
               : Digest();
  } catch (const TokenError&) {
    return std::nullopt;  // This user may not read the keys.
  }
}

std::vector<ExpectedDigest> list_shared_digests(const ClusterConfig& cluster,
                                                std::span<const NodeReport> reports) {
  const fs::path& directory = cluster.secrets_directory;
  std::vector<ExpectedDigest> digests = {
      {kTokensKind, compute_token_digest(directory), directory},
      {kSigningKeysKind, compute_signing_key_digest(directory), directory},
      {kAuthoritiesKind, compute_pem_digest(directory / "ca.crt"), directory}};
  for (ExpectedDigest& expected : digests) {
    if (!expected.digest) {
      expected.digest = find_most_common_digest(reports, expected.kind);
      expected.source = "other nodes";
    }
  }
  // At any other path, each host can have a certificate of its own.
  if (cluster.client_certificate_file.parent_path() == directory) {
    digests.push_back(
        {kClientCertificateKind, compute_pem_digest(cluster.client_certificate_file), directory});
  }
  return digests;
}

}  // namespace

std::vector<std::string> list_secret_problems(const ClusterConfig& cluster,
                                              std::span<const NodeReport> reports) {
  const fs::path& directory = cluster.secrets_directory;
  std::vector<ExpectedDigest> expected_digests = list_shared_digests(cluster, reports);
  expected_digests.push_back({kNodeCertificateKind, std::nullopt, directory});
  std::vector<std::string> problems;
  for (const NodeReport& report : reports) {
    const std::string id = format_node_id(report.id);
    expected_digests.back().digest = compute_pem_digest(directory / (id + ".crt"));
    std::map<std::string, std::vector<const char*>> kinds_by_source;
    for (const ExpectedDigest& expected : expected_digests) {
      const Digest digest = find_digest(report, expected.kind);
      if (digest && expected.digest && digest != expected.digest) {
        kinds_by_source[expected.source].push_back(expected.kind);
      }
    }
    for (const auto& [source, kinds] : kinds_by_source) {
      problems.push_back(fmt::format(
          "{} differs from {} in its {}; copy the current files to {} and send SIGHUP", id, source,
          fmt::join(kinds, ", "), get_node_config(cluster, report.id).host));
    }
  }
  return problems;
}

}  // namespace tallytree
