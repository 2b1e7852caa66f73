#include <fmt/format.h>

#include "api_fixture.h"

namespace tallytree {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;
using FlowControlTest = ApiTest;

TEST_F(FlowControlTest, HoldsClaimsBehindEarlierReadsOnly) {
  TestClient client = connect_resp();
  client.send_bytes(
      "SALE.CLAIM show a\nSALE.GET show\nSALE.CLAIM show b\nSALE.GET show\nSALE.CLAIMN other c "
      "3\n");
  wait_for_operations(2);
  EXPECT_EQ(port.claims.size(), 1);
  complete_operation(0, {Status::kUnknownSale});
  wait_for_claims(2);
  run_loop();
  ASSERT_EQ(port.claims.size(), 2);
  EXPECT_EQ(port.claims[1].key, "b");
  complete_operation(1, {Status::kUnknownSale});
  grant_claim(2, 13);
  EXPECT_EQ(port.claims[2].sale + port.claims[2].key, "otherc");
  grant_claim(1, 12);
  grant_claim(0, 11);
  EXPECT_EQ(client.receive_until(":3\r\n"),
            ":11\r\n-NOSALE no sale has this name\r\n:12\r\n-NOSALE no sale has this name\r\n"
            "*2\r\n:13\r\n:3\r\n");
}

TEST_F(FlowControlTest, HeldClaimTimesOutFromItsArrival) {
  start_server({.request_timeout = 200ms});
  TestClient client = connect_resp();
  client.send_bytes("SALE.GET show\nSALE.CLAIM show a\n");
  complete_operation(0, {Status::kUnknownSale});
  client.receive_until("\n");
  EXPECT_THAT(client.receive_until("\n"), StartsWith("-TRYAGAIN"));
  grant_claim(0, 11);
  EXPECT_EQ(port.reports, (Reports{{11, false}}));
}

TEST_F(FlowControlTest, AwaitsAClaimUntilItExpiresOrItsClientLeaves) {
  start_server({.request_timeout = 200ms});
  const auto is_awaited = [this](std::size_t index) {
    return server->service.is_claim_awaited(port.claims[index].token);
  };
  {
    TestClient client = connect_resp();
    client.send_bytes("SALE.GET show\nSALE.CLAIM show a\n");
    complete_operation(0, {Status::kUnknownSale});
    wait_for_claims(1);
    wait_until([&] { return !is_awaited(0); });
    client.send_bytes("SALE.CLAIM show b\n");
    wait_for_claims(2);
    EXPECT_TRUE(is_awaited(1));
  }
  run_loop();
  EXPECT_FALSE(is_awaited(1));
}

TEST_F(FlowControlTest, EmptyLineAfterARequestStartsNoTimeout) {
  start_server({.stall_timeout = 50ms, .timeout_check_interval = 10ms});
  TestClient client = connect_http();
  for (std::size_t index = 0; index < 2; ++index) {
    client.send_bytes(encode_http_claim("a") + "\r\n");
    wait_for_claims(index + 1);
    grant_claim(index, 1);
    ASSERT_THAT(client.receive_until("}"), testing::HasSubstr("HTTP/1.1 200"));
    run_loop(150ms);
  }
}

TEST_F(FlowControlTest, ExpiredHeldClaimIsNeverSubmitted) {
  start_server({.request_timeout = 1ms});
  TestClient client = connect_resp();
  client.send_bytes("SALE.GET show\nSALE.CLAIM show a\n");
  wait_for_operations(1);
  run_loop();
  complete_operation(0, {Status::kUnknownSale});
  EXPECT_THAT(client.receive_until("request\r\n"), HasSubstr("-TRYAGAIN"));
  client.send_bytes("SALE.CLAIM show b\n");
  wait_for_claims(1);
  EXPECT_EQ(port.claims[0].key, "b");
}

TEST_F(FlowControlTest, HoldsOperationsBehindAnEarlierChangeOfTheirSaleOnly) {
  TestClient client = connect_http();
  client.send_bytes(encode_request("POST /v1/sales/show/close", kAdminToken) +
                    encode_request("DELETE /v1/sales/show", kAdminToken) +
                    encode_request("GET /v1/sales/show", kAdminToken) +
                    encode_request("GET /v1/sales/other", kAdminToken));
  wait_for_operations(2);
  run_loop();
  ASSERT_EQ(port.operations.size(), 2);
  EXPECT_EQ(std::get<ReadSale>(port.operations[1].operation).sale, "other");
  complete_operation(0, {Status::kOk, SaleReading{}});
  wait_for_operations(3);
  run_loop();
  ASSERT_EQ(port.operations.size(), 3);
  EXPECT_EQ(std::get<ControlSale>(port.operations[2].operation).action, SaleAction::kDelete);
  complete_operation(2, {Status::kOk});
  wait_for_operations(4);
  EXPECT_EQ(std::get<ReadSale>(port.operations[3].operation).sale, "show");
}

TEST_F(FlowControlTest, HeldOperationTimesOutFromItsArrivalAndIsNeverSubmitted) {
  start_server({.request_timeout = 1ms});
  TestClient client = connect_resp(kAdminToken);
  client.send_bytes("SALE.CREATE show 5\nSALE.GET show\n");
  wait_for_operations(1);
  run_loop();
  complete_operation(0, {Status::kCreated});
  EXPECT_THAT(client.receive_until("\n"), StartsWith("-TRYAGAIN"));
  EXPECT_THAT(client.receive_until("\n"), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(port.operations.size(), 1);
}

// Requests that stayed in the socket could be neither refused nor answered before their timeout.
TEST_F(FlowControlTest, SubmitsADeepPipelineWithoutWaitingForReplies) {
  constexpr std::size_t kClaimCount = 100'000;
  start_server({.request_timeout = 1h});
  TestClient client = connect_resp();
  client.send_bytes(repeat_text("SALE.CLAIM show a\n", kClaimCount));
  wait_for_claims(kClaimCount);
  EXPECT_EQ(server->clients.get_in_flight_count(), kClaimCount);
}

TEST_F(FlowControlTest, FloodingConnectionDoesNotBlockOthers) {
  constexpr std::size_t kMinCount = 3;
  start_server({.request_memory_percent = 1,
                .min_in_flight_count = kMinCount,
                .max_total_buffered_size = 2'000'000});
  std::vector<TestClient> clients;
  // Each takes half of what is unused, and the last one only kMinCount.
  for (std::size_t count = 0; count != kMinCount;) {
    const std::size_t previous_total = port.claims.size();
    clients.push_back(connect_resp());
    clients.back().send_bytes(repeat_text("SALE.CLAIM show a\n", 200));
    wait_for_claims(previous_total + kMinCount);
    run_loop();
    const std::size_t previous_count = std::exchange(count, port.claims.size() - previous_total);
    ASSERT_LE(count, previous_count == 0 ? 199 : std::max(previous_count / 2 + 1, kMinCount));
    ASSERT_GE(count + 1, previous_count / 2);
  }
  EXPECT_GT(clients.size(), 3);
}

TEST_F(FlowControlTest, TakesNoFurtherClaimOfAClientThatDoesNotReadItsReplies) {
  TestClient client = connect_http();
  const Bytes claims = repeat_text(encode_http_claim("a"), 1000);
  std::size_t sent_size = 0;
  std::size_t granted_count = 0;
  for (int blocked_count = 0; blocked_count < 20;) {
    const std::size_t size =
        client.send_available(ByteView(claims).substr(sent_size % claims.size()));
    sent_size += size;
    blocked_count = size == 0 ? blocked_count + 1 : 0;
    run_loop(size == 0 ? 5ms : 1us);
    for (; granted_count < port.claims.size(); ++granted_count) {
      grant_claim(granted_count, 1);
    }
  }
  EXPECT_LT(server->clients.get_in_flight_count(), 100'000);
}

TEST_F(FlowControlTest, StopsReadingFromClientThatDoesNotReadAndThenResumes) {
  TestClient client = connect_resp();
  const Bytes argument(8000, 'x');
  const Bytes command = "ECHO " + argument + "\n";
  std::size_t sent_size = 0;
  for (int blocked_count = 0; blocked_count < 20;) {
    const std::size_t size =
        client.send_available(ByteView(command).substr(sent_size % command.size()));
    sent_size += size;
    blocked_count = size == 0 ? blocked_count + 1 : 0;
    ASSERT_LT(sent_size, std::size_t{200} << 20U);
    run_loop(size == 0 ? 5ms : 1us);
  }
  EXPECT_LT(server->clients.get_in_flight_count(), 20);
  connect_resp();
  for (std::size_t index = 0; index < sent_size / command.size(); ++index) {
    ASSERT_EQ(client.receive_until("x\r\n"), "$8000\r\n" + argument + "\r\n");
  }
}

TEST_F(FlowControlTest, ClosesTheLargestConnectionWhenAllBuffersExceedTheirLimit) {
  start_server({.max_total_buffered_size = 100'000, .stall_timeout = 1h});
  const Bytes header = "*2\r\n$4\r\nECHO\r\n$90000\r\n";
  TestClient large_client = connect_resp();
  TestClient small_client = connect_resp();
  large_client.send_bytes(header + Bytes(80'000, 'x'));
  small_client.send_bytes(header + Bytes(30'000, 'x'));
  EXPECT_EQ(large_client.receive_until_closed(), "");
  small_client.send_bytes(Bytes(60'000, 'x') + "\r\n");
  EXPECT_EQ(small_client.receive_until("\n"), "$90000\r\n");
}

TEST_F(FlowControlTest, FreesSpareInputCapacityBeforeItClosesAConnection) {
  start_server({.max_total_buffered_size = 400'000});
  std::vector<TestClient> clients;
  for (int index = 0; index < 10; ++index) {
    clients.push_back(connect_resp());
    clients.back().send_bytes("*3\r\n$6\r\nCLIENT\r\n$7\r\nSETNAME\r\n$90000\r\n" +
                              Bytes(90'000, 'x'));
    run_loop(2ms);
    clients.back().send_bytes("\r\nPI");
    ASSERT_EQ(clients.back().receive_until("\n"), "+OK\r\n");
  }
  for (TestClient& client : clients) {
    client.send_bytes("NG\r\n");
    EXPECT_EQ(client.receive_until("\n"), "+PONG\r\n");
  }
}

TEST_F(FlowControlTest, StopsReadingAtTheMemoryLimitForRequests) {
  constexpr std::size_t kClaimCount = 1000;
  start_server({.max_total_buffered_size = 200'000});
  TestClient client = connect_resp();
  client.send_bytes(repeat_text("SALE.CLAIM show a\r\n", kClaimCount));
  wait_for_claims(1);
  run_loop();
  EXPECT_LT(port.claims.size(), kClaimCount / 2);
  for (std::size_t index = 0; index < kClaimCount; ++index) {
    grant_claim(index, 1);
    ASSERT_EQ(client.receive_until("\n"), ":1\r\n");
  }
}

TEST_F(FlowControlTest, ServesOneSeatPageAtATime) {
  TestClient client = connect_http();
  client.send_bytes(repeat_text(encode_request("GET /v1/sales/show/seats", kAdminToken), 2));
  wait_for_operations(1);
  run_loop();
  EXPECT_EQ(port.operations.size(), 1);
  complete_operation(0, {Status::kOk, SeatPage{}});
  wait_for_operations(2);
}

TEST_F(FlowControlTest, RefusesConnectionsAboveTheLimit) {
  start_server({.max_connection_count = 1});
  TestClient client = connect_resp();
  {
    TestClient resp_client(server->loop, server->resp_port);
    resp_client.send_bytes("AUTH " + kClientToken + "\r\nSALE.CLAIM show a\r\n");
    EXPECT_EQ(resp_client.receive_until_closed(),
              "-OVERLOADED too many connections retry_after_ms=50\r\n");
    TestClient http_client = connect_http();
    http_client.send_bytes(encode_http_claim("a"));
    EXPECT_THAT(http_client.receive_until_closed(), StartsWith("HTTP/1.1 429 "));
  }
  EXPECT_TRUE(port.claims.empty());
  connect_resp(kMonitorToken);
  client.close();
  wait_until([&] { return server->clients.get_connection_count() == 0; });
  connect_resp();
}

TEST_F(FlowControlTest, InputWithoutATokenDoesNotExtendTheAuthenticationTimeout) {
  start_server({.authentication_timeout = 100ms, .timeout_check_interval = 10ms});
  TestClient client(server->loop, server->resp_port);
  run_loop();
  wait_until([&] {
    client.send_available("\n");
    return server->clients.get_connection_count() == 0;
  });
}

TEST_F(FlowControlTest, RevokedTokenRestartsTheAuthenticationTimeout) {
  start_server({.authentication_timeout = 300ms, .timeout_check_interval = 10ms});
  TestClient client = connect_http();
  client.send_bytes(encode_http_claim("a"));
  wait_for_claims(1);
  std::filesystem::remove(server->secrets.get_path() / "client.token");
  server->tokens.reload_tokens();
  server->clients.close_revoked_connections();
  run_loop(400ms);
  grant_claim(0, 11);
  EXPECT_THAT(client.receive_until_closed(), StartsWith("HTTP/1.1 20"));
}

TEST_F(FlowControlTest, ClosesIdleConnectionsButNotWaitingOnes) {
  start_server(
      {.authentication_timeout = 300ms, .idle_timeout = 300ms, .timeout_check_interval = 10ms});
  TestClient subscriber = connect_resp();
  subscriber.send_bytes("SUBSCRIBE soldout:show\n");
  complete_operation(0, {Status::kUnknownSale});
  TestClient claimant = connect_resp();
  claimant.send_bytes("SALE.CLAIM show a\n");
  EXPECT_EQ(connect_resp().receive_until_closed(), "");
  EXPECT_EQ(connect_http().receive_until_closed(), "");
  grant_claim(0, 11);
  change_sale(SaleState::kSoldOut);
  EXPECT_EQ(claimant.receive_until("\n"), ":11\r\n");
  EXPECT_THAT(subscriber.receive_until("sold_out"), EndsWith("sold_out"));
}

TEST_F(FlowControlTest, ClosesConnectionThatNeverCompletesItsRequest) {
  start_server({.stall_timeout = 100ms, .timeout_check_interval = 10ms});
  TestClient client = connect_http();
  client.send_bytes("GET / HTTP/1.1\r\n");
  run_loop();
  for (int index = 0; index < 1000 && server->clients.get_connection_count() != 0; ++index) {
    client.send_available("X: y\r\n");
    run_loop(10ms);
  }
  EXPECT_EQ(server->clients.get_connection_count(), 0);
}

}  // namespace
}  // namespace tallytree
