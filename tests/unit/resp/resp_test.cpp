#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "server/resp/command_parser.h"
#include "server/resp/reply_writer.h"

namespace tallytree::resp {
namespace {

using namespace std::string_literals;
using Commands = std::vector<std::vector<std::string>>;

// Passes `input` in parts of `part_size` bytes. An error becomes the command {"error", message}.
Commands parse_commands(ByteView input, std::size_t part_size) {
  CommandParser parser;
  Commands commands;
  Bytes buffer;
  for (std::size_t offset = 0; offset < input.size(); offset += part_size) {
    buffer.append(input.substr(offset, part_size));
    ParseStatus status = parser.parse_command(buffer);
    for (; status == ParseStatus::kComplete; status = parser.parse_command(buffer)) {
      commands.emplace_back();
      for (std::size_t index = 0; index < parser.get_argument_count(); ++index) {
        commands.back().emplace_back(parser.get_argument(index));
      }
      buffer.erase(0, parser.get_command_size());
    }
    if (status == ParseStatus::kError) {
      commands.push_back({"error", std::string(parser.get_error())});
      break;
    }
  }
  return commands;
}

void expect_commands(ByteView input, const Commands& expected) {
  for (const std::size_t part_size : {1, 2, 3, 5, 7, 11, 1 << 30}) {
    EXPECT_EQ(parse_commands(input, part_size), expected) << "part_size " << part_size;
  }
}

void expect_error(ByteView input, const std::string& message) {
  expect_commands(input, {{"error", message}});
}

TEST(CommandParserTest, ParsesArraysWithBinaryArguments) {
  expect_commands("*2\r\n$4\r\nECHO\r\n$4\r\n\r\n\0*\r\n*0\r\n*1\r\n$0\r\n\r\n"s,
                  {{"ECHO", "\r\n\0*"s}, {}, {""}});
}

TEST(CommandParserTest, ParsesCommandsThatResembleThePreviousOne) {
  const std::string prefix = "*3\r\n$1\r\nC\r\n$1\r\ns\r\n";
  expect_commands(prefix + "$2\r\nk1\r\n" + prefix + "$2\r\nk2\r\n" + "C s k3\r\n" + prefix +
                      "$2\r\n\r\n\r\n" + prefix + "$3\r\nk44\r\n" + prefix + "$3\r\nk555\r\n",
                  {{"C", "s", "k1"},
                   {"C", "s", "k2"},
                   {"C", "s", "k3"},
                   {"C", "s", "\r\n"},
                   {"C", "s", "k44"},
                   {"error", "expected CRLF after a bulk string"}});
}

TEST(CommandParserTest, ParsesInlineCommands) {
  expect_commands("PING\r\n\r\n  a \t b\n*1\r\n$1\r\nc\r\n", {{"PING"}, {}, {"a", "b"}, {"c"}});
  expect_commands(R"(a "b c\x41\n\"" 'd\'e\n' "")"s + "\n", {{"a", "b cA\n\"", "d'e\\n", ""}});
}

TEST(CommandParserTest, RefusesMalformedInput) {
  expect_error("*-1\r\n", "invalid length");
  expect_error("*\r\n", "invalid length");
  expect_error("*1\n$1", "invalid length");
  expect_error("*1\r\n$18446744073709551617\r\na\r\n", "invalid length");
  expect_error("*1\r\n*1\r\n", "expected a bulk string");
  expect_error("*1\r\n$1\r\nab\r\n", "expected CRLF after a bulk string");
  expect_error("a \"b\n", "unbalanced quotes");
  expect_error("a 'b'c\n", "unbalanced quotes");
}

TEST(CommandParserTest, RefusesLargeCommandsBeforeTheirData) {
  expect_error("*16385\r\n", "too many arguments");
  expect_error("*1\r\n$9999999999\r\n", "command is too large");
  expect_error(Bytes(kMaxInlineCommandSize, 'a'), "command is too large");
}

TEST(CommandParserTest, AcceptsExactlyTheMaximumSize) {
  const auto encode_command = [](std::size_t size) {
    return "*1\r\n$" + std::to_string(size) + "\r\n" + Bytes(size, 'a') + "\r\n";
  };
  const std::size_t size = kMaxCommandSize - 16;
  ASSERT_EQ(encode_command(size).size(), kMaxCommandSize);
  expect_commands(encode_command(size), {{Bytes(size, 'a')}});
  expect_error(encode_command(size + 1), "command is too large");
}

TEST(CommandParserTest, DoesNotParseAnArgumentTwice) {
  CommandParser parser;
  ASSERT_EQ(parser.parse_command("*2\r\n$1\r\na\r\n$1"), ParseStatus::kIncomplete);
  EXPECT_EQ(parser.parse_command("*???????a??$1\r\nb\r\n"), ParseStatus::kComplete);
}

Bytes write_every_type(Version version) {
  Bytes output;
  ReplyWriter writer(output, version);
  writer.add_map_header(1).add_string("a\r\n").add_integer(UINT64_MAX);
  writer.add_push_header(2).add_null().add_null_array().add_status("OK").add_error("ERR a\r\n+b");
  return output;
}

TEST(ReplyWriterTest, WritesBothVersions) {
  EXPECT_EQ(
      write_every_type(Version::kResp2),
      "*2\r\n$3\r\na\r\n\r\n:18446744073709551615\r\n*2\r\n$-1\r\n*-1\r\n+OK\r\n-ERR a??+b\r\n");
  EXPECT_EQ(write_every_type(Version::kResp3),
            "%1\r\n$3\r\na\r\n\r\n:18446744073709551615\r\n>2\r\n_\r\n_\r\n+OK\r\n-ERR a??+b\r\n");
}

}  // namespace
}  // namespace tallytree::resp
