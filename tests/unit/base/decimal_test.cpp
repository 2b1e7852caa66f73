#include "base/decimal.h"

#include <gtest/gtest.h>

#include <array>
#include <string>

namespace tallytree {
namespace {

void expect_standard_text(std::uint64_t number) {
  std::array<char, kMaxDecimalSize> text{};
  ASSERT_EQ(std::string(text.data(), write_decimal(text.data(), number)), std::to_string(number));
}

TEST(DecimalTest, FormatsEveryValueOfEachGroupOfFourDigits) {
  for (std::uint64_t group = 0; group < 10'000; ++group) {
    for (const std::uint64_t number : {group, group * 10'000, group * 10'000 + 9'999 - group}) {
      ASSERT_NO_FATAL_FAILURE(expect_standard_text(number));
    }
  }
}

TEST(DecimalTest, FormatsEveryNumberOfDigits) {
  std::uint64_t power = 1;
  for (std::size_t digit_count = 1; digit_count <= kMaxDecimalSize; ++digit_count, power *= 10) {
    expect_standard_text(power - 1);
    expect_standard_text(power);
  }
  expect_standard_text(UINT64_MAX);
}

}  // namespace
}  // namespace tallytree
