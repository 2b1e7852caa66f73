#include "api/timestamp.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>

#include "pipeline/text.h"

namespace tallytree {
namespace {

constexpr WallTime kMicrosecondsPerSecond = 1'000'000;
constexpr WallTime kMaxWallTime = 253'402'300'800 * kMicrosecondsPerSecond - 1;
constexpr std::size_t kFractionSize = 6;

// Consumes fields from the start of a text. A mismatch makes is_complete return false.
class FieldReader {
 public:
  explicit FieldReader(std::string_view text) : text_(text) {}

  int take_number(std::size_t digit_count, std::uint64_t max) {
    const auto value = parse_unsigned(text_.substr(0, digit_count), 0, max);
    if (!value || text_.size() < digit_count) {
      is_valid_ = false;
      return 0;
    }
    text_.remove_prefix(digit_count);
    return static_cast<int>(*value);
  }

  // Returns 0 unless the next character is one of `choices`.
  char take_optional(std::string_view choices) {
    if (text_.empty() || choices.find(text_.front()) == std::string_view::npos) {
      return 0;
    }
    const char character = text_.front();
    text_.remove_prefix(1);
    return character;
  }

  char take_required(std::string_view choices) {
    const char character = take_optional(choices);
    is_valid_ = is_valid_ && character != 0;
    return character;
  }

  [[nodiscard]] bool is_complete() const { return is_valid_ && text_.empty(); }

 private:
  std::string_view text_;
  bool is_valid_ = true;
};

std::chrono::year_month_day take_date(FieldReader& reader) {
  const std::chrono::year year(reader.take_number(4, 9999));
  reader.take_required("-");
  const std::chrono::month month(reader.take_number(2, 12));
  reader.take_required("-");
  return {year, month, std::chrono::day(reader.take_number(2, 31))};
}

std::chrono::minutes take_hours_and_minutes(FieldReader& reader) {
  const std::chrono::hours hours(reader.take_number(2, 23));
  reader.take_required(":");
  return hours + std::chrono::minutes(reader.take_number(2, 59));
}

std::chrono::microseconds take_fraction(FieldReader& reader) {
  constexpr std::string_view kDigits = "0123456789";
  WallTime fraction = 0;
  WallTime scale = kMicrosecondsPerSecond;
  for (char digit = reader.take_required(kDigits); digit != 0;
       digit = reader.take_optional(kDigits)) {
    scale /= 10;
    fraction += (digit - '0') * scale;
  }
  return std::chrono::microseconds(fraction);
}

}  // namespace

std::string_view format_timestamp(WallTime time) {
  // The seats of one cut share their time, and consecutive cuts share its second.
  static thread_local WallTime cached_time = -kMicrosecondsPerSecond;
  static thread_local std::array<char, kTimestampSize> text{};
  time = std::clamp<WallTime>(time, 0, kMaxWallTime);
  if (time != cached_time) {
    const std::time_t second = time / kMicrosecondsPerSecond;
    if (second != cached_time / kMicrosecondsPerSecond) {
      fmt::format_to_n(text.data(), text.size(), "{:%Y-%m-%dT%H:%M:%S}.000000Z",
                       fmt::gmtime(second));
    }
    cached_time = time;
    for (std::size_t index = 0; index < kFractionSize; ++index, time /= 10) {
      text[kTimestampSize - 2 - index] = static_cast<char>('0' + time % 10);
    }
  }
  return {text.data(), text.size()};
}

std::optional<WallTime> parse_timestamp(std::string_view text) {
  FieldReader reader(text);
  const std::chrono::year_month_day date = take_date(reader);
  reader.take_required("Tt ");
  std::chrono::microseconds time = take_hours_and_minutes(reader);
  reader.take_required(":");
  time += std::chrono::seconds(reader.take_number(2, 60));
  if (reader.take_optional(".") != 0) {
    time += take_fraction(reader);
  }
  const char zone = reader.take_required("Zz+-");
  if (zone == '+') {
    time -= take_hours_and_minutes(reader);
  } else if (zone == '-') {
    time += take_hours_and_minutes(reader);
  }
  if (!reader.is_complete() || !date.ok()) {
    return std::nullopt;
  }
  time += std::chrono::sys_days(date).time_since_epoch();
  if (time.count() < 0 || time.count() > kMaxWallTime) {
    return std::nullopt;
  }
  return time.count();
}

}  // namespace tallytree
