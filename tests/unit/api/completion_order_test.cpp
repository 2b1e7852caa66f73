// Prefer: incremental, and CLIENT UNORDERED.
#include <fmt/format.h>

#include "api_fixture.h"

namespace tallytree {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::MatchesRegex;
using testing::Not;
using testing::StartsWith;

constexpr ByteView kLastChunk = "\r\n0\r\n\r\n";

Bytes encode_incremental_batch(std::string_view action = "claim") {
  return encode_request(fmt::format("POST /v1/batch/{}", action), kClientToken,
                        "Prefer: incremental\r\n",
                        R"({"sales":["x","y","z"],"keys":["a","b","c"]})");
}

Bytes encode_chunk(ByteView line) { return fmt::format("00{:x}\r\n{}\n", line.size() + 1, line); }

class IncrementalBatchTest : public ApiTest {
 protected:
  // Returns a connection that has received the seat 12 of the second of three keys.
  TestClient receive_first_part() {
    TestClient client = connect_http();
    client.send_bytes(encode_incremental_batch());
    wait_for_claims(3);
    grant_claim(1, 12);
    first_part = client.receive_until("}\n\r\n");
    return client;
  }

  Bytes first_part;
};

TEST_F(IncrementalBatchTest, SendsAndAcknowledgesEachResultOnce) {
  TestClient client = receive_first_part();
  EXPECT_THAT(first_part,
              AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("Transfer-Encoding: chunked\r\n"),
                    HasSubstr(encode_chunk(
                        R"({"indexes":[1],"results":[[0,12]],"outcomes":[{"code":"granted",)"
                        R"("quantity":1,"granted_at":"2027-01-15T08:00:00.000123Z"}]})"))));
  EXPECT_EQ(port.reports, (Reports{{12, true}}));
  grant_claim(2, 13);
  refuse_claim(0, Status::kSoldOut);
  EXPECT_THAT(client.receive_until(kLastChunk),
              AllOf(StartsWith("00"), HasSubstr(R"({"indexes":[0,2],"results":[[0],[1,13]],)")));
  EXPECT_EQ(port.reports, (Reports{{12, true}, {13, true}}));
}

TEST_F(IncrementalBatchTest, SendsEachResultWithoutASeatOnce) {
  TestClient client = connect_http();
  client.send_bytes(encode_incremental_batch("lookup"));
  for (const std::size_t index : {2, 0, 1}) {
    complete_operation(index, {Status::kNoSeat});
    EXPECT_THAT(client.receive_until("}\n\r\n"),
                HasSubstr(fmt::format(R"({{"indexes":[{}],)", index)));
  }
}

TEST_F(IncrementalBatchTest, ReplyThatIsCompleteAtOnceHasTheUsualForm) {
  TestClient client = connect_http();
  client.send_bytes(encode_http_claim("first") + encode_incremental_batch());
  grant_claim(2, 12);
  run_loop();
  EXPECT_EQ(client.receive_available(), "");
  for (const std::size_t index : {0, 1, 3}) {
    refuse_claim(index, Status::kSoldOut);
  }
  EXPECT_THAT(client.receive_until("]}\n"),
              AllOf(StartsWith("HTTP/1.1 410"), Not(HasSubstr("chunked")),
                    HasSubstr(R"({"results":[[0],[1,12],[0]],)")));
}

TEST_F(IncrementalBatchTest, Http10GetsTheUsualForm) {
  TestClient client = connect_http();
  Bytes request = encode_incremental_batch();
  client.send_bytes(request.replace(request.find("HTTP/1.1"), 8, "HTTP/1.0"));
  grant_claim(1, 12);
  run_loop();
  EXPECT_EQ(client.receive_available(), "");
}

TEST_F(IncrementalBatchTest, CloseLeavesGapsOnlyForUnwrittenResults) {
  TestClient client = receive_first_part();
  client.close();
  grant_claim(0, 11);
  wait_until([&] { return server->clients.get_connection_count() == 0; });
  grant_claim(2, 13);
  EXPECT_EQ(port.reports, (Reports{{12, true}, {11, false}, {13, false}}));
}

TEST_F(IncrementalBatchTest, HalfCloseBetweenPartsKeepsTheChunksValid) {
  TestClient client = receive_first_part();
  client.shut_down_output();
  run_loop();
  grant_claim(0, 11);
  grant_claim(2, 13);
  const Bytes rest = client.receive_until_closed();
  const std::size_t begin_index = rest.find('{');
  EXPECT_EQ(rest, encode_chunk(rest.substr(begin_index, rest.rfind('}') + 1 - begin_index)) +
                      Bytes(kLastChunk));
  EXPECT_EQ(port.reports, (Reports{{12, true}, {11, true}, {13, true}}));
}

