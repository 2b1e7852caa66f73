#include "server/api/timestamp.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <utility>

#include "base/decimal.h"

namespace tallytree {
namespace {

constexpr WallTime kMicrosecondsPerSecond = 1'000'000;
constexpr WallTime kMaxWallTime = 253'402'300'800 * kMicrosecondsPerSecond - 1;
// Of "2030-05-01T09:00".
constexpr std::size_t kMinuteSize = 16;
// A prime, so that no usual hold_seconds makes the two times of a reply share an entry.
constexpr WallTime kCachedSecondCount = 31;

// Consumes the fields of a date-time (RFC 3339, section 5.6). A mismatch is permanent.
class FieldReader {
 public:
  explicit FieldReader(std::string_view text) : text_(text) {}

  [[nodiscard]] bool is_complete() const { return is_valid_ && text_.empty(); }
  [[nodiscard]] bool has_digit() const {
    return !text_.empty() && text_.front() >= '0' && text_.front() <= '9';
  }
  // Consumes the next character if it is one of `characters`.
  bool skip_character(std::string_view characters) {
    const bool is_match =
        !text_.empty() && std::ranges::find(characters, text_.front()) != characters.end();
    text_.remove_prefix(is_match ? 1 : 0);
    return is_match;
  }
  // The number follows one of `separators`, unless that is empty.
  int read_number(std::string_view separators, int digit_count, int max) {
    is_valid_ = is_valid_ && (separators.empty() || skip_character(separators));
    int number = 0;
    for (; digit_count > 0 && has_digit(); --digit_count, text_.remove_prefix(1)) {
      number = 10 * number + (text_.front() - '0');
    }
    is_valid_ = is_valid_ && digit_count == 0 && number <= max;
    return number;
  }

 private:
  std::string_view text_;
  bool is_valid_ = true;
};

// A leap second ends a month in UTC (RFC 3339, section 5.7), and counts as the second after it.
bool is_first_second_of_month(std::chrono::microseconds time) {
  const auto days = std::chrono::floor<std::chrono::days>(time);
  return time - days < 1s &&
         std::chrono::year_month_day(std::chrono::sys_days(days)).day() == std::chrono::day(1);
}

// Writes the last `digit_count` digits of `number`.
void write_digits(char* output, std::size_t digit_count, std::uint32_t number) {
  for (; digit_count > 0; number /= 10) {
    output[--digit_count] = static_cast<char>('0' + number % 10);
  }
}

// Returns the microseconds since the start of the minute if `text` has the size and the ending of
// format_timestamp, such as ":59.000000Z".
std::optional<WallTime> parse_minute_offset(std::string_view text) {
  if (text.size() != kTimestampSize || text[16] != ':' || text[19] != '.' || text[26] != 'Z') {
    return std::nullopt;
  }
  WallTime offset = 0;
  bool has_only_digits = true;
  for (const std::size_t index : {17, 18, 20, 21, 22, 23, 24, 25}) {
    const auto digit = static_cast<unsigned char>(text[index] - '0');
    has_only_digits &= digit <= 9;
    offset = 10 * offset + digit;
  }
  return has_only_digits && offset < 60 * kMicrosecondsPerSecond ? std::optional(offset)
                                                                 : std::nullopt;
}

[[gnu::flatten]] std::optional<WallTime> parse_date_time(std::string_view text) {
  namespace chrono = std::chrono;
  FieldReader reader(text);
  const chrono::year_month_day date{chrono::year(reader.read_number("", 4, 9999)),
                                    chrono::month(reader.read_number("-", 2, 12)),
                                    chrono::day(reader.read_number("-", 2, 31))};
  if (!date.ok()) {
    return std::nullopt;
  }
  chrono::microseconds time = chrono::sys_days(date).time_since_epoch();
  time += chrono::hours(reader.read_number("Tt ", 2, 23));
  time += chrono::minutes(reader.read_number(":", 2, 59));
  const int second = reader.read_number(":", 2, 60);
  time += chrono::seconds(second);
  if (reader.skip_character(".")) {
    chrono::microseconds unit = 1s;
    do {
      unit /= 10;
      time += unit * reader.read_number("", 1, 9);
    } while (reader.has_digit());
  }
  if (!reader.skip_character("Zz")) {
    const bool is_behind_utc = reader.skip_character("-");
    chrono::minutes offset = chrono::hours(reader.read_number(is_behind_utc ? "" : "+", 2, 23));
    offset += chrono::minutes(reader.read_number(":", 2, 59));
    time += is_behind_utc ? offset : -offset;
  }
  if (!reader.is_complete() || (second == 60 && !is_first_second_of_month(time)) ||
      time.count() < 0 || time.count() > kMaxWallTime) {
    return std::nullopt;
  }
  return time.count();
}

}  // namespace

// A confirmation's reply has two times, and those of a batch are up to hold_seconds apart.
// Formatting each with fmt would cost more than the rest of that reply.
[[gnu::noinline]] const char* format_timestamp_characters(WallTime time) {
  namespace chrono = std::chrono;
  struct CachedSecond {
    WallTime second = -1;
    std::array<char, kTimestampSize + 1> text{"0000-00-00T00:00:00.000000Z"};
  };
  static thread_local std::array<CachedSecond, kCachedSecondCount> cache;
  time = std::clamp<WallTime>(time, 0, kMaxWallTime);
  const WallTime second = time / kMicrosecondsPerSecond;
  auto& [cached_second, text] = cache[second % kCachedSecondCount];
  if (std::exchange(cached_second, second) != second) {
    const chrono::sys_seconds point{chrono::seconds(second)};
    const auto day = chrono::floor<chrono::days>(point);
    const chrono::year_month_day date(day);
    const chrono::hh_mm_ss clock(point - day);
    write_digits(text.data(), 4, static_cast<int>(date.year()));
    write_digits(&text[5], 2, static_cast<unsigned>(date.month()));
    write_digits(&text[8], 2, static_cast<unsigned>(date.day()));
    write_digits(&text[11], 2, clock.hours().count());
    write_digits(&text[14], 2, clock.minutes().count());
    write_digits(&text[17], 2, clock.seconds().count());
  }
  // Six digits replace the two leading zeros, and "Z" follows.
  const std::uint64_t ending =
      format_eight_digits(time % kMicrosecondsPerSecond) >> 16U | std::uint64_t{'Z'} << 48U;
  std::memcpy(&text[20], &ending, sizeof(ending));
  return text.data();
}

std::optional<WallTime> parse_timestamp(std::string_view text) {
  // Confirmations return the texts of format_timestamp, and consecutive ones share their minute.
  struct CachedMinute {
    WallTime time = 0;
    std::array<char, kMinuteSize + 1> text{"1970-01-01T00:00"};
  };
  static thread_local CachedMinute cache;
  const std::optional<WallTime> offset = parse_minute_offset(text);
  if (offset && std::memcmp(text.data(), cache.text.data(), kMinuteSize) == 0) {
    return cache.time + *offset;
  }
  const std::optional<WallTime> time = parse_date_time(text);
  if (offset && time) {
    cache.time = *time - *offset;
    text.copy(cache.text.data(), kMinuteSize);
  }
  return time;
}

}  // namespace tallytree
