#include "server/auth/secret_digests.h"

#include <fstream>
#include <iterator>

#include "server/auth/token_file.h"

namespace tallytree {

std::string compute_digest(std::string_view text) {
  constexpr std::size_t kDigitCount = 16;
  return hash_token(text).substr(0, kDigitCount);
}

std::optional<std::string> compute_pem_digest(const std::filesystem::path& path) {
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) {
    return std::nullopt;
  }
  std::ifstream file(path);
  if (!file.is_open()) {
    return std::nullopt;
  }
  // istream_iterator skips white space.
  return compute_digest(std::string(std::istream_iterator<char>(file), {}));
}

}  // namespace tallytree
