// Which delivery report each way of ending a connection produces.
#include <fmt/format.h>

#include "api_fixture.h"

namespace tallytree {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class DeliveryTest : public ApiTest {
 protected:
  void wait_for_close() {
    wait_until([&] { return server->clients.get_connection_count() == 0; });
    EXPECT_EQ(server->clients.get_in_flight_count(), 0);
  }
};

TEST_F(DeliveryTest, ReportsWrittenOnlyAfterTheWrite) {
  TestClient client = connect_resp();
  client.send_bytes("SALE.CLAIM show a\nSALE.CLAIM show b\n");
  grant_claim(1, 12);
  run_loop();
  EXPECT_EQ(port.reports, Reports{});
  grant_claim(0, 11);
  EXPECT_EQ(port.reports, Reports{});
  EXPECT_EQ(client.receive_until("12\r\n"), ":11\r\n:12\r\n");
  client.reset();
  wait_for_close();
  EXPECT_EQ(port.reports, (Reports{{11, true}, {12, true}}));
}

TEST_F(DeliveryTest, RespClientThatClosesLeavesGaps) {
  TestClient client = connect_resp();
  client.send_bytes("SALE.CLAIM show a\nSALE.CLAIM show b\n");
  grant_claim(1, 12);
  client.close();
  wait_for_close();
  grant_claim(0, 11);
  EXPECT_EQ(port.reports, (Reports{{12, false}, {11, false}}));
}

TEST_F(DeliveryTest, RespHalfCloseCountsAsClose) {
  TestClient client = connect_resp();
  client.send_bytes("PING\nSALE.CLAIM show a\n");
  client.shut_down_output();
  EXPECT_EQ(client.receive_until_closed(), "+PONG\r\n");
  grant_claim(0, 11);
  EXPECT_EQ(port.reports, (Reports{{11, false}}));
}

TEST_F(DeliveryTest, CloseInTheIterationOfTheGrantLeavesGap) {
  for (const bool is_http : {false, true}) {
    TestClient client = is_http ? connect_http() : connect_resp();
    client.send_bytes(is_http ? encode_http_claim("a") : "SALE.CLAIM show a\n");
    grant_claim(is_http ? 1 : 0, 11);
    client.close();
    wait_for_close();
    EXPECT_EQ(std::exchange(port.reports, {}), (Reports{{11, false}}));
  }
}

TEST_F(DeliveryTest, HttpClientThatClosesOrResetsLeavesGap) {
  for (const char* headers : {"", "Connection: close\r\n"}) {
    for (const auto end_connection : {&TestClient::close, &TestClient::reset}) {
      port.claims.clear();
      TestClient client = connect_http();
      client.send_bytes(encode_http_claim("a", headers));
      wait_for_claims(1);
      (client.*end_connection)();
      wait_for_close();
      grant_claim(0, 11);
      EXPECT_EQ(std::exchange(port.reports, {}), (Reports{{11, false}}));
    }
  }
}

TEST_F(DeliveryTest, HttpClientThatSubscribesAndClosesLeavesGap) {
  change_sale(SaleState::kOpen);
  TestClient client = connect_http();
  client.send_bytes(encode_http_claim("a") +
                    encode_request("GET /v1/sales/show/events", kClientToken));
  wait_for_claims(1);
  client.close();
  run_loop();
  grant_claim(0, 11);
  wait_for_close();
  EXPECT_EQ(port.reports, (Reports{{11, false}}));
}

TEST_F(DeliveryTest, HalfClosedHttpClientGetsEveryReply) {
  TestClient client = connect_http();
  client.send_bytes(encode_http_claim("a") + encode_http_claim("b"));
  client.shut_down_output();
  EXPECT_EQ(client.receive_until("H"), "H");
  grant_claim(0, 11);
  grant_claim(1, 12);
  EXPECT_THAT(client.receive_until("}\n"), StartsWith("TTP/1.1 200 OK\r\n"));
  const Bytes last_reply = client.receive_until_closed();
  EXPECT_THAT(last_reply, StartsWith("HTTP/1.1 200 OK\r\n"));
  EXPECT_THAT(last_reply, HasSubstr("\"seat\":12"));
  EXPECT_EQ(port.reports, (Reports{{11, true}, {12, true}}));
}

// The kernel's buffers fill, and the gateway closes the connection after the stall timeout.
TEST_F(DeliveryTest, StalledReaderReceivesExactlyTheRepliesReportedAsWritten) {
  constexpr SeatCount kClaimCount = 100'000;
  start_server({.stall_timeout = 300ms, .request_timeout = 1h, .timeout_check_interval = 10ms});
  TestClient client = connect_http();
  // Once replies back up, the server stops reading, so every request must arrive first.
  send_claims(client, encode_http_claim("a"), kClaimCount);
  for (SeatCount index = 0; index < kClaimCount; ++index) {
    grant_claim(index, index + 1);
  }
  wait_for_close();

  const Bytes received = client.receive_until_closed();
  const auto complete_count = std::count(received.begin(), received.end(), '}');
  ASSERT_LT(complete_count, kClaimCount);
  Reports expected;
  for (SeatCount seat = 1; seat <= kClaimCount; ++seat) {
    expected.emplace_back(seat, seat <= complete_count);
  }
  if (received.ends_with("}")) {
    expected.erase(expected.begin() + complete_count - 1);
  } else if (!received.ends_with("}\n")) {
    expected.erase(expected.begin() + complete_count);
  }
  EXPECT_EQ(port.reports, expected);
}

TEST_F(DeliveryTest, DrainWritesPendingRepliesAndReadsNoMore) {
  TestClient client = connect_resp();
  client.send_bytes("SALE.CLAIM show a\n");
  wait_for_claims(1);
  server->clients.begin_drain();
  client.send_bytes("SALE.CLAIM show b\n");
  run_loop();
  EXPECT_FALSE(server->clients.is_drained());
  grant_claim(0, 11);
  EXPECT_EQ(client.receive_until_closed(), ":11\r\n");
  client.close();
  wait_until([&] { return server->clients.is_drained(); });
  EXPECT_EQ(port.claims.size(), 1);
  EXPECT_EQ(port.reports, (Reports{{11, true}}));
}

TEST_F(DeliveryTest, SeatIsWrittenBeforeTheAlarm) {
  TestClient subscriber = connect_resp();
  subscriber.send_bytes("SUBSCRIBE soldout:show\n");
  complete_operation(0, {Status::kUnknownSale});
  subscriber.receive_until(":1\r\n");
  TestClient client = connect_resp();
  client.send_bytes("SALE.CLAIM show a\n");
  wait_for_claims(1);
  // Hooks run after each write phase that reported a delivery.
  std::optional<Bytes> input_after_seat;
  const net::BatchHook hook(server->loop, [&] {
    if (!port.reports.empty() && !input_after_seat) {
      input_after_seat = subscriber.receive_available();
    }
  });
  change_sale(SaleState::kSoldOut);
  grant_claim(0, 11);
  wait_until([&] { return input_after_seat.has_value(); });
  ASSERT_EQ(input_after_seat, "");
  EXPECT_THAT(subscriber.receive_until("sold_out"), HasSubstr("message"));
}

}  // namespace
}  // namespace tallytree
