#include "io/net/frame_packing.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <array>
#include <random>

#include "protocol/wire/codec.h"

namespace tallytree::net {
namespace {

constexpr ByteView kUuid = "01234567-89ab-cdef-fedc-ba9876543210";

Bytes generate_uuid(std::mt19937& random) {
  Bytes text(kUuid);
  for (char& character : text) {
    character = character == '-' ? '-' : fmt::format("{:x}", random() % 16).front();
  }
  return text;
}

// Returns the number of bytes that `frame` takes on a connection.
std::size_t check_round_trip(ByteView frame) {
  Bytes packed_buffer = "the previous packed frame";
  const auto packed = pack_frame(frame, packed_buffer);
  if (!packed) {
    return frame.size();
  }
  Bytes buffer(100, 'x');
  EXPECT_EQ(unpack_frame(*packed, frame.size(), buffer), frame);
  return packed->size();
}

TEST(FramePackingTest, MatchesTheSpecifiedLayout) {
  const Bytes digits = "\x0f\x1e\x2d\x3c\x4b\x5a\x69\x78\x87\x96\xa5\xb4\xc3\xd2\xe1\xf0";
  Bytes buffer;
  EXPECT_EQ(pack_frame(fmt::format("[{0},{0},{0}]", kUuid), buffer),
            encode(std::uint32_t{112}, Bytes("[")) + digits + encode(Bytes(",")) + digits + "\xfd" +
                digits + "\xff]");
}

TEST(FramePackingTest, PacksEveryUuidBetweenLiteralsOfAnySize) {
  Bytes frame;
  std::size_t literal_size = 0;
  for (std::size_t size = 0; size < 300; ++size) {
    frame += Bytes(size, 'x') + Bytes(kUuid) + "y" + Bytes(kUuid);
    literal_size += size + 1;
  }
  EXPECT_LT(check_round_trip(frame), literal_size + std::size_t{600} * 18);
}

TEST(FramePackingTest, SizeDoesNotDependOnTheDigits) {
  std::mt19937 random(1);
  Bytes random_keys;
  Bytes equal_keys;
  for (int index = 0; index < 1000; ++index) {
    random_keys += "sale and quantity" + generate_uuid(random);
    equal_keys += "sale and quantity" + Bytes(kUuid);
  }
  EXPECT_LT(check_round_trip(random_keys), 17'100);
  EXPECT_EQ(check_round_trip(random_keys), check_round_trip(equal_keys));
}

TEST(FramePackingTest, PreservesEveryByteAtEveryOffsetOfAUuid) {
  for (std::size_t offset = 0; offset < kUuid.size(); ++offset) {
    for (int value = 0; value < 256; ++value) {
      Bytes text(kUuid);
      text[offset] = static_cast<char>(value);
      const ByteView allowed = kUuid[offset] == '-' ? "-" : "0123456789abcdef";
      EXPECT_EQ(check_round_trip(text) < text.size(), allowed.find(text[offset]) != ByteView::npos);
    }
  }
}

TEST(FramePackingTest, PreservesMixturesOfUuidsAndSimilarText) {
  std::mt19937 random(2);
  for (int round = 0; round < 5000; ++round) {
    Bytes frame;
    for (auto count = random() % 12; count > 0; --count) {
      const Bytes uuid = generate_uuid(random);
      const std::array<Bytes, 6> pieces = {
          uuid, "," + uuid, ";" + uuid, uuid.substr(random() % 36), uuid.substr(0, random() % 36),
          "--"};
      frame += pieces.at(random() % pieces.size());
    }
    EXPECT_LE(check_round_trip(frame), frame.size());
  }
}

TEST(FramePackingTest, StopsSearchingInAFrameOfOtherKeys) {
  Bytes frame(kUuid);
  for (int index = 0; index < 100; ++index) {
    frame += fmt::format("order-{}", index);
  }
  frame += kUuid;
  Bytes buffer;
  const ByteView packed = pack_frame(frame, buffer).value_or("");
  EXPECT_NE(packed.find(kUuid), Bytes::npos);
  EXPECT_EQ(check_round_trip(frame), packed.size());
}

TEST(FramePackingTest, RefusesMalformedAndOversizedFrames) {
  const auto is_refused = [](const Bytes& packed, std::size_t max_size = 1000) {
    try {
      Bytes buffer;
      (void)unpack_frame(packed, max_size, buffer);
    } catch (const DecodeError&) {
      return true;
    }
    return false;
  };
  const Bytes element = encode(Bytes("literal")) + Bytes(16, 'x');
  EXPECT_FALSE(is_refused(encode(std::uint32_t{43}) + element + "\xff", 43));
  EXPECT_TRUE(is_refused(encode(std::uint32_t{43}) + element + "\xff", 42));
  EXPECT_TRUE(is_refused(encode(std::uint32_t{43}) + element));
  EXPECT_TRUE(is_refused(encode(std::uint32_t{42}) + element + "\xff"));
  EXPECT_TRUE(is_refused(encode(std::uint32_t{44}) + element + "\xff"));
  EXPECT_TRUE(is_refused(encode(std::uint32_t{43}) + element.substr(0, 20)));
}

}  // namespace
}  // namespace tallytree::net
