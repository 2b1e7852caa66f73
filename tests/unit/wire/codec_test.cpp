#include "protocol/wire/codec.h"

#include <gtest/gtest.h>

#include "protocol/wire/requests.h"

namespace tallytree {
namespace {

using namespace std::string_view_literals;

// The example in docs/formats.md.
constexpr ByteView kClaim = "\x00\x07\0\0\0\0\0\0\0\x02\0\x03"sv;

TEST(CodecTest, EncodesTheDocumentedClaim) {
  EXPECT_EQ(encode(Request(ClaimRequest{7, 2, "fan", 1, 5})),
            Bytes(kClaim) + "fan" + Bytes("\x01\0\0\0\x05\0\0\0\x01\0\x01\0"sv));
}

TEST(CodecTest, RoundTripsLengthsAroundEachPrefixSize) {
  for (const std::size_t size : {0, 127, 128, 16'383, 16'384, 3'000'000}) {
    const Bytes text(size, 'x');
    EXPECT_EQ(decode<Bytes>(encode(text)), text);
  }
}

TEST(CodecTest, RejectsEveryTruncationAndTrailingBytes) {
  const Bytes encoded = encode(SaleRecord{.name = "tour", .final_lengths = {1, 2}});
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_THROW((void)decode<SaleRecord>(ByteView(encoded).substr(0, size)), DecodeError);
  }
  EXPECT_THROW((void)decode<SaleRecord>(encoded + "x"), DecodeError);
}

TEST(CodecTest, RejectsUnknownTagsAndOversizedLengths) {
  EXPECT_THROW((void)decode<Request>("\x7F"), DecodeError);
  EXPECT_THROW((void)decode<std::vector<std::uint64_t>>("\xFF\xFF\xFF\xFF\x0F"), DecodeError);
}

TEST(SaleTest, ValidatesKeysAndNames) {
  EXPECT_TRUE(is_valid_key(" ~"));
  EXPECT_TRUE(is_valid_key(std::string(kMaxKeySize, 'k')));
  for (const ByteView key : {""sv, "."sv, ".."sv, "a\x7F"sv, "a\x1F"sv, "\xC3\xA9"sv}) {
    EXPECT_FALSE(is_valid_key(key)) << key;
  }
  EXPECT_FALSE(is_valid_key(std::string(kMaxKeySize + 1, 'k')));
  for (std::size_t offset = 0; offset < 50; ++offset) {
    for (const char character : {'\x1F', '\x7F', '\x80'}) {
      EXPECT_FALSE(is_valid_key(std::string(50, '~').replace(offset, 1, 1, character))) << offset;
    }
  }
  EXPECT_TRUE(is_valid_sale_name("Az09._:-"));
  EXPECT_FALSE(is_valid_sale_name("a/b"));
}

TEST(SaleTest, ChecksEveryByteOfANameOfEverySize) {
  constexpr std::string_view kCharacters =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._:-";
  for (std::size_t size = 2; size <= kMaxSaleNameSize; ++size) {
    for (std::size_t index = 0; index < size; ++index) {
      std::string name(size, 'a');
      for (int byte = 0; byte < 256; ++byte) {
        name[index] = static_cast<char>(byte);
        ASSERT_EQ(is_valid_sale_name(name), kCharacters.find(name[index]) != ByteView::npos)
            << "size " << size << ", index " << index << ", byte " << byte;
      }
    }
  }
}

// Stored ledgers depend on this function. The value is from the SipHash paper's appendix.
TEST(SaleTest, HashesKeysWithSipHash24) {
  const HashKey hash_key = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
  EXPECT_EQ(hash_claim_key(hash_key, "\0\1\2\3\4\5\6\7\10\11\12\13\14\15\16"sv),
            0xA129CA6149BE45E5U);
}

}  // namespace
}  // namespace tallytree
