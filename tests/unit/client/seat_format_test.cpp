#include "admin/client/seat_format.h"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

namespace tallytree {
namespace {

std::string format_row(std::string_view key, SeatFormat format) {
  std::string output;
  append_seat_row(output, {7, key, "time", "gap", true}, format);
  return output;
}

TEST(SeatFormatTest, LeavesTextKeysUnchangedInCsv) {
  for (const std::string key : {"order-1", "e-1", "a", "123e4567-e89b-12d3-a456-426614174000",
                                "market-3", "{ann}1", "{7}1"}) {
    EXPECT_EQ(format_row(key, SeatFormat::kCsv), "7," + key + ",time,gap,true\n");
  }
}

TEST(SeatFormatTest, EscapesKeysThatASpreadsheetWouldConvert) {
  for (const std::string key : {"=A1", "+x", "-x", "@x", "'x", "#N/A", "{", "007", "1e5", "1/2",
                                "50%", "TRUE", "Sept-1", "3pm", "2030-05-01T09:00:00"}) {
    EXPECT_EQ(format_row(key, SeatFormat::kCsv), "7,'" + key + ",time,gap,true\n");
  }
}

TEST(SeatFormatTest, QuotesSeparatorsInCsv) {
  EXPECT_EQ(format_row(R"(a,"b")", SeatFormat::kCsv), "7,\"a,\"\"b\"\"\",time,gap,true\n");
  EXPECT_EQ(format_row(" =1", SeatFormat::kCsv), "7,\"' '=1\",time,gap,true\n");
}

TEST(SeatFormatTest, EscapesAFormulaAfterAnySeparator) {
  EXPECT_EQ(format_row("order;=6*7;", SeatFormat::kCsv), "7,\"order;'=6*7;\",time,gap,true\n");
  EXPECT_EQ(format_row("b|@c:-1|'d", SeatFormat::kCsv), "7,b|'@c:'-1|''d,time,gap,true\n");
  EXPECT_EQ(format_row("b--c+d==", SeatFormat::kCsv), "7,b--c+d==,time,gap,true\n");
}

TEST(SeatFormatTest, KeepsKeysExactInJsonLines) {
  const boost::json::value expected = {
      {"seat", 7}, {"key", "=\"\\"}, {"granted_at", "time"}, {"delivery", "gap"}, {"voided", true}};
  EXPECT_EQ(boost::json::parse(format_row("=\"\\", SeatFormat::kJsonLines)), expected);
}

}  // namespace
}  // namespace tallytree
