#include "api_fixture.h"

namespace tallytree {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

auto is_problem(int status, const std::string& code) {
  return AllOf(StartsWith("HTTP/1.1 " + std::to_string(status)),
               HasSubstr("Content-Type: application/problem+json\r\n"),
               HasSubstr(R"("code":")" + code + "\""));
}

class HttpApiTest : public ApiTest {
 protected:
  Bytes send_request(const Bytes& request) {
    TestClient client = connect_http();
    client.send_bytes(request);
    return client.receive_until("}\n");
  }

  // Returns the response to an admin request whose operation ends with `result`.
  Bytes run_operation(std::string_view start, const OperationResult& result, ByteView body = "") {
    port.operations.clear();
    TestClient client = connect_http();
    client.send_bytes(encode_request(start, kAdminToken, "", body));
    complete_operation(0, result);
    return client.receive_until("}\n");
  }

  TestClient open_event_stream(std::string_view headers = "") {
    TestClient client = connect_http();
    client.send_bytes(encode_request("GET /v1/sales/show/events", kClientToken, headers));
    return client;
  }

  TestClient open_confirmed_event_stream() {
    TestClient client = open_event_stream();
    complete_operation(0, {Status::kOk, port.sales.at("show")});
    return client;
  }

  template <class T>
  const T& get_operation() const {
    return std::get<T>(port.operations.at(0).operation);
  }
};

TEST_F(HttpApiTest, ClaimsWithQuotedKeyAndQuantity) {
  TestClient client = connect_http();
  client.send_bytes(encode_request("POST /v1/sales/a%3Ab/claims", kClientToken,
                                   "Idempotency-Key: \"k \\\"\\\\\"\r\n", R"({"quantity": 4})"));
  grant_claim(0, 11);
  EXPECT_EQ(port.claims[0].key, "k \"\\");
  EXPECT_THAT(client.receive_until("}\n"), EndsWith("Content-Length: 81\r\n\r\n"
                                                    R"({"sale":"a:b","seat":11,"quantity":4,)"
                                                    R"("granted_at":"2027-01-15T08:00:00.000123Z"})"
                                                    "\n"));
}

TEST_F(HttpApiTest, IgnoresParametersOfAQuotedKeyOnly) {
  TestClient client = connect_http();
  for (const std::string value : {R"("k";attempt=2)", "k;attempt=2"}) {
    client.send_bytes(encode_request("POST /v1/sales/a/claims", kClientToken,
                                     "Idempotency-Key: " + value + "\r\n"));
  }
  grant_claim(1, 11);
  EXPECT_EQ(port.claims[0].key, "k");
  EXPECT_EQ(port.claims[1].key, "k;attempt=2");
}

TEST_F(HttpApiTest, MapsEveryClaimRefusal) {
  const std::vector<std::tuple<Status, int, std::string>> cases = {
      {Status::kSoldOut, 410, "sold_out"},
      {Status::kClosed, 410, "closed"},
      {Status::kVoided, 410, "voided"},
      {Status::kNotOpen, 409, "not_open"},
      {Status::kKeyReused, 422, "key_reused"},
      {Status::kUnknownSale, 404, "unknown_sale"},
      {Status::kDataLoss, 500, "data_loss"},
      {Status::kOverloaded, 429, "overloaded"},
      {Status::kUnavailable, 503, "unavailable"},
      {Status::kInvalidQuantity, 400, "invalid_request"}};
  TestClient client = connect_http();
  std::size_t index = 0;
  for (const auto& [status, http_status, code] : cases) {
    client.send_bytes(encode_http_claim("a"));
    refuse_claim(index++, status);
    EXPECT_THAT(client.receive_until("}\n"), is_problem(http_status, code));
  }
  EXPECT_EQ(port.reports, Reports{});
}

