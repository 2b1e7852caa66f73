#include "server/resp/command_parser.h"

#include <algorithm>
#include <charconv>
#include <cstring>

namespace tallytree::resp {
namespace {

constexpr std::size_t kMaxLengthDigitCount = 10;
constexpr std::size_t kMaxIdleBufferSize = 512;
constexpr std::string_view kTooLargeError = "command is too large";

bool is_space(char character) { return character == ' ' || character == '\t' || character == '\r'; }

// Precondition: `input` has two bytes from `offset` on.
bool has_line_end(ByteView input, std::size_t offset) {
  return std::memcmp(&input[offset], "\r\n", 2) == 0;
}

// Decodes the escape sequence after a backslash in double quotes. `text` is not empty.
char take_escape(ByteView& text) {
  unsigned char value = 0;
  if (text.size() >= 3 && text[0] == 'x' &&
      std::from_chars(&text[1], &text[1] + 2, value, 16).ptr == &text[1] + 2) {
    text.remove_prefix(3);
    return static_cast<char>(value);
  }
  constexpr std::string_view kLetters = "nrtba";
  constexpr std::string_view kValues = "\n\r\t\b\a";
  const char letter = text.front();
  text.remove_prefix(1);
  const std::size_t index = kLetters.find(letter);
  return index == std::string_view::npos ? letter : kValues[index];
}

// Moves one argument from `line` to `output`, with redis-cli's quoting rules. Returns false if a
// quote is unclosed or is not followed by a space.
bool take_inline_argument(ByteView& line, Bytes& output) {
  char quote = 0;
  while (!line.empty() && (quote != 0 || !is_space(line.front()))) {
    const char character = line.front();
    line.remove_prefix(1);
    if (quote == 0 && (character == '"' || character == '\'')) {
      quote = character;
    } else if (quote != 0 && character == quote) {
      return line.empty() || is_space(line.front());
    } else if (character == '\\' && !line.empty() &&
               (quote == '"' || (quote == '\'' && line.front() == '\''))) {
      output.push_back(take_escape(line));
    } else {
      output.push_back(character);
    }
  }
  return quote == 0;
}

}  // namespace

ParseStatus CommandParser::parse_command(ByteView input, std::size_t max_size) {
  if (input.empty()) {
    return ParseStatus::kIncomplete;
  }
  const bool is_array = input.front() == '*';
  max_size = std::min(max_size, is_array ? kMaxCommandSize : kMaxInlineCommandSize);
  input = input.substr(0, max_size);
  const ParseStatus status = is_array ? parse_array(input, max_size) : parse_inline(input);
  if (status == ParseStatus::kComplete) {
    command_size_ = offset_;
    offset_ = 0;
  } else if (status == ParseStatus::kIncomplete && input.size() == max_size) {
    return set_error(kTooLargeError);
  }
  return status;
}

std::size_t CommandParser::release_memory() {
  if (offset_ == 0 && arguments_.capacity() * sizeof(Argument) > kMaxIdleBufferSize) {
    arguments_ = std::vector<Argument>();
  }
  if (inline_bytes_.capacity() > kMaxIdleBufferSize) {
    Bytes().swap(inline_bytes_);
  }
  return arguments_.capacity() * sizeof(Argument) + inline_bytes_.capacity();
}

inline ParseStatus CommandParser::parse_length(ByteView input, std::size_t& offset,
                                               std::size_t& length) {
  const std::size_t begin = offset + 1;
  // Most lengths have one or two digits. A branch on their number would be mispredicted.
  if (begin + 4 <= input.size()) {
    const std::size_t first = static_cast<unsigned char>(input[begin] - '0');
    const std::size_t second = static_cast<unsigned char>(input[begin + 1] - '0');
    const std::size_t has_second = second <= 9 ? 1 : 0;
    if (first <= 9 && has_line_end(input, begin + 1 + has_second)) {
      offset = begin + 3 + has_second;
      length = first + has_second * (9 * first + second);
      return ParseStatus::kComplete;
    }
  }
  const std::size_t limit = std::min(input.size(), begin + kMaxLengthDigitCount);
  std::size_t end = begin;
  std::size_t value = 0;
  for (; end < limit && input[end] >= '0' && input[end] <= '9'; ++end) {
    value = value * 10 + static_cast<std::size_t>(input[end] - '0');
  }
  if (end + 2 > input.size()) {
    return ParseStatus::kIncomplete;
  }
  if (end == begin || !has_line_end(input, end)) {
    return set_error("invalid length");
  }
  offset = end + 2;
  length = value;
  return ParseStatus::kComplete;
}

ParseStatus CommandParser::parse_array(ByteView input, std::size_t max_size) {
  if (offset_ == 0) {
    const ParseStatus status = parse_length(input, offset_, expected_argument_count_);
    if (status != ParseStatus::kComplete) {
      return status;
    }
    if (expected_argument_count_ > kMaxArgumentCount) {
      return set_error("too many arguments");
    }
    arguments_.clear();
    arguments_.reserve(std::min(expected_argument_count_, input.size() / sizeof(Argument)));
  }
  // Local copies stay in registers.
  std::size_t offset = offset_;
  for (std::size_t count = expected_argument_count_ - arguments_.size(); count > 0; --count) {
    if (offset == input.size()) {
      return ParseStatus::kIncomplete;
    }
    if (input[offset] != '$') {
      return set_error("expected a bulk string");
    }
    std::size_t begin = offset;
    std::size_t size = 0;
    const ParseStatus status = parse_length(input, begin, size);
    if (status != ParseStatus::kComplete) {
      return status;
    }
    const std::size_t end = begin + size;
    if (end + 2 > input.size()) {
      return end + 2 > max_size ? set_error(kTooLargeError) : ParseStatus::kIncomplete;
    }
    if (!has_line_end(input, end)) {
      return set_error("expected CRLF after a bulk string");
    }
    arguments_.push_back({static_cast<std::uint32_t>(begin), static_cast<std::uint32_t>(size)});
    offset = end + 2;
    offset_ = offset;
  }
  base_ = input.data();
  return ParseStatus::kComplete;
}

ParseStatus CommandParser::parse_inline(ByteView input) {
  const std::size_t end = input.find('\n', offset_);
  if (end == ByteView::npos) {
    offset_ = input.size();
    return ParseStatus::kIncomplete;
  }
  offset_ = end + 1;
  arguments_.clear();
  inline_bytes_.clear();
  ByteView line = input.substr(0, end);
  while (!line.empty()) {
    if (is_space(line.front())) {
      line.remove_prefix(1);
      continue;
    }
    const std::size_t begin = inline_bytes_.size();
    if (!take_inline_argument(line, inline_bytes_)) {
      return set_error("unbalanced quotes");
    }
    arguments_.push_back({static_cast<std::uint32_t>(begin),
                          static_cast<std::uint32_t>(inline_bytes_.size() - begin)});
  }
  base_ = inline_bytes_.data();
  return ParseStatus::kComplete;
}

ParseStatus CommandParser::set_error(std::string_view message) {
  error_ = message;
  return ParseStatus::kError;
}

}  // namespace tallytree::resp
