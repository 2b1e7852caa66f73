// A client whose FIN has arrived gets no seat, although the gateway has not read the end of input.
#include <fmt/format.h>

#include "api_fixture.h"

namespace tallytree {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class ClosedClientTest : public ApiTest {
 protected:
  void wait_for_close() {
    wait_until([&] { return server->clients.get_connection_count() == 0; });
  }
  // Runs `action` after the next iteration has encoded its replies, and before it writes them.
  void run_before_write(const std::function<void()>& action) {
    bool has_run = false;
    const net::BatchHook hook(server->loop, [&] {
      if (!std::exchange(has_run, true)) {
        action();
      }
    });
    wait_until([&] { return has_run; });
  }
};

// The parameter selects HTTP instead of RESP.
class ClosedClientProtocolTest : public ClosedClientTest, public testing::WithParamInterface<bool> {
 protected:
  // Returns a connection that the server has accepted.
  TestClient connect_client() {
    if (!GetParam()) {
      return connect_resp();
    }
    TestClient client = connect_http();
    client.send_bytes(encode_request("GET /absent", kClientToken));
    EXPECT_THAT(client.receive_until("}\n"), StartsWith("HTTP/1.1 404"));
    return client;
  }
  static Bytes encode_claim(std::string_view key) {
    return GetParam() ? encode_http_claim(key) : fmt::format("SALE.CLAIM show {}\n", key);
  }
};

INSTANTIATE_TEST_SUITE_P(RespAndHttp, ClosedClientProtocolTest, testing::Bool());

TEST_P(ClosedClientProtocolTest, CloseBetweenEncodingAndWritingLeavesGap) {
  TestClient client = connect_client();
  client.send_bytes(encode_claim("a"));
  grant_claim(0, 11);
  run_before_write([&] { client.close(); });
  wait_for_close();
  EXPECT_EQ(port.reports, (Reports{{11, false}}));
}

TEST_P(ClosedClientProtocolTest, MoreClosesThanOneIterationCollectsLeaveGaps) {
  constexpr std::size_t kClientCount = 400;
  std::vector<TestClient> clients;
  for (std::size_t index = 0; index < kClientCount; ++index) {
    clients.push_back(connect_client());
    clients.back().send_bytes(encode_claim("a"));
  }
  wait_for_claims(kClientCount);
  clients.clear();
  for (std::size_t index = 0; index < kClientCount; ++index) {
    server->service.complete_claim(port.claims[index].token, {Status::kGranted, 1, 1, kGrantTime});
  }
  wait_for_close();
  EXPECT_EQ(port.reports, Reports(kClientCount, {0, false}));
}

TEST_P(ClosedClientProtocolTest, CloseWhileReadingIsPausedDropsTheClaims) {
  start_server({.request_memory_percent = 0, .min_in_flight_count = 1});
  TestClient client = connect_client();
  client.send_bytes(encode_claim("a") + encode_claim("b"));
  wait_for_claims(1);
  client.close();
  wait_for_close();
  EXPECT_FALSE(server->service.is_claim_awaited(port.claims[0].token));
  grant_claim(0, 11);
  EXPECT_EQ(port.reports, (Reports{{11, false}}));
  EXPECT_EQ(port.claims.size(), 1);
}

TEST_P(ClosedClientProtocolTest, ClaimThatIsReadAfterTheCloseIsNeverSent) {
  TestClient client = connect_client();
  const Bytes claim = encode_claim("a");
  ASSERT_EQ(client.send_available(claim), claim.size());
  client.close();
  // A gateway sends its awaited claims from a BatchHook.
  const net::BatchHook hook(server->loop, [&] {
    for (const RecordingPort::Claim& submitted : port.claims) {
      EXPECT_FALSE(server->service.is_claim_awaited(submitted.token));
    }
  });
  wait_for_close();
}

TEST_F(ClosedClientTest, HttpHalfCloseBetweenEncodingAndWritingDeliversTheSeat) {
  TestClient client = connect_http();
  client.send_bytes(encode_http_claim("a", "Connection: close\r\n"));
  grant_claim(0, 11);
  run_before_write([&] { client.shut_down_output(); });
  EXPECT_THAT(client.receive_until_closed(),
              testing::AllOf(StartsWith("HTTP/1.1 200 OK\r\n"), HasSubstr("\"seat\":11")));
  EXPECT_EQ(port.reports, (Reports{{11, true}}));
}

TEST_F(ClosedClientTest, HttpHalfCloseBehindUnreadRequestsDeliversEverySeat) {
  start_server({.request_memory_percent = 0, .min_in_flight_count = 1});
  TestClient client = connect_http();
  client.send_bytes(encode_http_claim("a") + encode_http_claim("b") + encode_http_claim("c"));
  wait_for_claims(1);
  client.shut_down_output();
  for (const SeatCount seat : {1, 2, 3}) {
    grant_claim(seat - 1, seat);
    EXPECT_THAT(client.receive_until("}\n"), StartsWith("HTTP/1.1 200 OK\r\n"));
  }
  EXPECT_EQ(client.receive_until_closed(), "");
  EXPECT_EQ(port.reports, (Reports{{1, true}, {2, true}, {3, true}}));
}

TEST_F(ClosedClientTest, ProbeBeforeAnIncompleteHttpRequestStartsAnErrorReply) {
  TestClient client = connect_http();
  run_loop();
  client.send_available("POST /v1/sales/show/claims HTTP/1.1\r\n");
  client.shut_down_output();
  EXPECT_THAT(client.receive_until_closed(), StartsWith("HTTP/1.1 400 "));
}

}  // namespace
}  // namespace tallytree
