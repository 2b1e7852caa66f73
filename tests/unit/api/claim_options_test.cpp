// The options and the sale lists of claims, in each form of both protocols.
#include <fmt/format.h>

#include "api_fixture.h"
#include "protocol/gateway/sale_list.h"

namespace tallytree {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class ClaimOptionsTest : public ApiTest {
 protected:
  // Returns "sale quantity min_quantity waitlist".
  std::string describe_claim(std::size_t index) {
    wait_for_claims(index + 1);
    const RecordingPort::Claim& claim = port.claims.at(index);
    return fmt::format("{} {} {} {}", claim.sale, claim.quantity, claim.min_quantity,
                       claim.waitlist ? fmt::to_string(*claim.waitlist) : "default");
  }
  void grant_listed_claim(std::size_t index, std::uint8_t sale_index) {
    wait_for_claims(index + 1);
    server->service.complete_claim(
        port.claims.at(index).token,
        {.status = Status::kGranted, .quantity = 2, .seat = 7, .sale_index = sale_index});
  }
  static Bytes encode_key_request(std::string_view path, std::string_view body) {
    return encode_request(fmt::format("POST {}", path), kClientToken, "Idempotency-Key: {c}1\r\n",
                          body);
  }
  static std::string list_sales(std::size_t count, std::size_t name_size, std::string_view quote) {
    std::vector<std::string> names;
    while (names.size() < count) {
      names.push_back(fmt::format("{0}{1:0{2}}{0}", quote, names.size(), name_size));
    }
    return fmt::to_string(fmt::join(names, ","));
  }
};

TEST_F(ClaimOptionsTest, HttpPassesTheOptionsOfEachForm) {
  TestClient client = connect_http();
  client.send_bytes(
      encode_key_request("/v1/sales/a/claims", R"({"waitlist":null,"min_quantity":null})") +
      encode_key_request("/v1/sales/a/claims",
                         R"({"min_quantity":2,"quantity":3,"waitlist":false})") +
      encode_key_request("/v1/tours/t/claims", R"({"sales":["a"],"waitlist":true})") +
      encode_key_request("/v1/batch/claim",
                         R"({"waitlist":[true,null],"min_quantities":[1,2],"quantities":[1,4],)"
                         R"("sales":["a","t/a,b"],"keys":["x","y"]})"));
  EXPECT_EQ(describe_claim(0), "a 1 1 default");
  EXPECT_EQ(describe_claim(1), "a 3 2 false");
  EXPECT_EQ(describe_claim(2), "t/a 1 1 true");
  EXPECT_EQ(describe_claim(3), "a 1 1 true");
  EXPECT_EQ(describe_claim(4), "t/a,b 4 2 default");
}

TEST_F(ClaimOptionsTest, RespPassesTheOptionsOfEachForm) {
  TestClient client = connect_resp();
  client.send_bytes(
      "SALE.CLAIM a k waitlist 0\r\nSALE.CLAIMN a k 3 WAITLIST 1 MINQUANTITY 2\r\n"
      "TOUR.CLAIM t/a,b k 4 MINQUANTITY 4\r\nSALES.MCLAIMX a x 2 1 1 t/b,a y 3 2 default\r\n");
  EXPECT_EQ(describe_claim(0), "a 1 1 false");
  EXPECT_EQ(describe_claim(1), "a 3 2 true");
  EXPECT_EQ(describe_claim(2), "t/a,b 4 4 default");
  EXPECT_EQ(describe_claim(3), "a 2 1 true");
  EXPECT_EQ(describe_claim(4), "t/b,a 3 2 default");
}

TEST_F(ClaimOptionsTest, EachReplyNamesTheSaleOfTheGrant) {
  TestClient http = connect_http();
  http.send_bytes(encode_key_request("/v1/tours/t/claims", R"({"sales":["a","b"]})"));
  grant_listed_claim(0, 1);
  EXPECT_THAT(http.receive_until("}\n"), HasSubstr(R"({"sale":"b","seat":7,"quantity":2,)"));
  http.send_bytes(
      encode_key_request("/v1/batch/claim", R"({"sales":["t/a,b","a"],"keys":["x","y"]})"));
  grant_listed_claim(1, 1);
  grant_claim(2, 9);
  EXPECT_THAT(http.receive_until("}\n"), HasSubstr(R"("results":[[0,7,1],[1,9]])"));

  TestClient resp = connect_resp();
  resp.send_bytes("TOUR.CLAIM t/a,b k 2\r\nSALES.MCLAIMX c x 2 1 0 t/b,a y 2 1 0 a z 1 1 0\r\n");
  grant_listed_claim(3, 1);
  grant_claim(4, 9);
  grant_listed_claim(5, 1);
  refuse_claim(6, Status::kCustomerLimit);
  EXPECT_THAT(resp.receive_until("customer\r\n"),
              StartsWith("*3\r\n$1\r\nb\r\n:7\r\n:2\r\n*3\r\n*3\r\n$1\r\nc\r\n:9\r\n:2\r\n"
                         "*3\r\n$1\r\na\r\n:7\r\n:2\r\n$86\r\nCUSTOMERLIMIT "));
}

TEST_F(ClaimOptionsTest, PipelinedClaimsWithTheLongestListsKeepTheirSales) {
  const std::string sales = list_sales(kMaxSaleListCount, kMaxSaleNameSize, "");
  constexpr std::uint8_t kClaimCount = 20;
  TestClient client = connect_resp();
  Bytes requests;
  for (std::uint8_t index = 0; index < kClaimCount; ++index) {
    requests += fmt::format("TOUR.CLAIM t/{} k{} 2\r\n", sales, index);
  }
  client.send_bytes(requests);
  for (std::uint8_t index = 0; index < kClaimCount; ++index) {
    grant_listed_claim(index, index);
    EXPECT_EQ(port.claims[index].sale, "t/" + sales);
    EXPECT_EQ(client.receive_until(":2\r\n"),
              fmt::format("*3\r\n$64\r\n{:064}\r\n:7\r\n:2\r\n", index));
  }
}

TEST_F(ClaimOptionsTest, InvalidHttpRequestsHaveNoEffect) {
  const std::string too_many = fmt::format(R"({{"sales":[{}]}})", list_sales(33, 2, "\""));
  TestClient client = connect_http();
  for (const auto& [path, body, detail] : std::vector<std::array<std::string, 3>>{
           {"/v1/sales/a/claims", R"({"min_quantity":2})", "min_quantity"},
           {"/v1/sales/a/claims", R"({"min_quantity":0})", "min_quantity"},
           {"/v1/sales/a/claims", R"({"waitlist":1})", "waitlist"},
           {"/v1/sales/a/claims", R"({"sales":["a"]})", "unknown field"},
           {"/v1/tours/t/claims", "", "sales must"},
           {"/v1/tours/t/claims", R"({"sales":[]})", "sales must"},
           {"/v1/tours/t/claims", R"({"sales":"a"})", "sales must"},
           {"/v1/tours/t/claims", R"({"sales":["a","a"]})", "sales must"},
           {"/v1/tours/t/claims", too_many, "sales must"},
           {"/v1/tours/t/claims", R"({"sales":["a,b"]})", "a sale name"},
           {"/v1/tours/t/claims", R"({"sales":["a","b"],"waitlist":true})", "several sales"},
           {"/v1/tours/t%2Fa/claims", R"({"sales":["a"]})", "a tour name"},
           {"/v1/tours/t/void", R"({"sales":["a"],"quantity":1})", "unknown field"},
           {"/v1/batch/claim", R"({"sales":["t/a,"],"keys":["k"]})", "a sale list"},
           {"/v1/batch/claim", R"({"sales":["t/a,b"],"keys":["k"],"waitlist":[true]})", "several"},
           {"/v1/batch/claim", R"({"sales":["a"],"keys":["k"],"waitlist":[0]})", "waitlist"},
           {"/v1/batch/claim", R"({"sales":["a"],"keys":["k"],"waitlist":[]})", "one element"},
           {"/v1/batch/claim", R"({"sales":["a"],"keys":["k"],"min_quantities":[2]})", "min_q"},
           {"/v1/batch/lookup", R"({"sales":["t/a"],"keys":["k"]})", "a sale name"},
           {"/v1/batch/release", R"({"sales":["a"],"keys":["k"],"waitlist":[true]})", "unknown"}}) {
    client.send_bytes(encode_key_request(path, body));
    EXPECT_THAT(client.receive_until("}\n"),
                testing::AllOf(StartsWith("HTTP/1.1 400"), HasSubstr(detail)))
        << path << body;
  }
  EXPECT_TRUE(port.claims.empty() && port.operations.empty());
}

TEST_F(ClaimOptionsTest, InvalidRespCommandsHaveNoEffect) {
  TestClient client = connect_resp();
  for (const std::string_view command :
       {"SALE.CLAIM a k WAITLIST", "SALE.CLAIM a k WAITLIST yes", "SALE.CLAIM a k MINQUANTITY 2",
        "SALE.CLAIMN a k 2 QUANTITY 2", "SALE.CLAIMN t/a k 2 WAITLIST 0", "TOUR.CLAIM a k 1",
        "TOUR.CLAIM t/a,a k 1", "TOUR.CLAIM t/a,b k 1 WAITLIST 1", "TOUR.CLAIM t/a .. 1",
        "TOUR.VOID a k", "TOUR.VOID t/a ..", "SALES.MCLAIMX a k 1 1 0 a",
        "SALES.MCLAIMX a k 1 1 0 a l 1 2 0", "SALES.MCLAIM t/a k 1"}) {
    client.send_bytes(fmt::format("{}\r\n", command));
    EXPECT_THAT(client.receive_until("\r\n"), StartsWith("-ERR ")) << command;
  }
  EXPECT_TRUE(port.claims.empty() && port.operations.empty());
}

TEST_F(ClaimOptionsTest, RequestsOfOneKeyWaitForItsClaimWithAList) {
  TestClient client = connect_resp();
  client.send_bytes("TOUR.CLAIM t/a,b {c}1 2\r\nSALE.RELEASE b {c}1\r\nTOUR.VOID t/b,a {c}1\r\n");
  wait_for_claims(1);
  run_loop();
  EXPECT_TRUE(port.operations.empty());
  grant_listed_claim(0, 1);
  wait_for_operations(1);
  run_loop();
  EXPECT_EQ(port.operations.size(), 1);
  complete_operation(0, {Status::kNoSeat});
  complete_operation(1, {Status::kOk, ClaimResult{.quantity = 2, .seat = 7, .sale_index = 0}});
  EXPECT_THAT(client.receive_until("$3\r\nkey\r\n"), EndsWith("sale\r\n$1\r\nb\r\n$3\r\nkey\r\n"));
}

}  // namespace
}  // namespace tallytree
