#pragma once

#include <charconv>
#include <optional>

#include "base/bytes.h"
#include "server/resp/command_parser.h"

namespace tallytree::resp {

// Recognizes the commands that differ from a parsed one in a single argument of under 1,000 bytes.
class CommandTemplate {
 public:
  // `command` holds the bytes that `parser` has just completed, and must outlive this object.
  // Precondition: 0 < argument_index < parser.get_argument_count(). An inline command matches none.
  CommandTemplate(ByteView command, const CommandParser& parser, std::size_t argument_index) {
    if (command.starts_with('*')) {
      const auto get_end_offset = [&](std::size_t index) {
        const ByteView argument = parser.get_argument(index);
        return static_cast<std::size_t>(argument.data() - command.data()) + argument.size();
      };
      prefix_ = command.substr(0, get_end_offset(argument_index - 1) + ByteView("\r\n$").size());
      suffix_ = command.substr(get_end_offset(argument_index));
    }
  }

  struct Match {
    ByteView argument;
    std::size_t command_size;
  };

  // Returns nothing unless `input` starts with a complete such command.
  [[nodiscard]] std::optional<Match> match_command(ByteView input) const {
    if (prefix_.empty() || !input.starts_with(prefix_)) {
      return std::nullopt;
    }
    const ByteView digits = input.substr(prefix_.size(), 3);
    std::size_t size = 0;
    const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), size);
    const auto offset = static_cast<std::size_t>(end - input.data()) + 2;
    if (error != std::errc() || input.size() < offset + size || end[0] != '\r' || end[1] != '\n' ||
        !input.substr(offset + size).starts_with(suffix_)) {
      return std::nullopt;
    }
    return Match{input.substr(offset, size), offset + size + suffix_.size()};
  }

 private:
  ByteView prefix_;
  ByteView suffix_;
};

}  // namespace tallytree::resp