TEST_F(HttpApiTest, InvalidRequestsNeverReachThePort) {
  std::vector<Bytes> requests = {
      encode_request("POST /v1/sales/show/claims", kClientToken),
      encode_request("POST /v1/sales/show/claims?quantity=2", kClientToken,
                     "Idempotency-Key: a\r\n"),
      encode_request("GET /v1/sales/a%20b", kClientToken),
      encode_request("GET /v1/sales/show/claims/%2", kClientToken),
      encode_request("GET /v1/sales/show/claims/%00", kClientToken),
      encode_request("POST /v1/sales/show/pause", kAdminToken, "", R"({"until":1})")};
  for (const Bytes& key :
       {Bytes(), Bytes(".."), Bytes(256, 'k'), Bytes("\"a"), Bytes("\xC3\xA9")}) {
    requests.push_back(encode_http_claim(key));
  }
  for (const char* body :
       {"", "[]", "{", R"({"capacity":0})", R"({"capacity":1.5})", R"({"capacity":"1"})",
        R"({"capacity":2000000001})", R"({"capacity":1,"x":1})",
        R"({"capacity":1,"opens_at":"soon"})", R"({"capacity":1,"max_quantity":65537})"}) {
    requests.push_back(encode_request("PUT /v1/sales/show", kAdminToken, "", body));
  }
  for (const Bytes query : {"limit=0", "limit=100001", "after=-1", "gaps=1", "x=1"}) {
    requests.push_back(encode_request("GET /v1/sales/show/seats?" + query, kAdminToken));
  }
  for (const Bytes& request : requests) {
    EXPECT_THAT(send_request(request), is_problem(400, "invalid_request")) << request;
  }
  EXPECT_TRUE(port.claims.empty() && port.operations.empty());
}

TEST_F(HttpApiTest, ChecksTheTokenOfEveryRequestOnAConnection) {
  TestClient client = connect_http();
  const Bytes start = "POST /v1/sales/show/claims";
  client.send_bytes(encode_http_claim("a"));
  grant_claim(0, 11);
  client.receive_until("}\n");
  client.send_bytes(
      encode_request(start, Bytes(kClientToken.size(), 'x'), "Idempotency-Key: a\r\n") + start +
      " HTTP/1.1\r\nHost: test\r\nIdempotency-Key: a\r\n\r\n" +
      encode_request(start, kMonitorToken, "Idempotency-Key: a\r\n"));
  EXPECT_THAT(client.receive_until("}\n"), is_problem(401, "unauthorized"));
  EXPECT_THAT(client.receive_until("}\n"), is_problem(401, "unauthorized"));
  EXPECT_THAT(client.receive_until("}\n"), is_problem(403, "forbidden"));
  EXPECT_EQ(port.claims.size(), 1);
}

TEST_F(HttpApiTest, DistinguishesUnknownPathFromWrongMethod) {
  EXPECT_THAT(send_request(encode_request("GET /v1/sales/a/b", "")), is_problem(404, "not_found"));
  EXPECT_THAT(send_request(encode_request("POST /v1/sales/a", "")),
              AllOf(is_problem(405, "method_not_allowed"),
                    HasSubstr("Allow: GET, HEAD, PUT, PATCH, DELETE\r\n")));
}

TEST_F(HttpApiTest, PassesSettingsAndActor) {
  const SaleRecord record{7, 1, "show", {5, 2, kGrantTime}, SaleState::kScheduled};
  EXPECT_THAT(
      run_operation(
          "PUT /v1/sales/show", {Status::kCreated, record},
          R"({"capacity":5,"max_quantity":2,"opens_at":"2027-01-15T09:00:00.000123+01:00"})"),
      AllOf(
          StartsWith("HTTP/1.1 201"),
          HasSubstr(
              R"({"sale":"show","sale_id":7,"state":"scheduled","capacity":5,)"
              R"("max_quantity":2,"first_seat":1,"shard_count":0,"opens_at":"2027-01-15T08:00:00.000123Z","closes_at":null})")));
  EXPECT_EQ(get_operation<CreateSale>().settings, record.settings);
  EXPECT_EQ(get_operation<CreateSale>().actor, "alice");
}

