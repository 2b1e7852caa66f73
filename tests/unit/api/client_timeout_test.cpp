// Request-Timeout-Ms, CLIENT TIMEOUT, and the clients that leave without either.
#include <fmt/format.h>

#include "api_fixture.h"

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

using ClientTimeoutTest = ApiTest;

TEST_F(ClientTimeoutTest, HeaderAppliesToItsRequestOnly) {
  TestClient client = connect_http();
  // The second request matches the template of the first.
  client.send_bytes(encode_http_claim("a", "Request-Timeout-Ms: 30000\r\n") +
                    encode_http_claim("b", "Request-Timeout-Ms: 30000\r\n") +
                    encode_http_claim("c", "Request-Timeout-Ms: 40000\r\n") +
                    encode_http_claim("d"));
  wait_for_claims(4);
  EXPECT_THAT(port.batch_sizes, ElementsAre(2, 1, 1));
  EXPECT_THAT(port.timeouts, ElementsAre(30s, 40s, std::nullopt));
}

TEST_F(ClientTimeoutTest, InvalidHeaderIsRefused) {
  for (const char* value : {"0", "-1", "1.5", "", "2147483648", "5\r\nRequest-Timeout-Ms: 5"}) {
    TestClient client = connect_http();
    client.send_bytes(encode_http_claim("a", fmt::format("Request-Timeout-Ms: {}\r\n", value)));
    EXPECT_THAT(client.receive_until_closed(), HasSubstr("Request-Timeout-Ms must be")) << value;
  }
  EXPECT_THAT(port.batch_sizes, ElementsAre());
}

TEST_F(ClientTimeoutTest, CommandAppliesUntilTheNextValidOne) {
  TestClient client = connect_resp();
  client.send_bytes("CLIENT TIMEOUT 30000\nCLIENT TIMEOUT x\nCLIENT TIMEOUT\n");
  EXPECT_THAT(client.receive_until("none\r\n-ERR"), StartsWith("+OK\r\n-ERR CLIENT TIMEOUT takes"));
  client.send_bytes("SALE.CLAIM show a\nCLIENT TIMEOUT 0\nSALE.CLAIM show b\n");
  wait_for_claims(2);
  EXPECT_THAT(port.timeouts, ElementsAre(30s, std::nullopt));
}

TEST_F(ClientTimeoutTest, RequestIsAnsweredAtItsTimeoutAndALateSeatIsUndelivered) {
  TestClient client = connect_resp();
  client.send_bytes("CLIENT TIMEOUT 50\nSALE.CLAIM show a\n");
  EXPECT_THAT(client.receive_until("TRYAGAIN"), StartsWith("+OK\r\n-TRYAGAIN"));
  grant_claim(0, 11);
  EXPECT_EQ(port.reports, (Reports{{11, false}}));
}

TEST_F(ClientTimeoutTest, OnlyAClientWithoutATimeoutIsReportedWhenItLeaves) {
  TestClient stating_client = connect_resp();
  stating_client.send_bytes("CLIENT TIMEOUT 30000\nSALE.CLAIM show a\n");
  TestClient client = connect_resp();
  client.send_bytes("SALE.MCLAIM show b c\n");
  wait_for_claims(3);
  run_loop(30ms);
  stating_client.close();
  client.close();
  wait_until([this] { return server->clients.get_connection_count() == 0; });
  EXPECT_THAT(port.departures, ElementsAre(testing::Pair(testing::Ge(20ms), 2)));
}

TEST_F(ClientTimeoutTest, RetryAfterHeaderCoversTheScheduledRetry) {
  TestClient client = connect_http();
  client.send_bytes(encode_http_claim("a"));
  wait_for_claims(1);
  server->service.complete_claim(port.claims[0].token,
                                 {.status = Status::kOverloaded, .retry_after_ms = 4050});
  EXPECT_THAT(client.receive_until(R"("retry_after_ms":4050})"), HasSubstr("Retry-After: 5\r\n"));
}

}  // namespace
}  // namespace tallytree
