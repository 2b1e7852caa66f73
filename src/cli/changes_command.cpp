#include <fmt/format.h>

#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/serializer.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/standard_output.h"
#include "server/config/text_file.h"

namespace tallytree {
namespace {

constexpr int kPageSize = 20'000;
// With the gateway's deadline of 2 s, below the timeout of ClusterClient's attempts.
constexpr int kWaitMs = 1000;

struct ChangesOptions {
  ConnectionOptions connection;
  std::string cursor;
  std::string prefix;
  std::filesystem::path cursor_path;
  bool is_following = false;
};

// Returns the body of the next page. While following, it outlasts any outage.
std::string fetch_page(const ClusterClient& client, const ChangesOptions& options, bool waits) {
  HttpRequest request{
      .target = fmt::format("/v1/changes?limit={}&wait_ms={}", kPageSize, waits ? kWaitMs : 0)};
  for (const auto& [name, value] :
       {std::pair{"after", options.cursor}, {"prefix", options.prefix}}) {
    request.target += value.empty() ? "" : fmt::format("&{}={}", name, encode_path_segment(value));
  }
  HttpResponse response = client.send_to_gateway(request);
  for (; options.is_following && is_retryable(response);
       response = client.send_to_gateway(request)) {
    fmt::print(stderr, "tallytree: retrying after {}\n", describe_failure(response));
  }
  check_success({.target = "/v1/changes"}, response);
  return std::move(response.body);
}

std::string format_json_lines(const boost::json::array& values) {
  std::string text;
  std::array<char, 4096> buffer{};
  boost::json::serializer serializer;
  for (const boost::json::value& value : values) {
    for (serializer.reset(&value); !serializer.done();) {
      const auto part = serializer.read(buffer.data(), buffer.size());
      text.append(part.data(), part.size());
    }
    text.push_back('\n');
  }
  return text;
}

int print_changes(ChangesOptions options) {
  const ClusterClient client = create_client(options.connection, "auditor");
  std::string stored_cursor;
  if (!options.cursor_path.empty() && std::filesystem::exists(options.cursor_path)) {
    options.cursor = stored_cursor = boost::trim_copy(read_text_file(options.cursor_path));
    if (stored_cursor.empty()) {
      throw ConfigError(fmt::format("{} has no cursor", options.cursor_path.string()));
    }
  }
  for (bool has_more = true; has_more || options.is_following;) {
    boost::json::monotonic_resource memory;
    const boost::json::value page =
        boost::json::parse(fetch_page(client, options, !has_more), &memory);
    write_standard_output(format_json_lines(page.at("changes").as_array()));
    options.cursor = page.at("next_after").as_string().c_str();
    has_more = page.at("has_more").as_bool();
    if (!options.cursor_path.empty() && options.cursor != stored_cursor) {
      stored_cursor = options.cursor;
      write_text_file(options.cursor_path, stored_cursor + "\n", FileAccess::kOwnerOnly,
                      FileSync::kDurable);
    }
  }
  if (options.cursor_path.empty()) {
    fmt::print(stderr, "Continue with --after={}\n", options.cursor);
  }
  return 0;
}

}  // namespace

void add_changes_command(Command& program) {
  const auto options = std::make_shared<ChangesOptions>();
  Command command = program.add_subcommand("changes", "Print the change feed as JSON Lines");
  command.add_flag("-f,--follow", options->is_following,
                   "Wait for further changes, also through an outage");
  command.add_option("--after", options->cursor,
                     "A cursor, or latest; by default the feed starts at its oldest change");
  command.add_option("--prefix", options->prefix, "Only the sales whose name starts with this");
  command.add_option("--cursor-file", options->cursor_path,
                     "Gets the cursor after each printed page; if it exists, it replaces --after");
  add_connection_options(command, options->connection);
  command.set_action([options] { return print_changes(*options); });
}

}  // namespace tallytree
