// An input of one field is a token. One of two fields is a header and claims, which get a valid
// signature, because the gateway parses no other claims.
#include <boost/json/parse.hpp>

#include "base/invariant.h"
#include "fuzzer.h"
#include "protocol/wire/tour.h"
#include "server/auth/customer_token.h"
#include "support/customer_tokens.h"

namespace tallytree::fuzz {
namespace {

constexpr WallTime kNowSeconds = 1500;
constexpr const char* kClaims = R"({"sub":"ann","aud":"world","exp":2000,"nbf":1000})";

}  // namespace

std::vector<Bytes> create_seeds() {
  return {sign_token(kClaims), join_fields({Bytes(kTokenHeader), kClaims}),
          join_fields({R"({"alg":"HS256","kid":"\u0073hop","crit":[]})",
                       R"({"sub":"\u0061","aud":["w"],"exp":2e3,"x":{"y":[null]}})"})};
}

void run_input(ByteView input) {
  static const SigningKeyStore kKeys = [] {
    SigningKeyStore keys;
    keys.add_key("shop", kSigningKey);
    return keys;
  }();
  const std::vector<ByteView> fields = split_fields(input);
  const Bytes token = fields.size() == 2 ? sign_token(fields[1], fields[0]) : Bytes(input);
  const std::vector<char> exact_copy(token.begin(), token.end());
  const auto result =
      kKeys.verify_token({exact_copy.data(), exact_copy.size()}, kNowSeconds * 1'000'000);
  const auto* customer = std::get_if<Customer>(&result);
  if (customer == nullptr) {
    return;
  }
  if (fields.size() != 2) {
    TALLYTREE_ASSERT(token == sign_token(kClaims));
    return;
  }
  const boost::json::value header = boost::json::parse(fields[0]);
  const boost::json::value claims = boost::json::parse(fields[1]);
  const boost::json::value& audience = claims.at("aud");
  const std::string key = "{" + customer->tag + "}1";
  TALLYTREE_ASSERT(header.at("alg") == "HS256" && header.at("kid") == "shop");
  TALLYTREE_ASSERT(claims.at("sub").as_string() == customer->tag && !customer->tag.empty() &&
                   is_valid_key(key) && find_customer_tag(key) == customer->tag);
  TALLYTREE_ASSERT((audience.is_array() ? audience.at(0) : audience).as_string() == customer->tour);
  TALLYTREE_ASSERT(claims.at("exp").to_number<double>() > kNowSeconds);
}

}  // namespace tallytree::fuzz
