// The Redis commands that stock clients and tools send on their own.
#include <fmt/format.h>

#include "server/api/resp_connection.h"
#include "server/pipeline/text.h"

namespace tallytree {
namespace {

// The Redis version whose protocol is served. Clients select features by it.
constexpr std::string_view kRedisVersion = "7.0.0";
constexpr std::string_view kNoTransactions =
    "transactions are not supported; use a plain pipeline, such as pipeline(transaction=False)";

}  // namespace

// A user name is ignored.
void RespConnection::authenticate_client() {
  if (check_token(get_argument(get_argument_count() - 1))) {
    add_ok();
  }
}

bool RespConnection::check_token(std::string_view token) {
  const bool is_valid = authenticate_token(tokens_, token);
  if (!is_valid) {
    add_error("NOAUTH", "the token is not valid");
  }
  return is_valid;
}

void RespConnection::negotiate_version() {
  resp::Version version = version_;
  if (get_argument_count() > 1) {
    const auto number = parse_unsigned(get_argument(1), 2, 3);
    if (!number) {
      return add_error("NOPROTO", "unsupported protocol version");
    }
    version = static_cast<resp::Version>(*number);
  }
  for (std::size_t index = 2; index < get_argument_count();) {
    const std::string_view option = get_argument(index);
    if (equals_ignoring_case(option, "auth") && index + 2 < get_argument_count()) {
      if (!check_token(get_argument(index + 2))) {
        return;
      }
      index += 3;
    } else if (equals_ignoring_case(option, "setname") && index + 1 < get_argument_count()) {
      index += 2;
    } else {
      return add_error("ERR", "the options of HELLO are AUTH user token and SETNAME name");
    }
  }
  version_ = version;
  compose_reply([&](resp::ReplyWriter& writer) {
    writer.add_map_header(7);
    writer.add_string("server").add_string("tallytree");
    writer.add_string("version").add_string(kRedisVersion);
    writer.add_string("proto").add_integer(static_cast<std::uint64_t>(version_));
    writer.add_string("id").add_integer(get_id());
    writer.add_string("mode").add_string("standalone");
    writer.add_string("role").add_string("master");
    writer.add_string("modules").add_array_header(0);
  });
}

void RespConnection::answer_ping() {
  const std::string_view message = get_argument_count() > 1 ? get_argument(1) : "";
  compose_reply([&](resp::ReplyWriter& writer) {
    if (is_subscribed() && version_ == resp::Version::kResp2) {
      writer.add_array_header(2).add_string("pong").add_string(message);
    } else if (get_argument_count() > 1) {
      writer.add_string(message);
    } else {
      writer.add_status("PONG");
    }
  });
}

void RespConnection::answer_echo() {
  compose_reply([&](resp::ReplyWriter& writer) { writer.add_string(get_argument(1)); });
}

void RespConnection::answer_info() {
  compose_reply([&](resp::ReplyWriter& writer) {
    writer.add_string(fmt::format(
        "# Server\r\nserver_name:tallytree\r\nredis_version:{}\r\nredis_mode:standalone\r\n\r\n"
        "# Persistence\r\nloading:0\r\n\r\n# Replication\r\nrole:master\r\n",
        kRedisVersion));
  });
}

// Names and library versions are accepted and not stored.
void RespConnection::answer_client() {
  const std::string_view subcommand = get_argument(1);
  if (equals_ignoring_case(subcommand, "setinfo") || equals_ignoring_case(subcommand, "setname")) {
    add_ok();
  } else if (equals_ignoring_case(subcommand, "timeout")) {
    const auto timeout_ms = get_argument_count() == 3
                                ? parse_unsigned(get_argument(2), 0, kMaxClientTimeoutMs)
                                : std::nullopt;
    if (!timeout_ms) {
      return add_error("ERR",
                       "CLIENT TIMEOUT takes milliseconds from 1 to 2147483647, or 0 for none");
    }
    set_client_timeout(timeout_ms == 0U ? ClientTimeout() : std::chrono::milliseconds(*timeout_ms));
    add_ok();
  } else if (equals_ignoring_case(subcommand, "unordered")) {
    enable_unordered_replies();
  } else if (equals_ignoring_case(subcommand, "id")) {
    compose_reply([&](resp::ReplyWriter& writer) { writer.add_integer(get_id()); });
  } else {
    add_error("ERR", fmt::format("unknown subcommand '{}'", subcommand.substr(0, 32)));
  }
}

void RespConnection::enable_unordered_replies() {
  if (get_argument_count() != 2) {
    return add_error("ERR", "CLIENT UNORDERED takes no arguments");
  }
  if (is_subscribed()) {
    return add_error("ERR", kNoUnorderedSubscriptions);
  }
  add_ok();
  if (!is_tagging()) {
    begin_tagging([](std::uint32_t tag, Bytes& output) {
      (TextBuffer<32>() << "*2\r\n:" << tag << "\r\n").move_text(output);
    });
  }
}

// redis-cli asks for command descriptions, and works without any.
void RespConnection::answer_command() {
  compose_reply([&](resp::ReplyWriter& writer) {
    const std::string_view subcommand = get_argument_count() > 1 ? get_argument(1) : "";
    if (equals_ignoring_case(subcommand, "docs")) {
      writer.add_map_header(0);
    } else if (equals_ignoring_case(subcommand, "count")) {
      writer.add_integer(0);
    } else {
      writer.add_array_header(0);
    }
  });
}

// redis-benchmark prints these two parameters.
void RespConnection::answer_config() {
  if (!equals_ignoring_case(get_argument(1), "get")) {
    return add_error("ERR", "the only subcommand of CONFIG is GET");
  }
  std::map<std::string_view, std::string_view> parameters;
  for (std::size_t index = 2; index < get_argument_count(); ++index) {
    if (equals_ignoring_case(get_argument(index), "save")) {
      parameters["save"] = "";
    } else if (equals_ignoring_case(get_argument(index), "appendonly")) {
      parameters["appendonly"] = "yes";
    }
  }
  compose_reply([&](resp::ReplyWriter& writer) {
    writer.add_map_header(parameters.size());
    for (const auto& parameter : parameters) {
      writer.add_string(parameter.first).add_string(parameter.second);
    }
  });
}

void RespConnection::select_database() {
  if (get_argument(1) != "0") {
    return add_error("ERR", "DB index is out of range");
  }
  add_ok();
}

void RespConnection::answer_quit() {
  add_ok();
  close_after_replies();
}

// A transaction is refused at its EXEC, and none of its commands runs. MULTI itself cannot be
// refused: some clients have already sent the commands, whose seats they would discard, while
// others never send EXEC and expect their next commands to run.
void RespConnection::begin_transaction() {
  queued_count_ = 0;
  add_ok();
}

void RespConnection::queue_command() {
  queued_count_ = queued_count_.value_or(0) + 1;
  if (queued_count_ > kMaxQueuedCount) {
    add_error("EXECABORT", kNoTransactions);
    return close_after_replies();
  }
  add_reply("+QUEUED\r\n");
}

// Each command gets its own error, because phpredis reads one reply per command whatever EXEC
// returns. It throws an exception for this prefix, whereas it returns false for both ERR and null.
void RespConnection::abort_transaction() {
  const std::optional<std::size_t> count = std::exchange(queued_count_, std::nullopt);
  if (!count) {
    return add_error("ERR", "EXEC without MULTI");
  }
  compose_reply([&](resp::ReplyWriter& writer) {
    writer.add_array_header(*count);
    for (std::size_t index = 0; index < *count; ++index) {
      writer.add_error(fmt::format("EXECABORT {}", kNoTransactions));
    }
  });
}

void RespConnection::discard_transaction() {
  if (!std::exchange(queued_count_, std::nullopt)) {
    return add_error("ERR", "DISCARD without MULTI");
  }
  add_ok();
}

void RespConnection::refuse_http() {
  add_error("ERR", "this is resp_port; send HTTP requests to http_port");
  close_after_replies();
}

}  // namespace tallytree
