#include "server/api/http_requests.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "server/api/errors.h"

namespace tallytree {
namespace {

TEST(HttpRequestsTest, AcceptsAnIntegerWithAZeroFraction) {
  for (SeatCount capacity = 1; capacity <= 2'000'000'000; capacity += 1 + capacity / 100) {
    for (const char* suffix : {".0", ".000", "e0", "0e-1"}) {
      const std::string body = fmt::format(R"({{"capacity":{}{}}})", capacity, suffix);
      ASSERT_EQ(parse_settings_body(body).capacity, capacity) << body;
    }
  }
  EXPECT_EQ(parse_settings_body(R"({"capacity":2e6})").capacity, 2'000'000);
  BatchElement claim;
  parse_claim_body(R"({"quantity":2.0})", claim);
  EXPECT_EQ(claim.quantity, 2);
}

TEST(HttpRequestsTest, RefusesOtherNumbers) {
  BatchElement claim;
  for (const char* number : {"2.5", "0.0", "-2.0", "65537.0", "1e19", "1e400", "1e-400", "true"}) {
    EXPECT_THROW(parse_claim_body(fmt::format(R"({{"quantity":{}}})", number), claim),
                 InvalidRequest)
        << number;
  }
}

}  // namespace
}  // namespace tallytree
