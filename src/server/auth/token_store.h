#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "server/auth/token_file.h"

namespace tallytree {

enum class TokenRole : std::uint8_t { kClient, kMonitor, kAuditor, kAdmin };

// The requirement of a route or command. An admin token satisfies every requirement.
enum class Access : std::uint8_t {
  kPublic,
  kAnyToken,
  kClient,
  kLookup,   // A client or an auditor.
  kMonitor,  // A monitor or an auditor.
  kAuditor,
  kAdmin,
};

// One token with its name and role. Not thread-safe.
class Credential {
 public:
  Credential(std::string name, TokenRole role, std::string token_hash);

  [[nodiscard]] const std::string& get_name() const { return name_; }
  // Returns true once a reload has removed the token or changed its name or role.
  [[nodiscard]] bool is_revoked() const { return is_revoked_; }
  [[nodiscard]] bool has_access(Access access) const;
  // Compares without hashing, in a time that depends only on the sizes of the two tokens.
  [[nodiscard]] bool matches_token(std::string_view token) const;

 private:
  friend class TokenStore;

  std::string name_;
  TokenRole role_;
  std::string token_hash_;
  // Set by TokenStore::authenticate_token before it returns this object.
  std::string token_;
  bool is_revoked_ = false;
};

// The tokens in the files `<role>.token` and `<name>.<role>.token` of one directory. A
// `.token-hash` file takes the place of the `.token` file of the same name. Not thread-safe.
class TokenStore {
 public:
  // Throws TokenError if a file is invalid or there is no token.
  explicit TokenStore(std::filesystem::path secrets_directory);

  // Reads the directory again. If it cannot be listed, throws TokenError and changes nothing. If a
  // file is invalid, applies all other changes, revokes that file's token and throws TokenError,
  // so that one bad file never keeps a removed token valid.
  void reload_tokens();
  // Returns nullptr if `token` is unknown.
  [[nodiscard]] std::shared_ptr<const Credential> authenticate_token(std::string_view token) const;
  // Returns one digest of the names, roles and hashes of all tokens. A guess of one token can be
  // tested against it only with the hashes of all the others.
  [[nodiscard]] std::string get_digest() const { return digest_; }
  // Returns what get_digest would return after a reload from `directory`. Throws TokenError if
  // the directory cannot be listed.
  [[nodiscard]] static std::string compute_directory_digest(const std::filesystem::path& directory);

 private:
  struct DirectoryContents {
    std::vector<std::shared_ptr<Credential>> credentials;
    std::string digest;
    // One message for each invalid file.
    std::vector<std::string> errors;
  };

  [[nodiscard]] static DirectoryContents load_directory(const std::filesystem::path& directory);

  std::filesystem::path secrets_directory_;
  std::string digest_;
  std::vector<std::shared_ptr<Credential>> credentials_;
};

}  // namespace tallytree
