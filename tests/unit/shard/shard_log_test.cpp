#include "protocol/storage/legacy/shard_log.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "protocol/storage/shard_log.h"

namespace tallytree {
namespace {

Bytes decode_hex(const std::string& digits) { return boost::algorithm::unhex(digits); }

// These bytes are the worked example of docs/formats.md.
TEST(ShardLogTest, WritesTheDocumentedFormat) {
  EXPECT_EQ(encode_shard_entry(LoggedClaim{7, 2, "fan", 5}, ConfirmRecord{9, {4, 3}}),
            decode_hex("86"
                       "00070000000000000002000366616e05000000"
                       "0809000000000000000400000003000000"));
}

TEST(ShardLogTest, ConvertsAReceiptMaskToItsRanges) {
  const Bytes entry = decode_hex(
      "0d"
      "0700000000000000"
      "02000000"
      "0e00000000000080");
  EXPECT_EQ(legacy::convert_shard_entry(entry),
            encode_shard_entry(AcknowledgeSeats{7, {129, 3}}, AcknowledgeSeats{7, {191, 1}}));
}

TEST(ShardLogTest, ConvertsEachRecordOfARelease) {
  const Bytes entry = decode_hex(
      "0b"
      "0700000000000000"
      "1b"
      "0500000000000000"
      "07"
      "01"
      "02"
      "0000000002000000"
      "0900000001000000");
  EXPECT_EQ(legacy::convert_shard_entry(entry),
            encode_shard_entry(ReleaseRecord{7, {0, 2}, 5}, ReleaseRecord{7, {9, 1}, 5}));
}

TEST(ShardLogTest, GivesAPartialOfferOfFormat3TheTimeOfItsCommand) {
  const Bytes entry = decode_hex(
      "0b"
      "0700000000000000"
      "22"
      "0500000000000000"
      "06"
      "0100000000000000"
      "0200000000000000"
      "03000000"
      "04000000"
      "01");
  EXPECT_EQ(legacy::convert_shard_entry(entry),
            encode_shard_entry(AdvanceTimers{7, 1, 2, 3, 4, true, 5, 5}));
}

TEST(ShardLogTest, RefusesAnUnknownOperation) {
  EXPECT_THROW((void)legacy::convert_shard_entry(decode_hex("11")), DecodeError);
}

}  // namespace
}  // namespace tallytree
