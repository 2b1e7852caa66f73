// The two files that can define a token: NAME.token holds it, and NAME.token-hash its hash.
#pragma once

#include <filesystem>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace tallytree {

inline constexpr std::size_t kMinTokenSize = 16;
inline constexpr std::size_t kMaxTokenSize = 512;
inline constexpr const char* kTokenExtension = ".token";
inline constexpr const char* kTokenHashExtension = ".token-hash";

// An unreadable or invalid token file. The message names the file and never contains a token.
class TokenError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Returns the sorted paths that `is_selected` accepts, without hidden files. Throws TokenError.
[[nodiscard]] std::vector<std::filesystem::path> list_secret_files(
    const std::filesystem::path& directory, bool (*is_selected)(const std::filesystem::path&));
// Returns the file's text, which must be `min_size` to kMaxTokenSize visible ASCII characters.
// `kind` names it in the message. Throws TokenError.
[[nodiscard]] std::string read_secret(const std::filesystem::path& path, std::string_view kind,
                                      std::size_t min_size);
// Throws TokenError for any other file, because opening a FIFO would block a node.
void check_regular_file(const std::filesystem::path& path);

// Returns the sorted paths, without a token file that has a hash file beside it. Throws TokenError.
[[nodiscard]] std::vector<std::filesystem::path> list_token_files(
    const std::filesystem::path& directory);
// Ignores a byte-order mark and surrounding white space. Throws TokenError.
[[nodiscard]] std::string read_token(const std::filesystem::path& path);
// Returns the SHA-256 of `token` in lower-case hexadecimal. A generated token has 256 random bits,
// so the hash needs no salt and no work factor.
[[nodiscard]] std::string hash_token(std::string_view token);
// Returns the hash of the token that the regular file `path` defines. Throws TokenError.
[[nodiscard]] std::string read_token_hash(const std::filesystem::path& path);

[[nodiscard]] bool is_visible_ascii(std::string_view text);

}  // namespace tallytree
