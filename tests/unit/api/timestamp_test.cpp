#include "server/api/timestamp.h"

#include <gtest/gtest.h>

namespace tallytree {
namespace {

TEST(TimestampTest, RoundTripsAcrossCacheBoundaries) {
  for (const char* text :
       {"1970-01-01T00:00:00.000000Z", "2028-02-29T23:59:59.999999Z", "2028-02-29T23:59:59.000001Z",
        "2028-03-01T00:00:00.000001Z", "9999-12-31T23:59:59.999999Z"}) {
    EXPECT_EQ(format_timestamp(parse_timestamp(text).value()), text);
  }
}

TEST(TimestampTest, ValidatesATextWhoseMinuteIsCached) {
  ASSERT_EQ(parse_timestamp("2027-01-15T08:00:01.000002Z"), 1'800'000'001'000'002);
  EXPECT_EQ(parse_timestamp("2027-01-15T08:00:59.987654Z"), 1'800'000'059'987'654);
  EXPECT_EQ(parse_timestamp("2027-01-15T08:00:00.5+01:00"), 1'799'996'400'500'000);
  for (const char* text :
       {"2027-01-15T08:00:60.000000Z", "2027-01-15T08:00:0x.000000Z", "2027-01-15T08:00:00.00000/Z",
        "2027-01-15T08:00-00.000000Z", "2027-01-15T08:00:00,000000Z", "2027-01-15T08:00:00.0000000",
        "2027-01-15T08:60:00.000000Z", "2027-01-15T08:60:00.000000Z"}) {
    EXPECT_EQ(parse_timestamp(text), std::nullopt) << text;
  }
  EXPECT_EQ(parse_timestamp("2027-01-15T08:01:00.000000Z"), 1'800'000'060'000'000);
}

TEST(TimestampTest, ParsesOffsetsAndFractions) {
  EXPECT_EQ(parse_timestamp("2027-01-15t08:00:00z"), 1'800'000'000'000'000);
  EXPECT_EQ(parse_timestamp("2027-01-15T13:30:00.5+05:30"), 1'800'000'000'500'000);
  EXPECT_EQ(parse_timestamp("2027-01-14T23:00:00.123456789-09:00"), 1'800'000'000'123'456);
  EXPECT_EQ(parse_timestamp("2027-01-15 08:00:00-00:00"), 1'800'000'000'000'000);
  EXPECT_EQ(parse_timestamp("2027-01-15T08:00:00.99999999999999999999Z"), 1'800'000'000'999'999);
}

TEST(TimestampTest, MapsALeapSecondToTheNextSecond) {
  EXPECT_EQ(parse_timestamp("2016-12-31T23:59:60Z"),
            parse_timestamp("2017-01-01T00:00:00Z").value());
}

TEST(TimestampTest, AcceptsSecond60OnlyAtTheEndOfAMonthInUtc) {
  EXPECT_EQ(parse_timestamp("2015-06-30T16:59:60.5-07:00"),
            parse_timestamp("2015-07-01T00:00:00.5Z").value());
  for (const char* text : {"2030-03-10T09:00:60Z", "2030-03-10T23:59:60Z", "2030-07-01T00:00:60Z",
                           "2016-12-31T23:59:60+01:00"}) {
    EXPECT_EQ(parse_timestamp(text), std::nullopt) << text;
  }
}

TEST(TimestampTest, RefusesOtherTomlSyntax) {
  for (const char* text : {"2027-01-15T08:00:00Z # comment", "2027-01-15T08:00:00Z\nother = 1",
                           " 2027-01-15T08:00:00Z", "2027-01-15T08:00:00Z ", "2027-01-15T08:00Z",
                           "08:00:00", "1800000000", "[[[["}) {
    EXPECT_EQ(parse_timestamp(text), std::nullopt) << text;
  }
}

TEST(TimestampTest, RefusesInvalidText) {
  for (const char* text :
       {"", "2027-01-15", "2027-01-15T08:00:00", "2027-02-29T08:00:00Z", "2027-00-15T08:00:00Z",
        "2027-01-15T24:00:00Z", "2027-01-15T08:00:00.Z", "2027-1-15T08:00:00Z",
        "2027-01-15T08:00:00Zx", "2027-01-15T08:00:00+01", "1969-12-31T23:59:59Z"}) {
    EXPECT_EQ(parse_timestamp(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace tallytree
