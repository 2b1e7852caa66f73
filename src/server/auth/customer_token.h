// A customer token is a JSON Web Token (RFC 7519) that a shop signs with HS256 for one customer and
// one tour. See docs/browsers.md and journal/customer-tokens.md.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/time.h"

namespace tallytree {

inline constexpr const char* kSigningKeyExtension = ".signing-key";
// RFC 7518, section 3.2: a key must be as long as the hash.
inline constexpr std::size_t kMinSigningKeySize = 32;
inline constexpr std::size_t kMaxCustomerTokenSize = 2048;

struct Customer {
  // The token's `sub`, which is a valid customer tag.
  std::string tag;
  // The token's `aud`. It need not be the name of a tour.
  std::string tour;
};

// The cause of a refusal, for the client. Refers to static storage.
using CustomerTokenError = std::string_view;

// Returns the sorted paths of the files NAME.signing-key. Throws TokenError.
[[nodiscard]] std::vector<std::filesystem::path> list_signing_key_files(
    const std::filesystem::path& directory);
// Ignores a byte-order mark and surrounding white space. Throws TokenError.
[[nodiscard]] std::string read_signing_key(const std::filesystem::path& path);
// Returns true if `token` has the three parts of a JSON Web Token.
[[nodiscard]] bool has_customer_token_form(std::string_view token);

// The keys that verify customer tokens, by their `kid`. Not thread-safe.
class SigningKeyStore {
 public:
  // Replaces all keys by those in `directory`. If it cannot be listed, throws TokenError and
  // changes nothing. If a file is invalid, applies all other changes and throws TokenError.
  void load_directory(const std::filesystem::path& directory);
  void add_key(const std::string& name, std::string_view key);

  // Reads the token's claims only after its signature has matched.
  [[nodiscard]] std::variant<Customer, CustomerTokenError> verify_token(std::string_view token,
                                                                        WallTime now) const;
  // Returns one digest of the names and values of all keys.
  [[nodiscard]] std::string compute_digest() const;

 private:
  struct Key {
    // Initialized with the key, so that a token needs only the hashes of its own text.
    std::shared_ptr<EVP_MAC_CTX> context;
    std::string hash;
  };

  std::map<std::string, Key, std::less<>> keys_;
};

}  // namespace tallytree
