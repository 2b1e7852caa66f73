#include "loadtest/load/reply_parser.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tallytree {
namespace {

std::string format_http_reply(int status, std::string_view body) {
  return fmt::format("HTTP/1.1 {} X\r\nDate: now\r\ncontent-LENGTH: {}\r\n\r\n{}", status,
                     body.size(), body);
}

// Also verifies that no prefix of `reply` parses, and that the parser stops at its end.
template <typename Record>
Record parse_complete_reply(ClientProtocol protocol, const std::string& reply) {
  Record record;
  for (std::size_t size = 0; size < reply.size(); ++size) {
    ByteView prefix(reply.data(), size);
    EXPECT_FALSE(parse_reply(protocol, prefix, record)) << size;
    EXPECT_EQ(prefix.size(), size);
  }
  const std::string pipeline = reply + reply;
  ByteView input = pipeline;
  EXPECT_TRUE(parse_reply(protocol, input, record));
  EXPECT_EQ(input, reply);
  return record;
}

ClaimRecord parse_resp_claim(const std::string& reply) {
  return parse_complete_reply<ClaimRecord>(ClientProtocol::kResp, reply);
}

ClaimRecord parse_http_claim(int status, std::string_view body) {
  return parse_complete_reply<ClaimRecord>(ClientProtocol::kHttp, format_http_reply(status, body));
}

TEST(ReplyParserTest, ParsesRespClaims) {
  EXPECT_EQ(parse_resp_claim(":2000000000\r\n").seat, 2'000'000'000);
  EXPECT_EQ(parse_resp_claim(":123456789\r\n").seat, 123'456'789);
  EXPECT_EQ(parse_resp_claim(":1000\r\n").seat, 1000);
  EXPECT_EQ(parse_resp_claim("*2\r\n:7\r\n:3\r\n").granted_quantity, 3);
  EXPECT_EQ(parse_resp_claim("$-1\r\n").outcome, Outcome::kSoldOut);
  EXPECT_EQ(parse_resp_claim("*-1\r\n").outcome, Outcome::kSoldOut);
  EXPECT_EQ(parse_resp_claim("-TRYAGAIN later\r\n").outcome, Outcome::kUnavailable);
  EXPECT_EQ(parse_resp_claim("-OVERLOADED\r\n").outcome, Outcome::kOverloaded);
  EXPECT_EQ(parse_resp_claim("-NOSALE x\r\n").outcome, Outcome::kRejected);
}

TEST(ReplyParserTest, ParsesHttpClaims) {
  const ClaimRecord claim = parse_http_claim(200, R"({"sale":"seat","seat":12,"quantity":2})");
  EXPECT_EQ(claim.outcome, Outcome::kGranted);
  EXPECT_EQ(claim.seat, 12);
  EXPECT_EQ(claim.granted_quantity, 2);
  EXPECT_EQ(parse_http_claim(410, R"({"code":"sold_out"})").outcome, Outcome::kSoldOut);
  EXPECT_EQ(parse_http_claim(410, R"({"code":"closed"})").outcome, Outcome::kClosed);
  EXPECT_EQ(parse_http_claim(503, R"({"code":"unavailable"})").outcome, Outcome::kUnavailable);
}

TEST(ReplyParserTest, StoresRetryAfterOfRefusals) {
  EXPECT_EQ(parse_resp_claim("-OVERLOADED too many claims retry_after_ms=1250\r\n").seat, 1250);
  EXPECT_EQ(parse_resp_claim("-OVERLOADED too many claims\r\n").seat, 0);
  EXPECT_EQ(parse_http_claim(429, R"({"code":"overloaded","retry_after_ms":75})").seat, 75);
}

TEST(ReplyParserTest, DistinguishesRepeatedRefusalsFromSimilarOnes) {
  for (const SeatCount delay : {50, 50, 500, 50}) {
    const ClaimRecord claim =
        parse_resp_claim(fmt::format("-OVERLOADED retry retry_after_ms={}\r\n", delay));
    EXPECT_EQ(claim.outcome, Outcome::kOverloaded);
    EXPECT_EQ(claim.seat, delay);
  }
}

TEST(ReplyParserTest, ParsesReadsOfBothProtocols) {
  const std::string resp =
      "*10\r\n$5\r\nstate\r\n$8\r\nsold_out\r\n$5\r\ncount\r\n:8\r\n$7\r\ngranted\r\n:10\r\n"
      "$4\r\ngaps\r\n:2\r\n$11\r\nunconfirmed\r\n:1\r\n";
  const std::string http = format_http_reply(
      200, R"({"state":"sold_out","discount":5,"count":8,"granted":10,"gaps":2,"unconfirmed":1})");
  for (const auto& read : {parse_complete_reply<ReadRecord>(ClientProtocol::kResp, resp),
                           parse_complete_reply<ReadRecord>(ClientProtocol::kHttp, http)}) {
    EXPECT_EQ(std::tie(read.count, read.granted, read.gaps, read.unconfirmed, read.state),
              std::make_tuple(8, 10, 2, 1, ReadRecord::State::kSoldOut));
  }
}

TEST(ReplyParserTest, RejectsMalformedReplies) {
  const auto parse_claim = [](ClientProtocol protocol, ByteView input) {
    ClaimRecord claim;
    return parse_reply(protocol, input, claim);
  };
  for (const char* reply : {"?1\r\n", ":x\r\n", ":-1\r\n", ":4294967296\r\n", "+OK\r\n", "\r\n"}) {
    EXPECT_THROW(parse_claim(ClientProtocol::kResp, reply), std::runtime_error) << reply;
  }
  EXPECT_THROW(parse_claim(ClientProtocol::kResp, std::string(70'000, ':')), std::runtime_error);
  EXPECT_THROW(parse_claim(ClientProtocol::kHttp, "HTTP/1.1 200 OK\r\n\r\n"), std::runtime_error);
  EXPECT_THROW(parse_claim(ClientProtocol::kHttp, format_http_reply(200, "{}")),
               std::runtime_error);
}

}  // namespace
}  // namespace tallytree