TEST_F(IncrementalBatchTest, DrainBetweenPartsAnnouncesTheCloseInTheNextReply) {
  start_server({.drain_idle_timeout = 1h});
  TestClient client = receive_first_part();
  server->clients.begin_drain();
  grant_claim(0, 11);
  grant_claim(2, 13);
  EXPECT_THAT(client.receive_until(kLastChunk), StartsWith("00"));
  client.send_bytes(encode_incremental_batch());
  grant_claim(3, 14);
  EXPECT_THAT(client.receive_until("}\n\r\n"), HasSubstr("Connection: close\r\n"));
  grant_claim(4, 15);
  grant_claim(5, 16);
  EXPECT_THAT(client.receive_until_closed(), AllOf(StartsWith("00"), EndsWith(kLastChunk)));
}

class UnorderedRespTest : public ApiTest {
 protected:
  TestClient connect_unordered() {
    TestClient client = connect_resp();
    client.send_bytes("CLIENT UNORDERED\n");
    EXPECT_EQ(client.receive_until("\n"), "+OK\r\n");
    return client;
  }
};

TEST_F(UnorderedRespTest, TagsEachReplyWithTheIndexOfItsCommand) {
  TestClient client = connect_unordered();
  client.send_bytes("SALE.CLAIM show a\nSALE.CLAIM show b\nSALE.CLAIM show\nPING\n");
  EXPECT_THAT(client.receive_until("PONG\r\n"),
              MatchesRegex("[*]2\r\n:2\r\n-ERR .*\r\n[*]2\r\n:3\r\n[+]PONG\r\n"));
  grant_claim(1, 12);
  EXPECT_EQ(client.receive_until(":12\r\n"), "*2\r\n:1\r\n:12\r\n");
  EXPECT_EQ(port.reports, (Reports{{12, true}}));
  grant_claim(0, 11);
  EXPECT_EQ(client.receive_until(":11\r\n"), "*2\r\n:0\r\n:11\r\n");
  client.send_bytes("QUIT\n");
  EXPECT_EQ(client.receive_until_closed(), "*2\r\n:4\r\n+OK\r\n");
}

TEST_F(UnorderedRespTest, NoTaggedReplyPrecedesTheSettingsReply) {
  TestClient client = connect_resp();
  client.send_bytes("SALE.CLAIM show a\nCLIENT UNORDERED\nSALE.CLAIM show b\n");
  grant_claim(1, 12);
  run_loop();
  grant_claim(0, 11);
  EXPECT_EQ(client.receive_until(":12\r\n"), ":11\r\n+OK\r\n*2\r\n:0\r\n:12\r\n");
}

TEST_F(UnorderedRespTest, KeepsTheOrderOfOneKeyAndTheNamesOfSales) {
  TestClient client = connect_unordered();
  client.send_bytes("SALE.CLAIM show a\nSALE.LOOKUP show a\nSALE.LOOKUP other b\n");
  const OperationResult seat{Status::kGranted, ClaimResult{Status::kGranted, 1, 5}};
  complete_operation(0, seat);
  EXPECT_THAT(client.receive_until("\nother\r\n"), StartsWith("*2\r\n:2\r\n"));
  EXPECT_EQ(port.operations.size(), 1);
  grant_claim(0, 11);
  complete_operation(1, seat);
  EXPECT_THAT(client.receive_until("\nshow\r\n"), HasSubstr("*2\r\n:0\r\n:11\r\n*2\r\n:1\r\n"));
}

TEST_F(UnorderedRespTest, EachRefusalHasItsOwnTag) {
  TestClient client = connect_unordered();
  client.send_bytes("SALE.CLAIM show a\nSALE.CLAIM show b\n");
  refuse_claim(1, Status::kOverloaded);
  client.receive_until("retry_after_ms");
  port.is_overloaded = true;
  client.send_bytes("SALE.CLAIM show c\n");
  refuse_claim(2, Status::kOverloaded);
  EXPECT_THAT(client.receive_until("retry_after_ms"), HasSubstr("*2\r\n:2\r\n-OVERLOADED"));
}

TEST_F(UnorderedRespTest, CloseLeavesGapsOnlyForUnwrittenReplies) {
  TestClient client = connect_unordered();
  client.send_bytes("SALE.CLAIM show a\nSALE.CLAIM show b\nSALE.CLAIM show c\n");
  grant_claim(1, 12);
  client.receive_until(":12\r\n");
  client.close();
  grant_claim(2, 13);
  wait_until([&] { return server->clients.get_connection_count() == 0; });
  EXPECT_EQ(port.reports, (Reports{{12, true}, {13, false}}));
}

TEST_F(UnorderedRespTest, RefusesSubscriptions) {
  TestClient client = connect_unordered();
  client.send_bytes("SUBSCRIBE soldout:show\n");
  EXPECT_THAT(client.receive_until("connections\r\n"), StartsWith("*2\r\n:0\r\n-ERR "));
}

}  // namespace
}  // namespace tallytree
