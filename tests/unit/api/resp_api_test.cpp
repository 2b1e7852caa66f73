#include <fmt/format.h>

#include "api_fixture.h"

namespace tallytree {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using RespApiTest = ApiTest;

constexpr ByteView kSubscribed = "*3\r\n$9\r\nsubscribe\r\n$12\r\nsoldout:show\r\n:1\r\n";
constexpr ByteView kAlarm = "*3\r\n$7\r\nmessage\r\n$12\r\nsoldout:show\r\n$8\r\nsold_out\r\n";

Bytes run_command(TestClient& client, const Bytes& command, ByteView terminator = "\n") {
  client.send_bytes(command + "\r\n");
  return client.receive_until(terminator);
}

Bytes encode_subscription(int first_index, int count) {
  Bytes command = fmt::format("*{}\r\n$9\r\nSUBSCRIBE\r\n", count + 1);
  for (int index = first_index; index < first_index + count; ++index) {
    command += fmt::format("$72\r\nsoldout:{:064}\r\n", index);
  }
  return command;
}

TEST_F(RespApiTest, EncodesEachReplyInTheVersionOfItsRequest) {
  TestClient client = connect_resp();
  client.send_bytes("sale.claim show a\nSALE.CLAIMN show b 2\nHELLO 3\nSALE.CLAIM show c\n");
  for (std::size_t index = 0; index < 3; ++index) {
    refuse_claim(index, Status::kSoldOut);
  }
  EXPECT_EQ(client.receive_until("%7\r\n"), "$-1\r\n*-1\r\n%7\r\n");
  EXPECT_THAT(client.receive_until("*0\r\n"), HasSubstr("proto\r\n:3\r\n"));
  EXPECT_EQ(client.receive_until("\n"), "_\r\n");
}

TEST_F(RespApiTest, MapsEveryClaimRefusal) {
  const std::vector<std::pair<Status, std::string>> cases = {
      {Status::kClosed, "-CLOSED "},         {Status::kVoided, "-VOIDED "},
      {Status::kNotOpen, "-NOTOPEN "},       {Status::kKeyReused, "-KEYREUSED "},
      {Status::kUnknownSale, "-NOSALE "},    {Status::kDataLoss, "-DATALOSS "},
      {Status::kOverloaded, "-OVERLOADED "}, {Status::kUnavailable, "-TRYAGAIN "}};
  TestClient client = connect_resp();
  std::size_t index = 0;
  for (const auto& [status, prefix] : cases) {
    client.send_bytes("SALE.CLAIM show a\n");
    refuse_claim(index++, status);
    EXPECT_THAT(client.receive_until("\n"), StartsWith(prefix));
  }
}

TEST_F(RespApiTest, RequiresTokenAndRole) {
  TestClient client(server->loop, server->resp_port);
  EXPECT_THAT(run_command(client, "SALE.CLAIM show a"), StartsWith("-NOAUTH"));
  EXPECT_THAT(run_command(client, "HELLO 3 AUTH default wrong"), StartsWith("-NOAUTH"));
  EXPECT_THAT(run_command(client, "SUBSCRIBE soldout:show"), StartsWith("-NOAUTH"));
  EXPECT_EQ(run_command(client, "AUTH default " + kMonitorToken), "+OK\r\n");
  EXPECT_THAT(run_command(client, "SALE.CLAIM show a"), StartsWith("-NOPERM"));
  EXPECT_EQ(run_command(client, "AUTH " + kClientToken), "+OK\r\n");
  EXPECT_THAT(run_command(client, "SALE.CREATE show 1"), StartsWith("-NOPERM"));
  EXPECT_TRUE(port.claims.empty() && port.operations.empty());
}

TEST_F(RespApiTest, InvalidCommandsKeepTheConnectionAndNeverReachThePort) {
  TestClient client = connect_resp(kAdminToken);
  for (const char* command :
       {"SALE.CLAIM show", "SALE.CLAIM show a b", "SALE.CLAIM a/b c", "SALE.CLAIM show ''",
        "SALE.CLAIMN show a 0", "SALE.CLAIMN show a 65537", "SALE.GET ..", "SALE.CREATE show -1",
        "SALE.CREATE show 1 MAXQUANTITY", "SALE.CREATE show 1 OPENSAT now",
        "SALE.CREATE show 1 X 1", "SUBSCRIBE soldout:a news", "SELECT 1", "HELLO 3 AUTH",
        "FLUSHALL", "EXEC", "DISCARD"}) {
    EXPECT_THAT(run_command(client, command), StartsWith("-ERR ")) << command;
  }
  EXPECT_THAT(run_command(client, "INCRBY show 1"), HasSubstr("SALE.CLAIM"));
  EXPECT_THAT(run_command(client, "HELLO 4"), StartsWith("-NOPROTO"));
  EXPECT_EQ(run_command(client, "PING"), "+PONG\r\n");
  EXPECT_TRUE(port.claims.empty() && port.operations.empty());
}

TEST_F(RespApiTest, RunsNoCommandOfATransaction) {
  TestClient client = connect_resp();
  client.send_bytes("MULTI\nSALE.CLAIM show a\nGET a\nEXEC\nPING\n");
  EXPECT_THAT(
      client.receive_until("+PONG\r\n"),
      testing::MatchesRegex(".OK\r\n(.QUEUED\r\n){2}.2\r\n(-EXECABORT [^\r]*\r\n){2}.PONG\r\n"));
  client.send_bytes("MULTI\nSALE.CLAIM show a\nDISCARD\nPING\n");
  EXPECT_EQ(client.receive_until("+PONG\r\n"), "+OK\r\n+QUEUED\r\n+OK\r\n+PONG\r\n");
  Bytes long_transaction = "MULTI\n";
  for (int index = 0; index < 1002; ++index) {
    long_transaction += "SALE.CLAIM show a\n";
  }
  client.send_bytes(long_transaction);
  EXPECT_THAT(client.receive_until_closed(), HasSubstr("+QUEUED\r\n-EXECABORT "));
  EXPECT_TRUE(port.claims.empty());
}

TEST_F(RespApiTest, LimitsCommandSizeBeforeAuthentication) {
  TestClient client(server->loop, server->resp_port);
  client.send_bytes("*2\r\n$4\r\nAUTH\r\n$5000\r\n");
  EXPECT_EQ(client.receive_until_closed(), "-ERR Protocol error: command is too large\r\n");
}

TEST_F(RespApiTest, CreatesSaleWithOptions) {
  TestClient client = connect_resp(kAdminToken);
  client.send_bytes("SALE.CREATE show 5 opensat 2027-01-15T08:00:00.000123Z MAXQUANTITY 2\n");
  complete_operation(0, {Status::kCreated, SaleRecord{}});
  EXPECT_EQ(client.receive_until("\n"), "+OK\r\n");
  const auto& operation = std::get<CreateSale>(port.operations[0].operation);
  EXPECT_EQ(operation.settings, (SaleSettings{5, 2, kGrantTime}));
  EXPECT_EQ(operation.actor, "alice");
}

TEST_F(RespApiTest, SendsOneAlarmToEarlyAndLateSubscribers) {
  TestClient early_client = connect_resp();
  early_client.send_bytes("SUBSCRIBE soldout:show\r\n");
  complete_operation(0, {Status::kUnknownSale});
  EXPECT_EQ(early_client.receive_until(":1\r\n"), kSubscribed);
  change_sale(SaleState::kOpen);
  change_sale(SaleState::kSealed);
  run_loop();
  EXPECT_EQ(early_client.receive_available(), "");
  change_sale(SaleState::kSoldOut);
  TestClient late_client = connect_resp();
  EXPECT_EQ(run_command(late_client, "SUBSCRIBE soldout:show", ":1\r\n"), kSubscribed);
  change_sale(SaleState::kDeleted);
  run_loop();
  EXPECT_EQ(early_client.receive_available(), kAlarm);
  EXPECT_EQ(late_client.receive_available(), kAlarm);
}

TEST_F(RespApiTest, UnsubscribeLeavesSubscribedMode) {
  TestClient client = connect_resp();
  client.send_bytes("SUBSCRIBE soldout:show\r\n");
  complete_operation(0, {Status::kUnknownSale});
  client.receive_until(":1\r\n");
  EXPECT_EQ(run_command(client, "PUNSUBSCRIBE", ":1\r\n"),
            "*3\r\n$12\r\npunsubscribe\r\n$-1\r\n:1\r\n");
  EXPECT_EQ(run_command(client, "SUNSUBSCRIBE a", ":0\r\n"),
            "*3\r\n$12\r\nsunsubscribe\r\n$1\r\na\r\n:0\r\n");
  EXPECT_THAT(run_command(client, "SALE.CLAIM show a"), StartsWith("-ERR"));
  EXPECT_EQ(run_command(client, "PING", "\r\n\r\n"), "*2\r\n$4\r\npong\r\n$0\r\n\r\n");
  EXPECT_THAT(run_command(client, "UNSUBSCRIBE", ":0\r\n"), HasSubstr("soldout:show"));
  change_sale(SaleState::kSoldOut);
  run_loop();
  EXPECT_EQ(run_command(client, "PING"), "+PONG\r\n");
}

TEST_F(RespApiTest, ClosesASubscriptionThatTheRootDoesNotConfirm) {
  change_sale(SaleState::kOpen);
  TestClient client = connect_resp();
  client.send_bytes("SUBSCRIBE soldout:show\r\n");
  complete_operation(0, {Status::kUnavailable});
  EXPECT_EQ(client.receive_until_closed(), "");
}

TEST_F(RespApiTest, ConfirmsPipelinedSubscriptionsConcurrentlyUpToTheFirstFailure) {
  TestClient client = connect_resp();
  client.send_bytes("SUBSCRIBE soldout:show\nSUBSCRIBE soldout:b\nSUBSCRIBE soldout:c\n");
  complete_operation(2, {Status::kUnknownSale});
  complete_operation(1, {Status::kUnavailable});
  run_loop();
  EXPECT_EQ(client.receive_available(), "");
  complete_operation(0, {Status::kUnknownSale});
  EXPECT_EQ(client.receive_until_closed(), kSubscribed);
}

TEST_F(RespApiTest, AcceptsTenThousandChannels) {
  TestClient client = connect_resp();
  client.send_bytes(encode_subscription(0, 10'000) + encode_subscription(10'000, 1));
  complete_operation(0, {Status::kUnknownSale});
  client.receive_until(":10000\r\n");
  complete_operation(1, {Status::kUnknownSale});
  EXPECT_EQ(client.receive_until("\n"), "-ERR the limit is 10000 channels per connection\r\n");
}

TEST_F(RespApiTest, RevocationEndsOnlyThatTokensConnectionsAfterTheirReplies) {
  TestClient admin_client = connect_resp(kAdminToken);
  TestClient client = connect_resp();
  client.send_bytes("SALE.CLAIM show a\n");
  wait_for_claims(1);
  std::filesystem::remove(server->secrets.get_path() / "client.token");
  server->tokens.reload_tokens();
  server->clients.close_revoked_connections();
  client.send_bytes("SALE.CLAIM show b\n");
  grant_claim(0, 11);
  EXPECT_EQ(client.receive_until_closed(), ":11\r\n");
  EXPECT_EQ(run_command(admin_client, "PING"), "+PONG\r\n");
  EXPECT_EQ(port.claims.size(), 1);
}

}  // namespace
}  // namespace tallytree
