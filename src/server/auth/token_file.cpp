#include "server/auth/token_file.h"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <fstream>

#include "base/invariant.h"

namespace tallytree {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kHashTextSize = std::size_t{2} * SHA256_DIGEST_LENGTH;

// Returns an empty string if the file is too large for a token.
std::string read_trimmed_text(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file.is_open()) {
    throw TokenError(fmt::format("{}: not a readable file", path.string()));
  }
  std::array<char, 2 * kMaxTokenSize> buffer{};
  file.read(buffer.data(), buffer.size());
  std::string_view text(buffer.data(), file.eof() ? static_cast<std::size_t>(file.gcount()) : 0);
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  if (text.starts_with(kByteOrderMark)) {
    text.remove_prefix(kByteOrderMark.size());
  }
  return boost::algorithm::trim_copy(std::string(text));
}

std::string read_hash_file(const fs::path& path) {
  std::string hash = read_trimmed_text(path);
  if (hash.size() != kHashTextSize ||
      hash.find_first_not_of("0123456789abcdef") != std::string::npos) {
    throw TokenError(
        fmt::format("{}: expected {} lower-case hexadecimal digits", path.string(), kHashTextSize));
  }
  return hash;
}

bool is_token_definition(const fs::path& path) {
  // A host's copy of a token must not stay valid once a rotation has replaced the hash.
  return path.extension() == kTokenHashExtension ||
         (path.extension() == kTokenExtension &&
          !fs::exists(fs::path(path).replace_extension(kTokenHashExtension)));
}

}  // namespace

std::vector<fs::path> list_secret_files(const fs::path& directory,
                                        bool (*is_selected)(const fs::path&)) {
  std::vector<fs::path> paths;
  try {
    for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
      if (!entry.path().filename().string().starts_with('.') && is_selected(entry.path())) {
        paths.push_back(entry.path());
      }
    }
  } catch (const fs::filesystem_error& error) {
    throw TokenError(fmt::format("cannot list {}: {}", directory.string(), error.code().message()));
  }
  std::sort(paths.begin(), paths.end());
  return paths;
}

std::string read_secret(const fs::path& path, std::string_view kind, std::size_t min_size) {
  std::string text = read_trimmed_text(path);
  if (text.size() < min_size || text.size() > kMaxTokenSize || !is_visible_ascii(text)) {
    throw TokenError(fmt::format("{}: expected one {} of {} to {} visible ASCII characters",
                                 path.string(), kind, min_size, kMaxTokenSize));
  }
  return text;
}

void check_regular_file(const fs::path& path) {
  if (std::error_code error; !fs::is_regular_file(path, error)) {
    throw TokenError(fmt::format("{}: not a readable file", path.string()));
  }
}

std::vector<fs::path> list_token_files(const fs::path& directory) {
  return list_secret_files(directory, is_token_definition);
}

std::string read_token(const fs::path& path) { return read_secret(path, "token", kMinTokenSize); }

std::string hash_token(std::string_view token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  const bool is_hashed =
      EVP_Digest(token.data(), token.size(), digest.data(), nullptr, EVP_sha256(), nullptr) == 1;
  TALLYTREE_ASSERT(is_hashed);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string read_token_hash(const fs::path& path) {
  check_regular_file(path);
  return path.extension() == kTokenHashExtension ? read_hash_file(path)
                                                 : hash_token(read_token(path));
}

bool is_visible_ascii(std::string_view text) {
  return std::all_of(text.begin(), text.end(),
                     [](char character) { return character > ' ' && character <= '~'; });
}

}  // namespace tallytree
