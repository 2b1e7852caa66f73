#include "server/api/resp_connection.h"

#include <fmt/format.h>

#include <array>

#include "server/api/errors.h"
#include "server/pipeline/text.h"

namespace tallytree {

struct RespConnection::Command {
  // The restricted mode, if any, in which the command is still allowed.
  enum Mode : std::uint8_t { kNormal, kSubscribed, kTransaction, kEvery };

  std::string_view name;
  // Both include the name.
  std::size_t min_argument_count;
  std::size_t max_argument_count;
  Access access;
  void (RespConnection::*execute)();
  Mode mode = kNormal;
};

const RespConnection::Command* RespConnection::find_command(std::string_view name) {
  using Self = RespConnection;
  using enum KeyAction;
  using enum KeyList;
  constexpr std::size_t kAny = resp::kMaxArgumentCount;
  static constexpr auto kCommands = std::to_array<Command>({
      {"sale.claim", 3, 7, Access::kClient, &Self::submit_keys<kClaim, false, kOneKey>},
      {"sale.claimn", 4, 8, Access::kClient, &Self::submit_keys<kClaim, true, kOneKey>},
      {"sale.mclaim", 3, kAny, Access::kClient, &Self::submit_keys<kClaim, false, kOneSale>},
      {"sale.mclaimn", 4, kAny, Access::kClient, &Self::submit_keys<kClaim, true, kOneSale>},
      {"sale.get", 2, 2, Access::kAnyToken, &Self::read_sale},
      {"sale.lookup", 3, 3, Access::kLookup, &Self::submit_keys<kLookUp, false, kOneKey>},
      {"sale.confirm", 4, 4, Access::kClient, &Self::submit_keys<kConfirm, true, kOneKey>},
      {"sale.release", 3, 3, Access::kClient, &Self::submit_keys<kRelease, false, kOneKey>},
      {"sale.mlookup", 3, kAny, Access::kLookup, &Self::submit_keys<kLookUp, false, kOneSale>},
      {"sale.mconfirm", 4, kAny, Access::kClient, &Self::submit_keys<kConfirm, true, kOneSale>},
      {"sale.mrelease", 3, kAny, Access::kClient, &Self::submit_keys<kRelease, false, kOneSale>},
      {"sales.mclaim", 4, kAny, Access::kClient, &Self::submit_keys<kClaim, true, kManySales>},
      {"sales.mlookup", 3, kAny, Access::kLookup, &Self::submit_keys<kLookUp, false, kManySales>},
      {"sales.mconfirm", 4, kAny, Access::kClient, &Self::submit_keys<kConfirm, true, kManySales>},
      {"sales.mrelease", 3, kAny, Access::kClient, &Self::submit_keys<kRelease, false, kManySales>},
      {"sales.mclaimx", 6, kAny, Access::kClient, &Self::claim_with_option_columns},
      {"tour.claim", 4, 8, Access::kClient, &Self::claim_best_seats},
      {"tour.void", 3, 3, Access::kClient, &Self::void_listed_key},
      {"sale.void", 3, 3, Access::kClient, &Self::void_key},
      {"sale.create", 3, 17, Access::kAdmin, &Self::create_sale},
      {"sale.edit", 4, 16, Access::kAdmin, &Self::edit_sale},
      {"sale.unsold", 3, 3, Access::kAuditor, &Self::list_unsold_seats},
      {"tour.availability", 2, 2, Access::kAnyToken, &Self::read_availability},
      {"tour.get", 2, 2, Access::kAnyToken, &Self::read_tour},
      {"tour.create", 2, 8, Access::kAdmin, &Self::create_tour},
      {"tour.edit", 4, 8, Access::kAdmin, &Self::edit_tour},
      {"subscribe", 2, kAny, Access::kAnyToken, &Self::subscribe_channels, Command::kSubscribed},
      {"unsubscribe", 1, kAny, Access::kAnyToken, &Self::unsubscribe_channels,
       Command::kSubscribed},
      {"punsubscribe", 1, kAny, Access::kAnyToken, &Self::unsubscribe_patterns,
       Command::kSubscribed},
      {"sunsubscribe", 1, kAny, Access::kAnyToken, &Self::unsubscribe_shard_channels,
       Command::kSubscribed},
      {"incr", 1, kAny, Access::kAnyToken, &Self::refuse_increment},
      {"incrby", 1, kAny, Access::kAnyToken, &Self::refuse_increment},
      {"auth", 2, 3, Access::kPublic, &Self::authenticate_client},
      {"hello", 1, 7, Access::kPublic, &Self::negotiate_version},
      {"quit", 1, kAny, Access::kPublic, &Self::answer_quit, Command::kEvery},
      {"ping", 1, 2, Access::kAnyToken, &Self::answer_ping, Command::kSubscribed},
      {"echo", 2, 2, Access::kAnyToken, &Self::answer_echo},
      {"info", 1, kAny, Access::kAnyToken, &Self::answer_info},
      {"client", 2, kAny, Access::kAnyToken, &Self::answer_client},
      {"command", 1, kAny, Access::kAnyToken, &Self::answer_command},
      {"config", 3, kAny, Access::kAnyToken, &Self::answer_config},
      {"select", 2, 2, Access::kAnyToken, &Self::select_database},
      {"readonly", 1, 1, Access::kAnyToken, &Self::add_ok},
      {"multi", 1, 1, Access::kAnyToken, &Self::begin_transaction},
      {"exec", 1, 1, Access::kAnyToken, &Self::abort_transaction, Command::kTransaction},
      {"discard", 1, 1, Access::kAnyToken, &Self::discard_transaction, Command::kTransaction},
      {"host:", 1, kAny, Access::kPublic, &Self::refuse_http, Command::kEvery},
  });
  for (const Command& command : kCommands) {
    if (equals_ignoring_case(name, command.name)) {
      return &command;
    }
  }
  return nullptr;
}

ClientConnection::ParseProgress RespConnection::parse_request(ByteView input) {
  const resp::ParseStatus status = parser_.parse_command(
      input, get_credential() == nullptr ? kMaxUnauthenticatedCommandSize : resp::kMaxCommandSize);
  if (status != resp::ParseStatus::kComplete) {
    if (status == resp::ParseStatus::kError) {
      add_error("ERR Protocol error:", parser_.get_error());
      close_after_replies();
    }
    return {};
  }
  input_ = input;
  consumed_size_ = parser_.get_command_size();
  if (get_argument_count() != 0) {
    execute_command();
  }
  return {consumed_size_, true};
}

void RespConnection::execute_command() {
  // Most connections repeat one command.
  if (const std::string_view name = get_argument(0);
      last_command_ == nullptr || name != last_command_name_) {
    last_command_ = find_command(name);
    last_command_name_ = last_command_ == nullptr ? "" : name;
  }
  const Command* command = last_command_;
  if (queued_count_ && (command == nullptr || command->mode < Command::kTransaction)) {
    queue_command();
  } else if (command == nullptr) {
    add_error("ERR", fmt::format("unknown command '{}'", get_argument(0).substr(0, 32)));
  } else if (check_command(*command)) {
    (this->*command->execute)();
  }
}

bool RespConnection::check_command(const Command& command) {
  const Credential* credential = get_credential();
  const auto is_allowed_in = [&](Command::Mode mode) {
    return command.mode == mode || command.mode == Command::kEvery;
  };
  if (command.access != Access::kPublic && (credential == nullptr || credential->is_revoked())) {
    add_error("NOAUTH", "Authentication required. Send AUTH with a token.");
  } else if (credential != nullptr && !credential->has_access(command.access)) {
    add_error("NOPERM", fmt::format("the token's role does not allow '{}'", command.name));
  } else if (get_argument_count() < command.min_argument_count ||
             get_argument_count() > command.max_argument_count) {
    add_error("ERR", fmt::format("wrong number of arguments for '{}' command", command.name));
  } else if (is_subscribed() && version_ == resp::Version::kResp2 &&
             !is_allowed_in(Command::kSubscribed)) {
    add_error("ERR", "a RESP2 subscriber may send only SUBSCRIBE, UNSUBSCRIBE, PING and QUIT");
  } else if (command.mode == Command::kSubscribed && is_tagging() && command.name != "ping") {
    add_error("ERR", kNoUnorderedSubscriptions);
  } else {
    return true;
  }
  return false;
}

Bytes RespConnection::encode_refusal(std::string_view detail) const {
  ApiError error = describe_error(Status::kOverloaded);
  error.problem.detail = detail;
  return encode_resp_error(error);
}

void RespConnection::add_error(std::string_view prefix, std::string_view detail) {
  compose_reply(
      [&](resp::ReplyWriter& writer) { writer.add_error(fmt::format("{} {}", prefix, detail)); });
}

void RespConnection::add_ok() { add_reply("+OK\r\n"); }

}  // namespace tallytree
