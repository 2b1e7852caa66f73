#include "server/auth/customer_token.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <sodium.h>

#include <algorithm>
#include <array>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <optional>

#include "base/invariant.h"
#include "protocol/wire/tour.h"
#include "server/auth/constant_time.h"
#include "server/auth/secret_digests.h"
#include "server/auth/token_file.h"

namespace tallytree {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

constexpr int kBase64Variant = sodium_base64_VARIANT_URLSAFE_NO_PADDING;
constexpr double kMicrosecondsPerSecond = 1e6;

const unsigned char* get_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

// Returns nullopt unless `part` is the canonical base64url encoding of a JSON object.
std::optional<json::object> decode_object(std::string_view part, json::memory_resource& memory) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the written part is read.
  std::array<char, kMaxCustomerTokenSize> text;
  std::size_t size = 0;
  if (sodium_base642bin(reinterpret_cast<unsigned char*>(text.data()), text.size(), part.data(),
                        part.size(), nullptr, &size, nullptr, kBase64Variant) != 0) {
    return std::nullopt;
  }
  json::error_code error;
  json::value value = json::parse({text.data(), size}, error, &memory);
  return value.is_object() ? std::optional(std::move(value.get_object())) : std::nullopt;
}

// Returns an empty string unless `value` is a string.
std::string_view get_text(const json::value* value) {
  return value != nullptr && value->is_string() ? std::string_view(value->get_string()) : "";
}

// Some libraries write every `aud` as an array.
std::string_view get_audience(const json::value* value) {
  const json::array* array = value != nullptr ? value->if_array() : nullptr;
  return get_text(array != nullptr && array->size() == 1 ? array->data() : value);
}

// Compares the encoded forms, so a signature has exactly one accepted spelling.
bool is_signature_valid(EVP_MAC_CTX* context, std::string_view text, std::string_view signature) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  std::size_t size = 0;
  const bool is_computed = EVP_MAC_init(context, nullptr, 0, nullptr) == 1 &&
                           EVP_MAC_update(context, get_bytes(text), text.size()) == 1 &&
                           EVP_MAC_final(context, digest.data(), &size, digest.size()) == 1;
  TALLYTREE_ASSERT(is_computed);
  std::array<char, sodium_base64_ENCODED_LEN(SHA256_DIGEST_LENGTH, kBase64Variant)> expected{};
  return equals_in_constant_time(
      signature, sodium_bin2base64(expected.data(), expected.size(), digest.data(), digest.size(),
                                   kBase64Variant));
}

std::variant<Customer, CustomerTokenError> check_claims(const json::object& claims, WallTime now) {
  const std::string_view tag = get_text(claims.if_contains("sub"));
  const std::string_view tour = get_audience(claims.if_contains("aud"));
  const json::value* expiry = claims.if_contains("exp");
  const json::value* start = claims.if_contains("nbf");
  if (tag.size() > kMaxCustomerTagSize || !is_valid_key(fmt::format("{{{}}}", tag)) ||
      tag.empty() || tag.find_first_of("{}") != std::string_view::npos) {
    return "the customer token's sub must be 1 to 64 printable ASCII characters without a brace";
  }
  if (tour.empty()) {
    return "the customer token's aud must be the name of one tour";
  }
  if (expiry == nullptr || !expiry->is_number() || (start != nullptr && !start->is_number())) {
    return "the customer token's exp, and its optional nbf, must be seconds since 1970";
  }
  const double seconds = static_cast<double>(now) / kMicrosecondsPerSecond;
  if (seconds >= expiry->to_number<double>()) {
    return "the customer token has expired";
  }
  if (start != nullptr && seconds < start->to_number<double>()) {
    return "the customer token is not valid before its nbf";
  }
  return Customer{std::string(tag), std::string(tour)};
}

}  // namespace

std::vector<fs::path> list_signing_key_files(const fs::path& directory) {
  return list_secret_files(
      directory, [](const fs::path& path) { return path.extension() == kSigningKeyExtension; });
}

std::string read_signing_key(const fs::path& path) {
  return read_secret(path, "key", kMinSigningKeySize);
}

bool has_customer_token_form(std::string_view token) { return std::ranges::count(token, '.') == 2; }

void SigningKeyStore::load_directory(const fs::path& directory) {
  const std::vector<fs::path> paths = list_signing_key_files(directory);
  keys_.clear();
  std::vector<std::string> errors;
  for (const fs::path& path : paths) {
    try {
      check_regular_file(path);
      add_key(path.stem(), read_signing_key(path));
    } catch (const TokenError& error) {
      errors.emplace_back(error.what());
    }
  }
  if (!errors.empty()) {
    throw TokenError(fmt::format("{}", fmt::join(errors, "; ")));
  }
}

void SigningKeyStore::add_key(const std::string& name, std::string_view key) {
  const std::shared_ptr<EVP_MAC> algorithm(EVP_MAC_fetch(nullptr, "HMAC", nullptr), EVP_MAC_free);
  TALLYTREE_ASSERT(algorithm != nullptr);
  std::shared_ptr<EVP_MAC_CTX> context(EVP_MAC_CTX_new(algorithm.get()), EVP_MAC_CTX_free);
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  const bool is_initialized =
      context != nullptr &&
      EVP_MAC_init(context.get(), get_bytes(key), key.size(), parameters.data()) == 1;
  TALLYTREE_ASSERT(is_initialized);
  keys_[name] = {std::move(context), hash_token(key)};
}

std::variant<Customer, CustomerTokenError> SigningKeyStore::verify_token(std::string_view token,
                                                                         WallTime now) const {
  if (token.size() > kMaxCustomerTokenSize || !has_customer_token_form(token)) {
    return "a customer token must be a JSON Web Token of at most 2048 bytes";
  }
  const std::size_t claims_index = token.find('.') + 1;
  const std::string_view signed_text = token.substr(0, token.rfind('.'));
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the written part is read.
  std::array<unsigned char, kMaxCustomerTokenSize> buffer;
  json::monotonic_resource memory(buffer.data(), buffer.size());
  const auto header = decode_object(token.substr(0, claims_index - 1), memory);
  // RFC 7515, section 4.1.11: `crit` lists extensions that the recipient must understand.
  if (!header || get_text(header->if_contains("alg")) != "HS256" || header->contains("crit")) {
    return "the customer token's header must have the alg HS256, and no crit";
  }
  const auto key = keys_.find(get_text(header->if_contains("kid")));
  if (key == keys_.end()) {
    return "the customer token's kid names no signing key of this gateway";
  }
  if (!is_signature_valid(key->second.context.get(), signed_text,
                          token.substr(signed_text.size() + 1))) {
    return "the customer token's signature is not valid";
  }
  const auto claims = decode_object(signed_text.substr(claims_index), memory);
  if (!claims) {
    return "the customer token's claims must be a JSON object";
  }
  return check_claims(*claims, now);
}

std::string SigningKeyStore::compute_digest() const {
  std::string definitions;
  for (const auto& [name, key] : keys_) {
    definitions += fmt::format("{}/{}/", name, key.hash);
  }
  return tallytree::compute_digest(definitions);
}

}  // namespace tallytree
