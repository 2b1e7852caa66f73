#include "server/resp/reply_writer.h"

#include <array>

#include "base/decimal.h"

namespace tallytree::resp {

ReplyWriter& ReplyWriter::add_string(ByteView bytes) {
  add_number('$', bytes.size());
  output_.append(bytes).append("\r\n");
  return *this;
}

ReplyWriter& ReplyWriter::add_null() {
  output_.append(version_ == Version::kResp3 ? ByteView("_\r\n") : ByteView("$-1\r\n"));
  return *this;
}

ReplyWriter& ReplyWriter::add_null_array() {
  output_.append(version_ == Version::kResp3 ? ByteView("_\r\n") : ByteView("*-1\r\n"));
  return *this;
}

ReplyWriter& ReplyWriter::add_map_header(std::size_t pair_count) {
  return version_ == Version::kResp3 ? add_number('%', pair_count)
                                     : add_number('*', 2 * pair_count);
}

ReplyWriter& ReplyWriter::add_push_header(std::size_t count) {
  return add_number(version_ == Version::kResp3 ? '>' : '*', count);
}

ReplyWriter& ReplyWriter::add_line(char type, std::string_view text) {
  output_.push_back(type);
  for (const char character : text) {
    output_.push_back(character >= ' ' && character <= '~' ? character : '?');
  }
  output_.append("\r\n");
  return *this;
}

ReplyWriter& ReplyWriter::add_number(char type, std::uint64_t value) {
  std::array<char, kMaxDecimalSize + 4> line{type};
  char* end = write_decimal(&line[1], value);
  *end++ = '\r';
  *end++ = '\n';
  output_.append(line.data(), static_cast<std::size_t>(end - line.data()));
  return *this;
}

}  // namespace tallytree::resp
