// Digests with which `status` compares the secrets that a node has loaded with the operator's
// files.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace tallytree {

// By the kind of secret.
using SecretDigests = std::map<std::string, std::string>;

inline constexpr const char* kTokensKind = "tokens";
inline constexpr const char* kSigningKeysKind = "signing_keys";
inline constexpr const char* kAuthoritiesKind = "ca_certificates";
inline constexpr const char* kNodeCertificateKind = "node_certificate";
inline constexpr const char* kClientCertificateKind = "client_certificate";

// Returns the first 64 bits of the SHA-256 of `text`, in hexadecimal.
[[nodiscard]] std::string compute_digest(std::string_view text);
// Ignores white space. Returns nullopt unless `path` is a readable regular file. A private key
// needs no digest: a node loads only the key that belongs to its certificate.
[[nodiscard]] std::optional<std::string> compute_pem_digest(const std::filesystem::path& path);

}  // namespace tallytree
