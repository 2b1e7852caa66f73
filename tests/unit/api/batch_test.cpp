#include <fmt/format.h>

#include "api_fixture.h"

namespace tallytree {
namespace {

using testing::EndsWith;
using testing::MatchesRegex;
using testing::StartsWith;
using BatchTest = ApiTest;

Bytes encode_batch(std::string_view action, std::string_view body) {
  return encode_request(fmt::format("POST /v1/sales/show/batch/{}", action), kClientToken, "",
                        body);
}

Bytes encode_many_sales_batch(std::string_view action, std::string_view body) {
  return encode_request(fmt::format("POST /v1/batch/{}", action), kClientToken, "", body);
}

ClaimResult create_grant(SeatCount seat, std::uint32_t hold_seconds = 0) {
  return {.status = Status::kGranted,
          .quantity = 2,
          .seat = seat,
          .delivery = {.delivery_id = seat},
          .hold_seconds = hold_seconds};
}

Bytes format_keys(std::size_t count, std::size_t key_size) {
  return fmt::format(R"({{"keys":["{}"]}})",
                     fmt::join(std::vector(count, Bytes(key_size, 'k')), R"(",")"));
}

TEST_F(BatchTest, HttpReplyKeepsTheOrderOfKeysAndSharesOutcomes) {
  TestClient client = connect_http();
  client.send_bytes(
      encode_batch("claim", R"({"quantities":[2,1,2.0,1],"keys":["a","\"b\u0041c","\\","d"]})"));
  refuse_claim(3, Status::kOverloaded);
  grant_claim(2, 13);
  refuse_claim(1, Status::kSoldOut);
  grant_claim(0, 11);
  EXPECT_EQ(port.claims[1].key + port.claims[2].key, "\"bAc\\");
  EXPECT_THAT(
      client.receive_until("}\n"),
      EndsWith(R"({"sale":"show","results":[[0,11],[1],[0,13],[2]],"outcomes":[)"
               R"({"code":"granted","quantity":2,"granted_at":"2027-01-15T08:00:00.000123Z"},)"
               R"({"code":"sold_out"},{"code":"overloaded","retry_after_ms":50}]})"
               "\n"));
  EXPECT_EQ(port.reports, (Reports{{11, true}, {13, true}}));
}

TEST_F(BatchTest, OffersToOnePositionOfTwoSalesKeepTheirOwnSeats) {
  TestClient client = connect_http();
  client.send_bytes(encode_many_sales_batch("lookup", R"({"keys":["a","b"],"sales":["x","y"]})"));
  ClaimState offer{.status = HoldStatus::kOffered, .quantity = 1};
  offer.position = 3;
  for (const SeatCount index : {0, 1}) {
    offer.seats = {SeatNumber(7 + index)};
    complete_operation(index, {Status::kOk, offer});
  }
  EXPECT_THAT(client.receive_until("}\n"),
              testing::ContainsRegex(R"(\[0,3],\[1,3].*"seats":\[7].*"seats":\[8])"));
}

TEST_F(BatchTest, HttpBatchNamesASaleForEachKeyAndSharesOutcomesBetweenSales) {
  TestClient client = connect_http();
  client.send_bytes(encode_many_sales_batch(
      "claim", R"({"keys":["a","a","b"],"sales":["x","\u0079","z"],"quantities":[2,1,2]})"));
  grant_claim(2, 7);
  refuse_claim(1, Status::kUnknownSale);
  grant_claim(0, 11);
  EXPECT_EQ(port.claims[0].sale + port.claims[1].sale + port.claims[2].sale, "xyz");
  EXPECT_THAT(
      client.receive_until("}\n"),
      EndsWith("\r\n"
               R"({"results":[[0,11],[1],[0,7]],"outcomes":[)"
               R"({"code":"granted","quantity":2,"granted_at":"2027-01-15T08:00:00.000123Z"},)"
               R"({"code":"unknown_sale"}]})"
               "\n"));
}

TEST_F(BatchTest, RespDocumentsNameTheSalesOfTheirElements) {
  TestClient client = connect_resp();
  client.send_bytes("SALES.MLOOKUP x a y b z c\nSALE.LOOKUP w d\n");
  const OperationResult seat{Status::kGranted, ClaimResult{Status::kGranted, 1, 5}};
  complete_operation(3, seat);
  complete_operation(2, seat);
  complete_operation(1, {Status::kUnknownSale});
  complete_operation(0, seat);
  EXPECT_THAT(client.receive_until("\nw\r\n"),
              MatchesRegex("[*]3\r\n.*\nx\r\n.*NOSALE.*\nz\r\n.*\nw\r\n"));
}

TEST_F(BatchTest, MalformedBatchOfSeveralSalesSubmitsNoElement) {
  TestClient client = connect_http();
  for (const Bytes& request :
       {encode_many_sales_batch("claim", R"({"keys":["a"]})"),
        encode_many_sales_batch("claim", R"({"sales":["x"]})"),
        encode_many_sales_batch("claim", R"({"keys":["a"],"sales":"x"})"),
        encode_many_sales_batch("claim", R"({"keys":["a"],"sales":[1]})"),
        encode_many_sales_batch("claim", R"({"keys":["a"],"sales":["x","y"]})"),
        encode_many_sales_batch("lookup", R"({"keys":["a","b"],"sales":["x"]})"),
        encode_many_sales_batch("release", R"({"keys":["a","b"],"sales":["x","y/z"]})"),
        encode_many_sales_batch("confirm", R"({"keys":["a"],"sales":["x"]})"),
        encode_batch("claim", R"({"keys":["a"],"sales":["x"]})")}) {
    client.send_bytes(request);
    EXPECT_THAT(client.receive_until("}\n"), StartsWith("HTTP/1.1 400")) << request;
  }
  TestClient resp_client = connect_resp();
  for (const Bytes& command : std::vector<Bytes>{
           "SALES.MCLAIM x a", "SALES.MCLAIM x a 1 y b", "SALES.MCLAIM x a 1 y/z b 1",
           "SALES.MRELEASE x a y", "SALES.MCONFIRM x a now",
           fmt::format("SALES.MLOOKUP {}",
                       fmt::join(std::vector<Bytes>(kMaxBatchSize + 1, "x a"), " "))}) {
    resp_client.send_bytes(command + "\n");
    EXPECT_THAT(resp_client.receive_until("\n"), StartsWith("-ERR ")) << command;
  }
  EXPECT_TRUE(port.claims.empty() && port.operations.empty());
}

TEST_F(BatchTest, ResultsOfSeveralElementsAreInterleavedInKeyOrder) {
  TestClient client = connect_resp();
  client.send_bytes(
      "SALE.CLAIM show z\nSALE.MCLAIMN show a 2 b 1 c 2 d 1 e 2\nSALE.CLAIM show y\n");
  wait_for_claims(7);
  grant_claim(6, 99);
  server->service.complete_claims(
      port.claims[2].token, 0b101,
      std::array{ClaimResult{Status::kWaitlisted, 1, 7}, ClaimResult{Status::kWaitlisted, 1, 8}});
  server->service.complete_claims(port.claims[1].token, 0b10101,
                                  std::array{create_grant(11), create_grant(13), create_grant(15)});
  grant_claim(0, 1);
  EXPECT_EQ(client.receive_until(":99\r\n"),
            ":1\r\n*5\r\n*2\r\n:11\r\n:2\r\n$12\r\nWAITLISTED 7\r\n"
            "*2\r\n:13\r\n:2\r\n$12\r\nWAITLISTED 8\r\n"
            "*2\r\n:15\r\n:2\r\n:99\r\n");
  EXPECT_EQ(port.reports, (Reports{{1, true}, {11, true}, {13, true}, {15, true}, {99, true}}));
}

TEST_F(BatchTest, PipelinedSingleRequestsShareABatchAndKeepTheirOwnReplies) {
  TestClient client = connect_resp();
  client.send_bytes(
      "SALE.CLAIM x a\nSALE.CLAIM y b\nSALE.CLAIM z c\nSALE.LOOKUP x d\n"
      "SALE.CLAIM x e\nPING\nSALE.CLAIM x f\n");
  wait_for_claims(5);
  EXPECT_THAT(port.batch_sizes, testing::ElementsAre(3, 1, 1, 1));
  EXPECT_EQ(port.claims[0].key + port.claims[1].sale + port.claims[2].key, "ayc");
  server->service.complete_claims(port.claims[0].token, 0b101,
                                  std::array{create_grant(11), create_grant(13)});
  EXPECT_EQ(client.receive_until("\n"), ":11\r\n");
  // The reply of this token has left the queue.
  server->service.complete_claims(port.claims[0].token, 0b10, std::array{create_grant(5)});
  EXPECT_EQ(client.receive_until(":13\r\n"), ":5\r\n:13\r\n");
}

TEST_F(BatchTest, ConfirmationsOfConsecutiveSeatsShareAnOutcome) {
  TestClient client = connect_http();
  client.send_bytes(encode_batch(
      "confirm",
      R"({"keys":["a","b"],"expires_at":["1970-01-01T00:01:00Z","1970-01-01T00:01:00Z"]})"));
  wait_for_operations(2);
  server->service.complete_confirmations(port.operations[0].token, 0b11,
                                         std::array{create_grant(11, 60), create_grant(13, 60)});
  EXPECT_THAT(client.receive_until("}\n"),
              EndsWith(R"("results":[[0,11],[0,13]],"outcomes":[{"code":"ok","number":"seat",)"
                       R"("quantity":2,"granted_at":"1970-01-01T00:00:00.000000Z",)"
                       R"("status":"confirmed","offered_at":null,)"
                       R"("expires_at":"1970-01-01T00:01:00.000000Z","returned_at":null}]})"
                       "\n"));
  EXPECT_TRUE(port.reports.empty());
}

TEST_F(BatchTest, MalformedBatchSubmitsNoElement) {
  TestClient client = connect_http();
  const std::vector<std::pair<Bytes, Bytes>> requests = {
      {"claim", ""},
      {"claim", "{}"},
      {"claim", R"(["a"])"},
      {"claim", R"({"keys":[]})"},
      {"claim", R"({"keys":"a"})"},
      {"claim", R"({"keys":["a",""]})"},
      {"claim", R"({"keys":["a",1]})"},
      {"claim", R"({"keys":["a",["b"]]})"},
      {"claim", R"({"keys":["a",{}]})"},
      {"claim", R"({"keys":["a"]}x)"},
      {"claim", R"({"keys":["a"],"keys":["b"]})"},
      {"claim", R"({"keys":["a"],"quantities":[1,1]})"},
      {"claim", R"({"keys":["a"],"quantities":[1.5]})"},
      {"claim", R"({"keys":["a"],"quantities":[null]})"},
      {"claim", format_keys(kMaxBatchSize + 1, 1)},
      {"confirm", R"({"keys":["a"]})"},
      {"confirm", R"({"keys":["a"],"expires_at":["now"]})"},
      {"release", R"({"keys":["a"],"quantities":[1]})"}};
  for (const auto& [action, body] : requests) {
    client.send_bytes(encode_batch(action, body));
    EXPECT_THAT(client.receive_until("}\n"), StartsWith("HTTP/1.1 400")) << body;
  }
  TestClient resp_client = connect_resp();
  for (const Bytes& command :
       std::vector<Bytes>{"SALE.MCLAIM show", "SALE.MCLAIM show a ''", "SALE.MCLAIMN show a 1 b",
                          "SALE.MCLAIMN show a 1 b 0", "SALE.MCONFIRM show a now",
                          fmt::format("SALE.MLOOKUP show {}",
                                      fmt::join(std::vector(kMaxBatchSize + 1, 1), " "))}) {
    resp_client.send_bytes(command + "\n");
    EXPECT_THAT(resp_client.receive_until("\n"), StartsWith("-ERR ")) << command;
  }
  EXPECT_TRUE(port.claims.empty() && port.operations.empty());
}

TEST_F(BatchTest, InFlightLimitCountsElements) {
  start_server({.request_memory_percent = 0, .min_in_flight_count = kMaxBatchSize});
  TestClient client = connect_http();
  client.send_bytes(encode_batch("claim", format_keys(kMaxBatchSize, kMaxKeySize)) +
                    encode_http_claim("a"));
  wait_for_claims(kMaxBatchSize);
  run_loop();
  EXPECT_EQ(port.claims.size(), kMaxBatchSize);
}

TEST_F(BatchTest, FirstGrantStartsTheTimeoutOfItsBatchAndOfEarlierOnes) {
  start_server({.stalled_shard_timeout = 20ms});
  port.is_stalled = true;
  TestClient client = connect_resp();
  client.send_bytes("SALE.MCLAIM show a\nSALE.MCLAIM show b c\nSALE.MCLAIM show d\n");
  wait_for_claims(4);
  run_loop(50ms);
  EXPECT_EQ(client.receive_available(), "");
  grant_claim(2, 11);
  EXPECT_THAT(client.receive_until(":11\r\n"),
              MatchesRegex(
                  "[*]1\r\n[$]55\r\nTRYAGAIN[^\r]*\r\n[*]2\r\n[$]55\r\nTRYAGAIN[^\r]*\r\n:11\r\n"));
  EXPECT_FALSE(server->service.is_claim_awaited(port.claims[1].token));
  grant_claim(1, 12);
  grant_claim(3, 13);
  EXPECT_EQ(client.receive_until(":13\r\n"), "*1\r\n:13\r\n");
  EXPECT_EQ(port.reports, (Reports{{11, true}, {12, false}, {13, true}}));
}

TEST_F(BatchTest, BusyShardFailsNoKeyUntilItStalls) {
  start_server({.stalled_shard_timeout = 20ms});
  TestClient client = connect_resp();
  client.send_bytes("SALE.MCLAIM show a b c\n");
  grant_claim(0, 11);
  run_loop(60ms);
  grant_claim(1, 12);
  port.is_stalled = true;
  EXPECT_THAT(client.receive_until("TRYAGAIN"),
              MatchesRegex("[*]3\r\n:11\r\n:12\r\n[$]55\r\nTRYAGAIN.*"));
}

TEST_F(BatchTest, TimeoutOfABatchDoesNotFailAnEarlierRead) {
  start_server({.stalled_shard_timeout = 20ms});
  port.is_stalled = true;
  TestClient client = connect_resp();
  client.send_bytes("SALE.GET show\nSALE.MLOOKUP show a b\n");
  complete_operation(1, {Status::kGranted, ClaimResult{Status::kGranted, 1, 5}});
  run_loop(50ms);
  complete_operation(0, {Status::kUnknownSale});
  EXPECT_THAT(client.receive_until("\nTRYAGAIN"), MatchesRegex("-NOSALE.*seat\r\n:5.*TRYAGAIN"));
}

TEST_F(BatchTest, ClientThatLeavesMakesEverySeatAGap) {
  start_server({.stalled_shard_timeout = 1h});
  TestClient client = connect_resp();
  client.send_bytes("SALE.MCLAIM show a b\n");
  grant_claim(0, 11);
  client.close();
  wait_until([&] { return server->clients.get_connection_count() == 0; });
  grant_claim(1, 12);
  EXPECT_EQ(port.reports, (Reports{{11, false}, {12, false}}));
  EXPECT_EQ(server->clients.get_in_flight_count(), 0);
}

}  // namespace
}  // namespace tallytree