TEST_F(HttpApiTest, DerivesCountAndRemaining) {
  EXPECT_THAT(
      run_operation("GET /v1/sales/show",
                    {Status::kOk, SaleReading{7, SaleState::kSealed, {100}, 60, 3, 2}}),
      HasSubstr(
          R"({"sale":"show","sale_id":7,"state":"open","capacity":100,"count":57,)"
          R"("granted":60,"gaps":3,"unconfirmed":2,"remaining":40,)"
          R"("max_quantity":1,"first_seat":1,"voided":0,"shard_count":0,"opens_at":null,"closes_at":null})"));
}

TEST_F(HttpApiTest, DecodesKeyInPath) {
  EXPECT_THAT(run_operation("GET /v1/sales/show/claims/a%2fb+%25", {Status::kNoSeatFinal}),
              AllOf(is_problem(404, "no_seat"), HasSubstr(R"("final":true)")));
  EXPECT_EQ(get_operation<LookUpKey>().key, "a/b+%");
}

TEST_F(HttpApiTest, ListsSeats) {
  const SeatPage page{{{6, "a\"", kGrantTime, DeliveryState::kGap, true}}, 6};
  EXPECT_THAT(
      run_operation("GET /v1/sales/show/seats?after=5&limit=1&gaps=true", {Status::kOk, page}),
      HasSubstr(R"({"seats":[{"seat":6,"key":"a\"","granted_at":"2027-01-15T08:00:00.000123Z",)"
                R"("delivery":"gap","voided":true,"voided_at":null}],"next_after":6})"));
  const auto& operation = get_operation<ListSeats>();
  EXPECT_TRUE(operation.after == 5 && operation.limit == 1 && operation.is_gaps_only);
}

