// Signs customer tokens with libsodium, whereas the gateway verifies them with OpenSSL.
#pragma once

#include <sodium.h>

#include <array>
#include <string>
#include <string_view>

namespace tallytree {

inline constexpr std::string_view kSigningKey = "0123456789abcdef0123456789abcdef";
inline constexpr std::string_view kTokenHeader = R"({"alg":"HS256","kid":"shop","typ":"JWT"})";

inline std::string encode_base64url(std::string_view bytes) {
  constexpr int kVariant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
  std::string text(sodium_base64_encoded_len(bytes.size(), kVariant), '\0');
  return sodium_bin2base64(text.data(), text.size(),
                           reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(),
                           kVariant);
}

inline std::string sign_token(std::string_view claims, std::string_view header = kTokenHeader,
                              std::string_view key = kSigningKey) {
  const std::string text = encode_base64url(header) + "." + encode_base64url(claims);
  crypto_auth_hmacsha256_state state;
  crypto_auth_hmacsha256_init(&state, reinterpret_cast<const unsigned char*>(key.data()),
                              key.size());
  crypto_auth_hmacsha256_update(&state, reinterpret_cast<const unsigned char*>(text.data()),
                                text.size());
  std::array<char, crypto_auth_hmacsha256_BYTES> digest{};
  crypto_auth_hmacsha256_final(&state, reinterpret_cast<unsigned char*>(digest.data()));
  return text + "." + encode_base64url({digest.data(), digest.size()});
}

}  // namespace tallytree
