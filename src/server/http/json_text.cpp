#include "server/http/json_text.h"

#include <fmt/format.h>

#include <cstdint>
#include <iterator>

namespace tallytree::http {
namespace {

bool is_printable(char character) { return static_cast<std::uint8_t>(character - ' ') < 0x5F; }

bool needs_escape(char character) {
  return !is_printable(character) || character == '"' || character == '\\';
}

}  // namespace

void append_json_string(std::string_view text, Bytes& output) {
  output.push_back('"');
  // Without an early exit, the compiler vectorizes this loop.
  std::uint8_t has_escape = 0;
  for (const char character : text) {
    has_escape |= static_cast<std::uint8_t>(needs_escape(character));
  }
  std::size_t run_begin = 0;
  for (std::size_t index = 0; has_escape != 0 && index < text.size(); ++index) {
    const char character = text[index];
    if (!needs_escape(character)) {
      continue;
    }
    output.append(text.substr(run_begin, index - run_begin));
    run_begin = index + 1;
    if (is_printable(character)) {
      output.append({'\\', character});
    } else {
      fmt::format_to(std::back_inserter(output), "\\u{:04x}", static_cast<std::uint8_t>(character));
    }
  }
  output.append(text.substr(run_begin));
  output.push_back('"');
}

}  // namespace tallytree::http
