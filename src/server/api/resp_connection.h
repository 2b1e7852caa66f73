#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "server/api/event_hub.h"
#include "server/api/key_replies.h"
#include "server/auth/token_store.h"
#include "server/pipeline/client_connection.h"
#include "server/resp/command_parser.h"
#include "server/resp/reply_writer.h"

namespace tallytree {

// One RESP connection. The commands are in resp_*_commands.cpp.
class RespConnection final : public ClientConnection {
 public:
  static constexpr std::size_t kMaxChannelCount = 10'000;
  static constexpr std::size_t kMaxQueuedCount = 1000;
  static constexpr std::size_t kMaxUnauthenticatedCommandSize = 4096;

  // The references must outlive the last request.
  RespConnection(AcceptedConnection accepted, const TokenStore& tokens, const ClientPort& port,
                 EventHub& events)
      : ClientConnection(std::move(accepted)), tokens_(tokens), port_(port), events_(events) {}

 private:
  // A subscription's replies and messages do not correspond to one command each.
  static constexpr std::string_view kNoUnorderedSubscriptions =
      "CLIENT UNORDERED and subscriptions need separate connections";

  struct Command;
  // The arguments of a key command: `sale key`, `sale key key ...` or `sale key sale key ...`.
  enum class KeyList : std::uint8_t { kOneKey, kOneSale, kManySales };

  ParseProgress parse_request(ByteView input) override;
  std::size_t release_parser_memory() override { return parser_.release_memory(); }
  // Like Redis, RESP has no half-close: a client that has stopped sending is gone.
  void handle_input_end() override { abandon_replies(); }
  void withhold_seats() override { abandon_replies(); }
  [[nodiscard]] Bytes encode_refusal(std::string_view detail) const override;
  [[nodiscard]] bool is_bound_to_token() const override { return true; }
  [[nodiscard]] bool is_subscribed() const override { return !subscriptions_.empty(); }
  [[nodiscard]] std::size_t get_channel_count() const override { return subscriptions_.size(); }

  [[nodiscard]] static const Command* find_command(std::string_view name);
  void execute_command();
  // Adds an error and returns false if the connection may not run `command` now.
  bool check_command(const Command& command);

  [[nodiscard]] std::size_t get_argument_count() const { return parser_.get_argument_count(); }
  [[nodiscard]] std::string_view get_argument(std::size_t index) const {
    return parser_.get_argument(index);
  }
  // Adds the reply that write_reply(resp::ReplyWriter&) produces.
  template <class Function>
  void compose_reply(const Function& write_reply) {
    Bytes reply;
    resp::ReplyWriter writer(reply, version_);
    write_reply(writer);
    add_reply(std::move(reply));
  }
  void add_error(std::string_view prefix, std::string_view detail);
  void add_ok();

  // Sale commands.
  void read_sale();
  void create_sale();
  void edit_sale();
  void list_unsold_seats();
  // Adds the options from `first_index` on to `edit`. Returns false after replying with an error.
  // Unless `tour` is nullptr, it gets the option TOUR.
  bool parse_sale_options(std::size_t first_index, SaleEdit& edit, std::string* tour = nullptr);
  bool check_sale_name(std::string_view name);
  // With kHasValue, a quantity or a time follows each key.
  template <KeyAction kAction, bool kHasValue, KeyList kList>
  void submit_keys() {
    submit_key_command(kAction, kHasValue, kList);
  }
  // Consumes and refuses the next commands that equal the current one, `claim`, but for the key.
  void refuse_similar_claims(const KeyBatch& claim, const BatchEncoding& encoding);
  void submit_key_command(KeyAction action, bool has_value, KeyList list);
  // Submits one claim, whose options start at the argument `option_index`.
  void claim_with_options(std::size_t option_index, RespShape shape);
  void claim_best_seats() { claim_with_options(4, RespShape::kNamedSeatRange); }
  void claim_with_option_columns();
  void void_key();
  void void_listed_key();
  // `sale` is a valid sale name or sale list.
  template <class VoidOperation>
  void submit_void(std::string_view sale);
  void subscribe_channels();
  // Returns the reply of SUBSCRIBE.
  [[nodiscard]] Bytes add_channels(const std::vector<std::string>& channels);
  void add_channel(std::string_view channel, Bytes& first_messages);
  void unsubscribe_channels();
  void unsubscribe_patterns() { confirm_no_subscription("punsubscribe", subscriptions_.size()); }
  void unsubscribe_shard_channels() { confirm_no_subscription("sunsubscribe", 0); }
  void confirm_no_subscription(std::string_view kind, std::size_t remaining_count);
  [[nodiscard]] Bytes encode_subscription_reply(std::string_view kind,
                                                std::optional<std::string_view> channel,
                                                std::size_t count) const;
  void refuse_increment();

  // Tour commands.
  void create_tour();
  void edit_tour();
  void read_tour();
  void read_availability();
  // Checks the tour's name, and adds the options to `edit`. Returns false after replying with an
  // error.
  bool parse_tour_command(TourEdit& edit);

  // Commands that stock clients send.
  void authenticate_client();
  bool check_token(std::string_view token);
  void negotiate_version();
  void answer_ping();
  void answer_echo();
  void answer_info();
  void answer_client();
  void enable_unordered_replies();
  void answer_command();
  void answer_config();
  void select_database();
  void answer_quit();
  void begin_transaction();
  void queue_command();
  void abort_transaction();
  void discard_transaction();
  void refuse_http();

  const TokenStore& tokens_;
  const ClientPort& port_;
  EventHub& events_;
  resp::CommandParser parser_;
  // The previous command, if it exists, and its name as the client wrote it.
  const Command* last_command_ = nullptr;
  std::string last_command_name_;
  // Valid during execute_command: the input from the command on, and the part that is answered.
  ByteView input_;
  std::size_t consumed_size_ = 0;
  resp::Version version_ = resp::Version::kResp2;
  // From MULTI to its EXEC or DISCARD, the number of commands since MULTI.
  std::optional<std::size_t> queued_count_;
  // By channel.
  std::map<std::string, EventHub::Subscription, std::less<>> subscriptions_;
};

}  // namespace tallytree
