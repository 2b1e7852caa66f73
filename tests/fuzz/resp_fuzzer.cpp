// The RESP parser must return the same commands however the input is split. The first input byte
// is the size of each delivery.
#include "base/invariant.h"
#include "fuzzer.h"
#include "server/resp/command_parser.h"

namespace tallytree::fuzz {
namespace {

using Command = std::vector<Bytes>;

std::vector<Command> parse_commands(ByteView input, std::size_t delivery_size) {
  std::vector<Command> commands;
  resp::CommandParser parser;
  std::size_t start = 0;
  for (std::size_t end = 0; end < input.size();) {
    end = std::min(input.size(), end + delivery_size);
    const SharedBytes buffer = copy_exactly(input.substr(start, end - start));
    for (ByteView unparsed = buffer.view; !unparsed.empty();) {
      const resp::ParseStatus status = parser.parse_command(unparsed);
      if (status == resp::ParseStatus::kError) {
        TALLYTREE_ASSERT(!parser.get_error().empty());
        return commands;
      }
      if (status == resp::ParseStatus::kIncomplete) {
        break;
      }
      const std::size_t size = parser.get_command_size();
      TALLYTREE_ASSERT(size > 0 && size <= unparsed.size());
      Command& command = commands.emplace_back();
      for (std::size_t index = 0; index < parser.get_argument_count(); ++index) {
        command.emplace_back(parser.get_argument(index));
      }
      unparsed.remove_prefix(size);
      start += size;
    }
  }
  return commands;
}

Bytes encode_command(const Command& command) {
  Bytes bytes = "*" + std::to_string(command.size()) + "\r\n";
  for (const Bytes& argument : command) {
    bytes += "$" + std::to_string(argument.size()) + "\r\n" + argument + "\r\n";
  }
  return bytes;
}

}  // namespace

std::vector<Bytes> create_seeds() {
  return {"\x01" + encode_command({"CLAIM", "sale", "key", "2"}) + encode_command({"PING"}),
          "\x07" + encode_command({}) + encode_command({"ECHO", "", "\r\n"}),
          "\x03PING\r\n\nCLAIM sale \"a\\x41\\n\" 'b\\'c'\r\n", "\x02*-1\r\n*1\r\n$-1\r\n"};
}

void run_input(ByteView input) {
  if (input.empty()) {
    return;
  }
  const ByteView stream = input.substr(1);
  // At most about 256 deliveries, since each one copies the unparsed bytes.
  const std::size_t delivery_size = 1 + static_cast<std::uint8_t>(input[0]) + stream.size() / 256;
  const std::vector<Command> commands = parse_commands(stream, stream.size());
  TALLYTREE_ASSERT(parse_commands(stream, delivery_size) == commands);

  Bytes encoded_stream;
  for (const Command& command : commands) {
    encoded_stream += encode_command(command);
  }
  TALLYTREE_ASSERT(parse_commands(encoded_stream, encoded_stream.size()) == commands);
}

}  // namespace tallytree::fuzz
