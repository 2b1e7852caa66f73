#include "auth/token_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <utility>

#include "auth/constant_time.h"

namespace tallytree {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> list_token_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  try {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      if (entry.path().extension() == ".token" &&
          !entry.path().filename().string().starts_with('.')) {
        paths.push_back(entry.path());
      }
    }
  } catch (const fs::filesystem_error& error) {
    throw TokenError(fmt::format("cannot list {}: {}", directory.string(), error.code().message()));
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

TokenRole parse_role(std::string_view text, const fs::path& path) {
  if (text == "client") {
    return TokenRole::kClient;
  }
  if (text == "monitor") {
    return TokenRole::kMonitor;
  }
  if (text == "admin") {
    return TokenRole::kAdmin;
  }
  throw TokenError(fmt::format(
      "{}: the file name must be <role>.token or <name>.<role>.token, with role client, monitor "
      "or admin",
      path.string()));
}

bool is_visible_ascii(std::string_view text) {
  return std::all_of(text.begin(), text.end(),
                     [](char character) { return character > ' ' && character <= '~'; });
}

std::string read_token(const fs::path& path) {
  std::error_code error;
  std::ifstream file;
  if (fs::is_regular_file(path, error)) {
    file.open(path, std::ios::binary);
  }
  if (!file.is_open()) {
    throw TokenError(fmt::format("{}: not a readable file", path.string()));
  }
  std::array<char, 2 * kMaxTokenSize> buffer{};
  file.read(buffer.data(), buffer.size());
  std::string_view token(buffer.data(), static_cast<std::size_t>(file.gcount()));

  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (token.starts_with(kByteOrderMark)) {
    token.remove_prefix(kByteOrderMark.size());
  }
  token = token.substr(0, token.find_last_not_of(" \t\r\n") + 1);
  if (!file.eof() || token.size() < kMinTokenSize || token.size() > kMaxTokenSize ||
      !is_visible_ascii(token)) {
    throw TokenError(fmt::format("{}: expected one token of {} to {} visible ASCII characters",
                                 path.string(), kMinTokenSize, kMaxTokenSize));
  }
  return std::string(token);
}

std::shared_ptr<Credential> load_credential(const fs::path& path) {
  const std::string stem = path.stem().string();
  const std::size_t dot_index = stem.rfind('.');
  const TokenRole role = parse_role(std::string_view(stem).substr(dot_index + 1), path);
  if (!is_visible_ascii(stem)) {
    throw TokenError(fmt::format("{}: the name must be visible ASCII characters", path.string()));
  }
  return std::make_shared<Credential>(stem.substr(0, dot_index), role, read_token(path));
}

}  // namespace

Credential::Credential(std::string name, TokenRole role, std::string token)
    : name_(std::move(name)), role_(role), token_(std::move(token)) {}

bool Credential::has_access(Access access) const {
  return role_ == TokenRole::kAdmin || access == Access::kPublic || access == Access::kAnyToken ||
         access == (role_ == TokenRole::kClient ? Access::kClient : Access::kMonitor);
}

bool Credential::matches_token(std::string_view token) const {
  return equals_in_constant_time(token, token_);
}

TokenStore::TokenStore(fs::path secrets_directory)
    : secrets_directory_(std::move(secrets_directory)) {
  reload();
  if (credentials_.empty()) {
    throw TokenError(fmt::format("{} has no *.token file", secrets_directory_.string()));
  }
}

void TokenStore::reload() {
  std::vector<std::shared_ptr<Credential>> loaded;
  std::vector<std::string> errors;
  for (const fs::path& path : list_token_files(secrets_directory_)) {
    try {
      std::shared_ptr<Credential> credential = load_credential(path);
      for (const auto& other : loaded) {
        if (other->token_ == credential->token_) {
          throw TokenError(
              fmt::format("{}: same token as the one named {}", path.string(), other->name_));
        }
      }
      loaded.push_back(std::move(credential));
    } catch (const TokenError& error) {
      errors.emplace_back(error.what());
    }
  }

  // An unchanged token keeps its object, which open connections refer to.
  for (const auto& previous : credentials_) {
    const auto match = std::find_if(loaded.begin(), loaded.end(), [&](const auto& current) {
      return current->token_ == previous->token_ && current->name_ == previous->name_ &&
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

std::shared_ptr<const Credential> TokenStore::authenticate(std::string_view token) const {
  std::shared_ptr<const Credential> match;
  for (const auto& credential : credentials_) {
    if (credential->matches_token(token)) {
      match = credential;
    }
  }
  return match;
}

}  // namespace tallytree
