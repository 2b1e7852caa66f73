#include "server/auth/token_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <utility>

#include "server/auth/constant_time.h"
#include "server/auth/secret_digests.h"

namespace tallytree {
namespace {

namespace fs = std::filesystem;

TokenRole parse_role(std::string_view text, const fs::path& path) {
  if (text == "client") {
    return TokenRole::kClient;
  }
  if (text == "monitor") {
    return TokenRole::kMonitor;
  }
  if (text == "auditor") {
    return TokenRole::kAuditor;
  }
  if (text == "admin") {
    return TokenRole::kAdmin;
  }
  throw TokenError(fmt::format(
      "{}: the file name must be <role>.token or <name>.<role>.token, with role client, monitor, "
      "auditor or admin",
      path.string()));
}

std::shared_ptr<Credential> load_credential(const fs::path& path) {
  const std::string stem = path.stem().string();
  const std::size_t dot_index = stem.rfind('.');
  const TokenRole role = parse_role(std::string_view(stem).substr(dot_index + 1), path);
  if (!is_visible_ascii(stem)) {
    throw TokenError(fmt::format("{}: the name must be visible ASCII characters", path.string()));
  }
  return std::make_shared<Credential>(stem.substr(0, dot_index), role, read_token_hash(path));
}

}  // namespace

Credential::Credential(std::string name, TokenRole role, std::string token_hash)
    : name_(std::move(name)), role_(role), token_hash_(std::move(token_hash)) {}

bool Credential::has_access(Access access) const {
  if (access == Access::kPublic || access == Access::kAnyToken) {
    return true;
  }
  switch (role_) {
    case TokenRole::kClient:
      return access == Access::kClient || access == Access::kLookup;
    case TokenRole::kMonitor:
      return access == Access::kMonitor;
    case TokenRole::kAuditor:
      return access == Access::kAuditor || access == Access::kMonitor || access == Access::kLookup;
    case TokenRole::kAdmin:
      return true;
  }
  return false;
}

bool Credential::matches_token(std::string_view token) const {
  return equals_in_constant_time(token, token_);
}

TokenStore::TokenStore(fs::path secrets_directory)
    : secrets_directory_(std::move(secrets_directory)) {
  reload_tokens();
  if (credentials_.empty()) {
    throw TokenError(fmt::format("{} has no *.token file and no *.token-hash file",
                                 secrets_directory_.string()));
  }
}

TokenStore::DirectoryContents TokenStore::load_directory(const fs::path& directory) {
  std::set<std::string> definitions;
  std::vector<std::shared_ptr<Credential>> loaded;
  std::vector<std::string> errors;
  for (const fs::path& path : list_token_files(directory)) {
    try {
      std::shared_ptr<Credential> credential = load_credential(path);
      for (const auto& other : loaded) {
        if (other->token_hash_ == credential->token_hash_) {
          throw TokenError(
              fmt::format("{}: same token as the one named {}", path.string(), other->name_));
        }
      }
      definitions.insert(fmt::format("{} {} {}", credential->name_,
                                     static_cast<int>(credential->role_), credential->token_hash_));
      loaded.push_back(std::move(credential));
    } catch (const TokenError& error) {
      errors.emplace_back(error.what());
    }
  }
  return {std::move(loaded), compute_digest(fmt::format("{}", fmt::join(definitions, " "))),
          std::move(errors)};
}

std::string TokenStore::compute_directory_digest(const fs::path& directory) {
  return load_directory(directory).digest;
}

void TokenStore::reload_tokens() {
  auto [loaded, digest, errors] = load_directory(secrets_directory_);
  digest_ = std::move(digest);
  // An unchanged token keeps its object, which open connections refer to.
  for (const auto& previous : credentials_) {
    const auto match = std::find_if(loaded.begin(), loaded.end(), [&](const auto& current) {
      return current->token_hash_ == previous->token_hash_ && current->name_ == previous->name_ &&
             current->role_ == previous->role_;
    });
    if (match == loaded.end()) {
      previous->is_revoked_ = true;
    } else {
      *match = previous;
    }
  }
  credentials_ = std::move(loaded);
  if (!errors.empty()) {
    throw TokenError(fmt::format("{}", fmt::join(errors, "; ")));
  }
}

std::shared_ptr<const Credential> TokenStore::authenticate_token(std::string_view token) const {
  // The hash of an empty string, made from an unset variable, must not admit a missing token.
  if (token.size() < kMinTokenSize || token.size() > kMaxTokenSize) {
    return nullptr;
  }
  const std::string hash = hash_token(token);
  std::shared_ptr<const Credential> match;
  for (const auto& credential : credentials_) {
    if (equals_in_constant_time(hash, credential->token_hash_)) {
      credential->token_ = token;
      match = credential;
    }
  }
  return match;
}

}  // namespace tallytree
