#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace tallytree::resp {

// These two admit one SUBSCRIBE with 10,000 channels.
inline constexpr std::size_t kMaxCommandSize = std::size_t{1} << 20U;
inline constexpr std::size_t kMaxArgumentCount = 16'384;
inline constexpr std::size_t kMaxInlineCommandSize = 16'384;

enum class ParseStatus : std::uint8_t { kIncomplete, kComplete, kError };

// Parses arrays of bulk strings and inline commands. Performs no I/O. The time is linear in the
// input however it is split, and the memory is linear in the input received.
class CommandParser {
 public:
  // `input` starts at a command's first byte. After kIncomplete, the next call must pass the same
  // bytes and more, at any address. After kError the parser is unusable.
  [[nodiscard]] ParseStatus parse_command(ByteView input, std::size_t max_size = kMaxCommandSize);

  // After kComplete: the number of input bytes of the command.
  [[nodiscard]] std::size_t get_command_size() const { return command_size_; }
  // After kComplete. Includes the command's name; 0 for a blank line or an empty array.
  [[nodiscard]] std::size_t get_argument_count() const { return arguments_.size(); }
  // The result is valid until the next call to parse, and as long as `input` is.
  [[nodiscard]] std::string_view get_argument(std::size_t index) const {
    return {base_ + arguments_[index].offset, arguments_[index].size};
  }
  [[nodiscard]] std::string_view get_error() const { return error_; }
  // Frees the buffers that a large command has left, which invalidates its arguments. Returns the
  // size of the remaining ones.
  std::size_t release_memory();

 private:
  struct Argument {
    std::uint32_t offset;
    std::uint32_t size;
  };

  ParseStatus parse_array(ByteView input, std::size_t max_size);
  ParseStatus parse_inline(ByteView input);
  // Parses "<type><digits>\r\n" at `offset`, and advances `offset` if it is complete.
  ParseStatus parse_length(ByteView input, std::size_t& offset, std::size_t& length);
  ParseStatus set_error(std::string_view message);

  // The input before this offset is parsed. 0 between commands.
  std::size_t offset_ = 0;
  std::size_t expected_argument_count_ = 0;
  std::size_t command_size_ = 0;
  const char* base_ = nullptr;
  std::vector<Argument> arguments_;
  // The unescaped arguments of an inline command.
  Bytes inline_bytes_;
  std::string_view error_;
};

}  // namespace tallytree::resp
