#include <fmt/format.h>

#include "api_fixture.h"
#include "support/customer_tokens.h"

namespace tallytree {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

std::string create_token(std::string_view customer, std::string_view tour = "world") {
  return sign_token(fmt::format(R"({{"sub":"{}","aud":"{}","exp":9e9}})", customer, tour));
}

Bytes encode_claim(std::string_view token, std::string_view key, std::string_view sale = "floor",
                   std::string_view headers = "") {
  return encode_request(fmt::format("POST /v1/sales/{}/claims", sale), token,
                        fmt::format("Idempotency-Key: {}\r\n{}", key, headers));
}

class CustomerTest : public ApiTest {
 protected:
  CustomerTest() {
    start_server_with_key({});
    port.tours["world"].settings.max_per_customer = 4;
    port.tours["unlimited"] = {};
    add_sale("floor", "world", 60);
    // A waitlist alone does not make an unpaid seat return.
    add_sale("final", "world", 0).settings.waitlist_capacity = 10;
    add_sale("other", "unlimited", 60);
    add_sale("plain", "", 60);
    add_sale("deleted", "world", 60).state = SaleState::kDeleted;
  }

  void start_server_with_key(const ClientLimits& limits) {
    start_server(limits);
    server->http_server.get_signing_keys().add_key("shop", kSigningKey);
  }
  SaleRecord& add_sale(const std::string& name, const std::string& tour,
                       std::uint32_t hold_seconds) {
    SaleRecord& record = port.sales[name];
    record.tour = tour;
    record.settings.hold_seconds = hold_seconds;
    return record;
  }
  static Bytes send_request(TestClient& client, ByteView request) {
    client.send_bytes(request);
    return client.receive_until("}\n");
  }
  Bytes send_request(ByteView request) {
    TestClient client = connect_http();
    return send_request(client, request);
  }
  // Returns true if the gateway still answers on the connection.
  static bool is_served(TestClient& client, const std::string& token) {
    return !send_request(client, encode_request("GET /v1/instance", token)).empty();
  }
  TestClient connect_with_token(const std::string& token) {
    TestClient client = connect_http();
    EXPECT_THAT(send_request(client, encode_request("GET /v1/instance", token)),
                Not(HasSubstr("429")));
    return client;
  }
};

TEST_F(CustomerTest, SubmitsOwnKeysWithTheCustomerFlag) {
  const std::string token = create_token("ann");
  TestClient client = connect_http();
  client.send_bytes(encode_claim(token, "{ann}1") +
                    encode_request("POST /v1/tours/world/claims", token,
                                   "Idempotency-Key: {ann}2\r\n", R"({"sales":["floor"]})"));
  wait_for_claims(2);
  TestClient other_client = connect_http();
  other_client.send_bytes(encode_request("GET /v1/sales/floor/claims/%7Bann%7D3", token) +
                          encode_request("POST /v1/sales/floor/claims/{ann}4/release", token) +
                          encode_request("GET /v1/sales/floor/claims/{ann}5", kClientToken));
  wait_for_operations(3);
  EXPECT_EQ(port.customer_element_count, 4);
}

TEST_F(CustomerTest, RefusesEverythingElseWithoutTheTree) {
  const std::string token = create_token("ann");
  const auto encode_list_claim = [&](std::string_view tour, std::string_view sales) {
    return encode_request(fmt::format("POST /v1/tours/{}/claims", tour), token,
                          "Idempotency-Key: {ann}1\r\n", fmt::format(R"({{"sales":[{}]}})", sales));
  };
  for (const Bytes& request :
       {encode_claim(token, "{bob}1"), encode_claim(token, "{anna}1"), encode_claim(token, "ann"),
        encode_claim(token, "{ann}1", "final"), encode_claim(token, "{ann}1", "other"),
        encode_claim(token, "{ann}1", "plain"), encode_claim(token, "{ann}1", "deleted"),
        encode_claim(token, "{ann}1", "unknown"),
        encode_claim(create_token("bob", "unlimited"), "{bob}1", "other"),
        encode_claim(create_token("bob", "unknown"), "{bob}1"),
        encode_list_claim("world", R"("floor","final")"),
        encode_list_claim("world", R"("floor","unknown")"),
        encode_list_claim("unlimited", R"("other")"),
        encode_request("GET /v1/sales/floor/claims/{bob}1", token),
        encode_request("POST /v1/sales/floor/claims/{bob}1/release", token),
        encode_request("GET /v1/tours/unlimited/availability", token),
        encode_request("GET /v1/tours/unknown/availability", create_token("bob", "unknown"))}) {
    EXPECT_THAT(send_request(request), StartsWith("HTTP/1.1 403")) << request;
  }
  for (const char* start :
       {"POST /v1/sales/floor/claims/{bob}1/confirm", "POST /v1/sales/floor/claims/{bob}1/void",
        "POST /v1/sales/floor/void", "POST /v1/tours/world/void", "POST /v1/batch/claim",
        "POST /v1/sales/floor/batch/lookup", "GET /v1/sales/floor", "GET /v1/sales/floor/events",
        "GET /v1/sales/floor/seats", "GET /v1/events", "GET /v1/tours/world",
        "PATCH /v1/tours/world"}) {
    EXPECT_THAT(send_request(encode_request(start, create_token("bob"))),
                StartsWith("HTTP/1.1 403"))
        << start;
  }
  EXPECT_THAT(send_request(encode_claim(token + "x", "{ann}1")),
              AllOf(StartsWith("HTTP/1.1 401"), HasSubstr("signature")));
  TestClient resp_client(server->loop, server->resp_port);
  resp_client.send_bytes("AUTH " + token + "\r\n");
  EXPECT_THAT(resp_client.receive_until("\r\n"), StartsWith("-NOAUTH"));
  EXPECT_THAT(port.claims, IsEmpty());
  EXPECT_THAT(port.operations, IsEmpty());
}

TEST_F(CustomerTest, ANewGatewayAsksForARetry) {
  port.is_synchronized = false;
  EXPECT_THAT(send_request(encode_claim(create_token("ann"), "{ann}1", "unknown")),
              StartsWith("HTTP/1.1 503"));
}

TEST_F(CustomerTest, LimitsTheRateOfEachCustomer) {
  TestClient client = connect_http();
  client.send_bytes(repeat_text(encode_request("GET /v1/instance", create_token("ann")), 200));
  EXPECT_THAT(client.receive_until("retry_after_ms"),
              AllOf(HasSubstr("HTTP/1.1 429"), HasSubstr("rate_limited")));
  EXPECT_THAT(send_request(encode_request("GET /v1/instance", create_token("bob"))),
              StartsWith("HTTP/1.1 403"));
}

TEST_F(CustomerTest, ACustomerWithManyConnectionsLosesItsOwn) {
  start_server_with_key({.max_connection_count = 4});
  TestClient fan = connect_with_token(create_token("ann"));
  TestClient first_bot = connect_with_token(create_token("bot"));
  TestClient second_bot = connect_with_token(create_token("bot"));
  TestClient third_bot = connect_with_token(create_token("bot"));
  EXPECT_EQ(first_bot.receive_until_closed(), "");
  EXPECT_TRUE(is_served(fan, create_token("ann")));
  EXPECT_TRUE(is_served(second_bot, create_token("bot")));
}

TEST_F(CustomerTest, CustomersYieldTheirConnectionsToServers) {
  start_server_with_key({.max_connection_count = 2});
  TestClient fan = connect_with_token(create_token("ann"));
  TestClient first_server = connect_with_token(kClientToken);
  EXPECT_TRUE(is_served(fan, create_token("ann")));
  TestClient second_server = connect_with_token(kClientToken);
  EXPECT_EQ(fan.receive_until_closed(), "");
  EXPECT_THAT(send_request(encode_claim(create_token("ann"), "{ann}1")),
              HasSubstr("too many connections"));
  // A proxy's connection.
  EXPECT_TRUE(is_served(first_server, create_token("ann")));
}

TEST_F(CustomerTest, ClosesAConnectionWithoutFurtherValidRequests) {
  start_server_with_key({.authentication_timeout = 500ms, .timeout_check_interval = 10ms});
  EXPECT_EQ(connect_with_token(create_token("ann")).receive_until_closed(), "");
}

TEST_F(CustomerTest, ClosesConnectionsBeyondTheMemoryOfCustomers) {
  start_server_with_key({.max_customer_memory_size = 0});
  TestClient server_client = connect_with_token(kClientToken);
  TestClient fan = connect_http();
  fan.send_bytes(encode_claim(create_token("ann"), "{ann}1"));
  EXPECT_EQ(fan.receive_until_closed(), "");
  EXPECT_TRUE(is_served(server_client, kClientToken));
}

TEST_F(CustomerTest, EachReplyHasTheOriginOfItsRequest) {
  http::CorsPolicy& policy = server->http_server.get_cors_policy();
  policy.set_allowed_origins(std::vector<std::string>{"https://a.example", "https://b.example"});
  TestClient client = connect_http();
  for (const char* name : {"a", "b", "c"}) {
    client.send_bytes(encode_claim(create_token(name), fmt::format("{{{}}}1", name), "floor",
                                   fmt::format("Origin: https://{}.example\r\n", name)));
  }
  wait_for_claims(3);
  policy.set_allowed_origins({});
  grant_claim(0, 1);
  refuse_claim(1, Status::kSoldOut);
  grant_claim(2, 2);
  EXPECT_THAT(client.receive_until("}\n"),
              HasSubstr("\nAccess-Control-Allow-Origin: https://a.example\r\n"));
  EXPECT_THAT(client.receive_until("}\n"),
              HasSubstr("\nAccess-Control-Allow-Origin: https://b.example\r\n"));
  EXPECT_THAT(client.receive_until("}\n"),
              AllOf(HasSubstr("\nVary: Origin\r\n"), Not(HasSubstr("Access-Control"))));
}

TEST_F(CustomerTest, AnswersThePreflightOfAnAllowedOrigin) {
  const auto encode_preflight = [](std::string_view origin) {
    return fmt::format(
        "OPTIONS /v1/tours/world/claims HTTP/1.1\r\nHost: h\r\nOrigin: {}\r\n"
        "Access-Control-Request-Method: POST\r\n\r\n",
        origin);
  };
  EXPECT_THAT(send_request(encode_preflight("https://a.example")),
              AllOf(StartsWith("HTTP/1.1 405"), Not(HasSubstr("Origin"))));
  server->http_server.get_cors_policy().set_allowed_origins(
      std::vector<std::string>{"https://a.example"});
  TestClient client = connect_http();
  client.send_bytes(encode_preflight("https://a.example"));
  EXPECT_THAT(client.receive_until("\r\n\r\n"),
              AllOf(StartsWith("HTTP/1.1 204"), HasSubstr("Allow-Origin: https://a.example\r\n"),
                    HasSubstr("Idempotency-Key"), Not(HasSubstr("Content-Length"))));
  EXPECT_THAT(send_request(client, encode_preflight("https://a.example.evil")),
              AllOf(StartsWith("HTTP/1.1 403"), Not(HasSubstr("Access-Control"))));
}

}  // namespace
}  // namespace tallytree
