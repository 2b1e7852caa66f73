#include "server/auth/customer_token.h"

#include <gmock/gmock.h>

#include "server/auth/customer_rate_limiter.h"
#include "server/auth/token_file.h"
#include "support/customer_tokens.h"
#include "support/temporary_directory.h"

namespace tallytree {
namespace {

using testing::HasSubstr;

constexpr WallTime kSecond = 1'000'000;
constexpr std::string_view kClaims = R"({"aud":"world","exp":2000,"nbf":1000,"sub":"ann"})";

class CustomerTokenTest : public testing::Test {
 protected:
  CustomerTokenTest() { keys.add_key("shop", kSigningKey); }

  // Returns "TAG in TOUR", or the error.
  [[nodiscard]] std::string verify_token(std::string_view token,
                                         WallTime now = 1500 * kSecond) const {
    const auto result = keys.verify_token(token, now);
    const auto* customer = std::get_if<Customer>(&result);
    return customer != nullptr ? customer->tag + " in " + customer->tour
                               : std::string(std::get<CustomerTokenError>(result));
  }

  SigningKeyStore keys;
};

TEST_F(CustomerTokenTest, AcceptsTheTokenOfTheLibrariesFromNbfUntilExp) {
  const std::string token =
      "eyJhbGciOiJIUzI1NiIsImtpZCI6InNob3AiLCJ0eXAiOiJKV1QifQ."
      "eyJhdWQiOiJ3b3JsZCIsImV4cCI6MjAwMCwibmJmIjoxMDAwLCJzdWIiOiJhbm4ifQ."
      "jv4SeysOciztdD4xK8rBUX2XHD1OgiVcX56iY6HhxSk";
  EXPECT_THAT(verify_token(token, 1000 * kSecond - 1), HasSubstr("before its nbf"));
  EXPECT_EQ(verify_token(token, 1000 * kSecond), "ann in world");
  EXPECT_EQ(verify_token(token, 2000 * kSecond - 1), "ann in world");
  EXPECT_THAT(verify_token(token, 2000 * kSecond), HasSubstr("expired"));
}

TEST_F(CustomerTokenTest, AcceptsTheFormsOfOtherLibraries) {
  EXPECT_EQ(verify_token(sign_token(R"({"sub":"a \u0062","aud":["w"],"exp":1500.5,"iat":1,"x":{}})",
                                    R"({ "kid": "shop", "alg": "HS256" })")),
            "a b in w");
}

TEST_F(CustomerTokenTest, RefusesEveryChangeOfOneCharacter) {
  const std::string token = sign_token(kClaims);
  for (std::size_t index = 0; index < token.size(); ++index) {
    EXPECT_THAT(verify_token(token.substr(0, index)), HasSubstr("customer token"));
    for (int byte = 0; byte < 256; ++byte) {
      std::string changed_token = token;
      changed_token[index] = static_cast<char>(byte);
      ASSERT_EQ(std::holds_alternative<Customer>(keys.verify_token(changed_token, 1500 * kSecond)),
                changed_token == token)
          << changed_token;
    }
  }
  EXPECT_THAT(verify_token(token + "="), HasSubstr("signature"));
  EXPECT_THAT(verify_token(sign_token(kClaims, kTokenHeader, "other")), HasSubstr("signature"));
}

TEST_F(CustomerTokenTest, RefusesOtherHeaders) {
  for (const char* header :
       {R"({"alg":"none","kid":"shop"})", R"({"alg":"HS512","kid":"shop"})", R"({"kid":"shop"})",
        R"({"alg":"HS256","kid":"shop","crit":["b64"]})", "[]", ""}) {
    EXPECT_THAT(verify_token(sign_token(kClaims, header)), HasSubstr("alg HS256")) << header;
  }
  for (const char* header : {R"({"alg":"HS256"})", R"({"alg":"HS256","kid":"../shop"})"}) {
    EXPECT_THAT(verify_token(sign_token(kClaims, header)), HasSubstr("kid")) << header;
  }
}

TEST_F(CustomerTokenTest, RefusesInvalidClaims) {
  const std::vector<std::pair<std::string, const char*>> cases = {
      {R"({"aud":"w","exp":2000})", "sub"},
      {R"({"sub":7,"aud":"w","exp":2000})", "sub"},
      {R"({"sub":"a}b","aud":"w","exp":2000})", "sub"},
      {R"({"sub":"a\u0000","aud":"w","exp":2000})", "sub"},
      {R"({"aud":"w","exp":2000,"sub":")" + std::string(65, 'a') + "\"}", "sub"},
      {R"({"sub":"a","exp":2000})", "aud"},
      {R"({"sub":"a","aud":["v","w"],"exp":2000})", "aud"},
      {R"({"sub":"a","aud":"w"})", "exp,"},
      {R"({"sub":"a","aud":"w","exp":"2000"})", "exp,"},
      {R"({"sub":"a","aud":"w","exp":2000,"nbf":null})", "nbf,"},
      {std::string(1000, '['), "JSON object"},
      {std::string(2000, ' '), "2048 bytes"}};
  for (const auto& [claims, expected_cause] : cases) {
    EXPECT_THAT(verify_token(sign_token(claims)), HasSubstr(expected_cause)) << claims;
  }
}

TEST_F(CustomerTokenTest, AnInvalidKeyFileDoesNotPreventARevocation) {
  const TemporaryDirectory directory;
  directory.write_file("new.signing-key", "\xEF\xBB\xBF" + std::string(kSigningKey) + "\r\n");
  directory.write_file("short.signing-key", "0123456789abcdef");
  const std::string digest = keys.compute_digest();
  EXPECT_THAT(
      [&] { keys.load_directory(directory.get_path()); },
      testing::ThrowsMessage<TokenError>(HasSubstr("short.signing-key: expected one key of 32")));
  EXPECT_THAT(verify_token(sign_token(kClaims)), HasSubstr("kid"));
  EXPECT_EQ(verify_token(sign_token(kClaims, R"({"alg":"HS256","kid":"new"})")), "ann in world");
  EXPECT_NE(keys.compute_digest(), digest);
}

int count_admissions(CustomerRateLimiter& limiter, std::string_view tag, TimePoint now) {
  int count = 0;
  while (count < 100 && limiter.admit_request(tag, now) == 0s) {
    ++count;
  }
  return count;
}

TEST(CustomerRateLimiterTest, AdmitsFiveRequestsASecondAfterABurst) {
  CustomerRateLimiter limiter;
  const TimePoint start_time;
  EXPECT_EQ(count_admissions(limiter, "ann", start_time), 20);
  EXPECT_EQ(limiter.admit_request("ann", start_time + 50ms), 150ms);
  EXPECT_EQ(count_admissions(limiter, "bob", start_time + 50ms), 20);
  EXPECT_EQ(count_admissions(limiter, "ann", start_time + 1s), 5);
  EXPECT_EQ(count_admissions(limiter, "ann", start_time + 1h), 20);
}

TEST(CustomerRateLimiterTest, AFloodOfCustomersNeitherRefusesOneNorResetsABusyOne) {
  CustomerRateLimiter limiter;
  EXPECT_EQ(count_admissions(limiter, "bot", TimePoint()), 20);
  for (int index = 0; index < 300'000; ++index) {
    ASSERT_EQ(limiter.admit_request(std::to_string(index), TimePoint()), 0s);
  }
  EXPECT_EQ(count_admissions(limiter, "bot", TimePoint()), 0);
}

}  // namespace
}  // namespace tallytree