TEST_F(HttpApiTest, SendsContinueAfterEarlierReplies) {
  TestClient client = connect_http();
  const Bytes request = encode_request("POST /v1/sales/show/claims", kClientToken,
                                       "Idempotency-Key: b\r\nExpect: 100-continue\r\n", "{}");
  client.send_bytes(encode_http_claim("a") + request.substr(0, request.size() - 2));
  grant_claim(0, 11);
  EXPECT_THAT(client.receive_until("}\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(client.receive_until("\r\n\r\n"), "HTTP/1.1 100 Continue\r\n\r\n");
  client.send_bytes("{}");
  wait_for_claims(2);
}

TEST_F(HttpApiTest, AnswersEarlierRequestsBeforeClosingOnMalformedOne) {
  TestClient client = connect_http();
  client.send_bytes(encode_http_claim("a") + "\x01\r\n\r\n" + encode_http_claim("b"));
  grant_claim(0, 11);
  EXPECT_THAT(client.receive_until("}\n"), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(client.receive_until_closed(), is_problem(400, "invalid_request"));
  EXPECT_EQ(port.claims.size(), 1);
}

TEST_F(HttpApiTest, StreamsEachVisibleChangeOnce) {
  change_sale(SaleState::kScheduled);
  TestClient client = open_confirmed_event_stream();
  client.receive_until(": state scheduled\n\nid: 1\n\n\r\n");
  for (const SaleState state : {SaleState::kScheduled, SaleState::kOpen, SaleState::kSealed,
                                SaleState::kSoldOut, SaleState::kSoldOut, SaleState::kDeleted}) {
    change_sale(state);
  }
  EXPECT_EQ(
      client.receive_until_closed(),
      "3e\r\nevent: open\ndata: {\"sale\":\"show\",\"sale_id\":7,\"state\":\"open\"}\n\n\r\n"
      "46\r\nevent: sold_out\ndata: "
      "{\"sale\":\"show\",\"sale_id\":7,\"state\":\"sold_out\"}\n\n\r\n"
      "49\r\nevent: deleted\ndata: {\"sale\":\"show\",\"sale_id\":7,\"state\":\"deleted\"}\n\n"
      "id:\n\n\r\n"
      "0\r\n\r\n");
}

TEST_F(HttpApiTest, PauseOfHoldsShowsNoCloseBeforeTheAlarm) {
  change_sale(SaleState::kOpen);
  TestClient client = open_confirmed_event_stream();
  client.receive_until(": state open\n\nid: 1\n\n\r\n");
  port.sales["show"].has_granted_last_seat = true;
  port.sales["show"].paused_at = 1;
  change_sale(SaleState::kClosed);
  EXPECT_THAT(client.receive_until("}\n"),
              AllOf(HasSubstr("event: holds_paused"), HasSubstr(R"("state":"open")")));
}

TEST_F(HttpApiTest, PausedSaleDoesNotOpenBetweenItsLastSeatAndTheAlarm) {
  change_sale(SaleState::kPaused);
  TestClient client = open_confirmed_event_stream();
  client.receive_until(": state paused\n\nid: 1\n\n\r\n");
  port.sales["show"].has_granted_last_seat = true;
  port.sales["show"].paused_at = 1;
  change_sale(SaleState::kSealed);
  port.sales["show"].has_alarm_fired = true;
  change_sale(SaleState::kSoldOut);
  EXPECT_THAT(client.receive_until("}\n"), HasSubstr("event: sold_out"));
  EXPECT_THAT(client.receive_until("}\n"),
              AllOf(HasSubstr("event: holds_paused"), HasSubstr(R"("state":"sold_out")")));
}

TEST_F(HttpApiTest, AnnouncesAlarmWhoseStateWasSkipped) {
  change_sale(SaleState::kOpen);
  TestClient client = open_confirmed_event_stream();
  EXPECT_THAT(client.receive_until(": state open\n\nid: 1\n\n\r\n"), Not(HasSubstr("event:")));
  port.sales["show"].has_alarm_fired = true;
  change_sale(SaleState::kDeleted);
  EXPECT_THAT(client.receive_until("event: deleted"), HasSubstr("event: sold_out\n"));
}

TEST_F(HttpApiTest, ResolvesUnknownSaleBeforeStreaming) {
  TestClient refused_client = open_event_stream("Connection: close\r\n");
  complete_operation(0, {Status::kUnknownSale});
  EXPECT_THAT(refused_client.receive_until_closed(), is_problem(404, "unknown_sale"));

  TestClient client = open_event_stream("Connection: close\r\n");
  wait_for_operations(2);
  change_sale(SaleState::kSoldOut);
  complete_operation(1, {Status::kOk, SaleRecord{.id = 7, .name = "show"}});
  EXPECT_THAT(client.receive_until("event: sold_out\n"), HasSubstr("text/event-stream"));
  change_sale(SaleState::kDeleted);
  EXPECT_THAT(client.receive_until_closed(),
              AllOf(HasSubstr("event: deleted"), Not(HasSubstr("event: sold_out"))));
}

TEST_F(HttpApiTest, RevocationEndsEventStreamAndRefusesRequests) {
  change_sale(SaleState::kOpen);
  TestClient stream = open_confirmed_event_stream();
  stream.receive_until(": state open\n\nid: 1\n\n\r\n");
  TestClient client = connect_http();
  client.send_bytes(encode_http_claim("a"));
  grant_claim(0, 11);
  client.receive_until("}\n");

  std::filesystem::remove(server->secrets.get_path() / "client.token");
  server->tokens.reload_tokens();
  server->clients.close_revoked_connections();
  EXPECT_EQ(stream.receive_until_closed(), "0\r\n\r\n");
  client.send_bytes(encode_http_claim("b"));
  EXPECT_THAT(client.receive_until("}\n"), is_problem(401, "unauthorized"));
}

TEST_F(HttpApiTest, ReleasesEventStreamOfClosedClient) {
  change_sale(SaleState::kOpen);
  TestClient client = open_confirmed_event_stream();
  client.receive_until(": state open\n\nid: 1\n\n\r\n");
  client.close();
  wait_until([&] { return server->clients.get_connection_count() == 0; });
  change_sale(SaleState::kSoldOut);
  run_loop();
}

}  // namespace
}  // namespace tallytree
