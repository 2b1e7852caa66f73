// How connections read and answer claims while the gateway is overloaded.
#include <fmt/format.h>

#include "api_fixture.h"

namespace tallytree {
namespace {

using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr ByteView kClaim = "SALE.CLAIM show a\n";

class OverloadTest : public ApiTest {
 protected:
  // Leaves claim 0 pending, and claim 1 refused behind it. `requests` has those two claims.
  void start_overload(TestClient& client, ByteView requests) {
    client.send_bytes(requests);
    wait_for_claims(2);
    server->service.complete_claim(port.claims[1].token, {.status = Status::kOverloaded});
  }
  TestClient start_resp_overload() {
    TestClient client = connect_resp();
    start_overload(client, Bytes(kClaim) + Bytes(kClaim));
    return client;
  }
  void wait_for_in_flight_count(std::size_t count) {
    wait_until([&] { return server->clients.get_in_flight_count() == count; });
  }
};

TEST_F(OverloadTest, RepeatedRefusalsAreNotSubmittedAndKeepTheirOrder) {
  // Their bytes exceed ClientLimits::max_output_size.
  constexpr std::size_t kRepeatCount = 5000;
  TestClient client = start_resp_overload();
  port.is_overloaded = true;
  for (std::size_t index = 0; index < kRepeatCount; ++index) {
    client.send_bytes(kClaim);
  }
  wait_for_in_flight_count(2 + kRepeatCount);
  EXPECT_EQ(port.claims.size(), 2);
  port.is_overloaded = false;
  client.send_bytes(kClaim);
  grant_claim(2, 12);
  grant_claim(0, 11);
  EXPECT_EQ(client.receive_until("\n"), ":11\r\n");
  for (std::size_t index = 0; index <= kRepeatCount; ++index) {
    ASSERT_THAT(client.receive_until("\n"), StartsWith("-OVERLOADED"));
  }
  EXPECT_EQ(client.receive_until("\n"), ":12\r\n");
  EXPECT_EQ(server->clients.get_in_flight_count(), 0);
  EXPECT_EQ(
      server->clients.get_statistics().claim_counts[static_cast<std::size_t>(Status::kOverloaded)],
      1 + kRepeatCount);
}

Bytes encode_array_claim(std::string_view sale, std::string_view key) {
  return fmt::format("*3\r\n$10\r\nSALE.CLAIM\r\n${}\r\n{}\r\n${}\r\n{}\r\n", sale.size(), sale,
                     key.size(), key);
}

TEST_F(OverloadTest, ClaimsThatDifferOnlyInAValidKeyAreRefusedTogether) {
  TestClient client = start_resp_overload();
  port.is_overloaded = true;
  port.refused_counts.clear();
  Bytes requests;
  for (std::size_t key_size = 1; key_size <= 70; ++key_size) {
    requests += encode_array_claim("show", Bytes(key_size, 'k'));
  }
  requests += encode_array_claim("shop", "a") + encode_array_claim("shop", "..");
  const Bytes last_claim = encode_array_claim("shop", "last");
  client.send_bytes(requests + last_claim.substr(0, last_claim.size() - 1));
  wait_for_in_flight_count(2 + 72);
  EXPECT_THAT(port.refused_counts, testing::ElementsAre(1, 63, 1, 5, 1));
  client.send_bytes("\n");
  grant_claim(2, 12);
  grant_claim(0, 11);
  EXPECT_EQ(client.receive_until("\n"), ":11\r\n");
  for (int count = 0; count < 1 + 71; ++count) {
    ASSERT_THAT(client.receive_until("\n"), StartsWith("-OVERLOADED"));
  }
  EXPECT_THAT(client.receive_until("\n"), StartsWith("-ERR"));
  EXPECT_EQ(client.receive_until("\n"), ":12\r\n");
}

TEST_F(OverloadTest, IncompleteOrMalformedClaimIsNotRefusedWithItsPredecessor) {
  const Bytes claim = encode_array_claim("show", "key");
  for (std::size_t index = 1; index < claim.size(); ++index) {
    Bytes malformed = claim;
    malformed[index] = '\x01';
    for (const Bytes& successor : {claim.substr(0, index), malformed}) {
      port.claims.clear();
      TestClient client = start_resp_overload();
      port.is_overloaded = true;
      port.refused_counts.clear();
      client.send_bytes(claim + successor);
      wait_until([&] { return !port.refused_counts.empty(); });
      port.is_overloaded = false;
      EXPECT_THAT(port.refused_counts, testing::ElementsAre(1)) << successor;
    }
  }
}

TEST_F(OverloadTest, OnlyASingleClaimRepeatsARefusal) {
  for (const ByteView request : {"SALE.MCLAIM show a\n", "SALE.RELEASE show b\n"}) {
    port.claims.clear();
    TestClient client = start_resp_overload();
    port.is_overloaded = true;
    client.send_bytes(request);
    wait_until([&] { return port.claims.size() + port.operations.size() == 3; });
  }
}

TEST_F(OverloadTest, OnlyTheLastRepeatedHttpRefusalClosesTheConnection) {
  TestClient client = connect_http();
  start_overload(client, encode_http_claim("a") + encode_http_claim("b"));
  port.is_overloaded = true;
  client.send_bytes(encode_http_claim("c") + encode_http_claim("d") +
                    encode_http_claim("e", "Connection: close\r\n"));
  // The last request has another encoding.
  refuse_claim(2, Status::kOverloaded);
  EXPECT_EQ(port.claims[2].key, "e");
  grant_claim(0, 11);
  EXPECT_THAT(client.receive_until("}\n"), StartsWith("HTTP/1.1 200"));
  for (int count = 0; count < 3; ++count) {
    const Bytes response = client.receive_until("}\n");
    EXPECT_THAT(response, StartsWith("HTTP/1.1 429"));
    EXPECT_THAT(response, Not(HasSubstr("Connection: close")));
  }
  EXPECT_THAT(client.receive_until_closed(), HasSubstr("Connection: close"));
}

TEST_F(OverloadTest, ClosingReleasesTheRepeatedRefusals) {
  TestClient client = start_resp_overload();
  port.is_overloaded = true;
  client.send_bytes(Bytes(kClaim) + Bytes(kClaim));
  wait_for_in_flight_count(4);
  client.reset();
  wait_for_in_flight_count(0);
}

TEST_F(OverloadTest, RefusalDoesNotEndTheBackpressureOnPendingClaims) {
  start_server({.request_memory_percent = 0, .min_in_flight_count = 3});
  TestClient client = start_resp_overload();
  for (int count = 0; count < 10; ++count) {
    client.send_bytes(kClaim);
  }
  wait_for_claims(3);
  run_loop(50ms);
  EXPECT_LE(port.claims.size(), 4);
}

}  // namespace
}  // namespace tallytree
