#include "loadtest/load/batch_reply_parser.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace tallytree {
namespace {

using enum ClientProtocol;

std::string create_response(int status, std::string_view body) {
  return fmt::format("HTTP/1.1 {} X\r\nContent-Length: {}\r\n\r\n{}", status, body.size(), body);
}

// Passes `reply` to one parser, longer by one byte in each call.
template <typename Record>
std::array<Record, 3> parse_in_parts(ClientProtocol protocol, const std::string& reply) {
  std::array<Record, 3> records;
  const std::array pointers = {records.data(), &records[1], &records[2]};
  BatchReplyParser<Record> parser;
  for (std::size_t size = 0; size <= reply.size(); ++size) {
    ByteView input(reply.data(), size);
    EXPECT_EQ(parser.parse_batch(protocol, input, pointers), size == reply.size());
    EXPECT_EQ(input.size(), size % reply.size());
  }
  return records;
}

TEST(BatchReplyParserTest, GivesEachClaimItsOutcome) {
  for (const auto& claims :
       {parse_in_parts<ClaimRecord>(kResp,
                                    "*3\r\n*2\r\n:41\r\n:2\r\n$12\r\nWAITLISTED 7\r\n"
                                    "$31\r\nOVERLOADED x retry_after_ms=150\r\n"),
        parse_in_parts<ClaimRecord>(kHttp,
                                    create_response(200, R"({"results":[[1,41],[0,7],[2]],)"
                                                         R"("outcomes":[{"code":"waitlisted"},)"
                                                         R"({"quantity":2,"code":"granted"},)"
                                                         R"({"code":"overloaded",)"
                                                         R"("retry_after_ms":150}]})"))}) {
    EXPECT_EQ(std::tuple(claims[0].outcome, claims[0].seat, claims[0].granted_quantity),
              std::tuple(Outcome::kGranted, 41U, Quantity{2}));
    EXPECT_EQ(std::pair(claims[1].outcome, claims[1].seat), std::pair(Outcome::kWaitlisted, 7U));
    EXPECT_EQ(std::pair(claims[2].outcome, claims[2].seat), std::pair(Outcome::kOverloaded, 150U));
  }
}

TEST(BatchReplyParserTest, AppliesARefusalOfTheBatchToEveryElement) {
  for (const auto& records :
       {parse_in_parts<HoldRecord>(kResp, "-TRYAGAIN later\r\n"),
        parse_in_parts<HoldRecord>(kHttp, create_response(503, R"({"code":"unavailable"})"))}) {
    for (const HoldRecord& record : records) {
      EXPECT_EQ(record.outcome, Outcome::kUnavailable);
    }
  }
}

TEST(BatchReplyParserTest, ThrowsForAWrongElementCountOrOutcomeIndex) {
  EXPECT_THROW(parse_in_parts<ClaimRecord>(kResp, "*2\r\n:1\r\n:2\r\n"), std::runtime_error);
  for (const char* results : {"[[0],[0]]", "[[0],[0],[0],[0]]", "[[0],[0],[1]]"}) {
    const std::string body =
        fmt::format(R"({{"results":{},"outcomes":[{{"code":"sold_out"}}]}})", results);
    EXPECT_THROW(parse_in_parts<ClaimRecord>(kHttp, create_response(200, body)),
                 std::runtime_error);
  }
}

TEST(BatchReplyParserTest, RecordsTheSeatsOfAnOffer) {
  for (const auto& records :
       {parse_in_parts<HoldRecord>(kResp,
                                   "*3\r\n*6\r\n$5\r\nseats\r\n*2\r\n:311\r\n:12\r\n"
                                   "$8\r\nposition\r\n:7\r\n$6\r\nstatus\r\n$9\r\nconfirmed\r\n"
                                   "$9\r\nEXPIRED x\r\n$9\r\nEXPIRED x\r\n"),
        parse_in_parts<HoldRecord>(
            kHttp, create_response(200, R"({"results":[[0,7],[1],[1]],"outcomes":[{"code":"ok",)"
                                        R"("seats":[311,12],"status":"confirmed"},)"
                                        R"({"code":"expired"}]})"))}) {
    EXPECT_EQ(records[0].status, HoldStatus::kConfirmed);
    EXPECT_EQ(records[0].seat_checksum, hash_number(12) + hash_number(311));
    EXPECT_EQ(records[1].seat_checksum, 0);
  }
}

}  // namespace
}  // namespace tallytree
