// SALE.* and the channels.
#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "server/api/document_writers.h"
#include "server/api/errors.h"
#include "server/api/offer_watcher.h"
#include "server/api/reading_fields.h"
#include "server/api/resp_connection.h"
#include "server/api/sale_conflict.h"
#include "server/api/timestamp.h"
#include "server/pipeline/text.h"

namespace tallytree {
namespace {

constexpr std::string_view kAlarmPrefix = "soldout:";
constexpr std::string_view kOfferPrefix = "offered:";
constexpr SeatCount kUnsoldPageSize = 10'000;

void append_error(Status status, Bytes& output) {
  output += encode_resp_error(describe_error(status));
}

void append_reading(std::string_view sale, const SaleReading& reading, resp::Version version,
                    Bytes& output) {
  RespDocumentWriter writer(output, version);
  writer.add_text("sale", sale);
  writer.add_number("sale_id", reading.sale_id.get_value());
  writer.add_text("state", format_sale_state(reading.state));
  for (const CountField& field : list_count_fields(reading)) {
    writer.add_number(field.name, field.value);
  }
  for (const auto& [name, time] : list_time_fields(reading.settings, reading.paused_at)) {
    writer.add_time(name, time);
  }
  if (!reading.tour.empty()) {
    writer.add_text("tour", reading.tour);
  }
  writer.finish_document();
}

Bytes encode_reading(std::string_view sale, const OperationResult& result, resp::Version version) {
  if (result.status != Status::kOk) {
    Bytes output;
    append_error(result.status, output);
    return output;
  }
  // Merged reads complete one after another with the same reading.
  thread_local std::tuple<SaleReading, resp::Version, std::string> last_arguments;
  thread_local Bytes last_reply;
  const auto& reading = std::get<SaleReading>(result.value);
  if (const auto arguments = std::tie(reading, version, sale); arguments != last_arguments) {
    last_arguments = arguments;
    last_reply.clear();
    append_reading(sale, reading, version, last_reply);
  }
  return last_reply;
}

Bytes encode_change(const OperationResult& result) {
  if (result.status == Status::kOk || result.status == Status::kCreated) {
    return "+OK\r\n";
  }
  if (const auto* conflict = std::get_if<SaleConflict>(&result.value)) {
    return fmt::format("-{} {}\r\n", describe_error(result.status).resp_prefix,
                       describe_conflict(*conflict));
  }
  Bytes output;
  append_error(result.status, output);
  return output;
}

// Stores `text` in `field`. Returns `error` unless it is an integer from `min` to `max`.
template <class Integer>
std::string_view parse_count(std::string_view text, Integer min, Integer max,
                             std::optional<Integer>& field, std::string_view error) {
  const auto number = parse_unsigned(text, min, max);
  field = static_cast<Integer>(number.value_or(0));
  return number ? "" : error;
}

// Applies one option of SALE.CREATE or SALE.EDIT. Returns an error message, or an empty string.
std::string_view apply_option(std::string_view name, std::string_view value, SaleEdit& edit) {
  if (equals_ignoring_case(name, "capacity") && !edit.capacity) {
    return parse_count(value, 1U, kMaxCapacity, edit.capacity, kInvalidCapacity);
  }
  if (equals_ignoring_case(name, "maxquantity")) {
    return parse_count(value, Quantity{1}, kMaxQuantity, edit.max_quantity, kInvalidMaxQuantity);
  }
  if (equals_ignoring_case(name, "opensat")) {
    return edit.opens_at.emplace(parse_timestamp(value)) ? "" : kInvalidOpensAt;
  }
  if (equals_ignoring_case(name, "closesat")) {
    return edit.closes_at.emplace(parse_timestamp(value)) || equals_ignoring_case(value, "never")
               ? ""
               : kInvalidClosesAt;
  }
  if (equals_ignoring_case(name, "holdseconds")) {
    return parse_count(value, 0U, kMaxHoldSeconds, edit.hold_seconds, kInvalidHoldSeconds);
  }
  if (equals_ignoring_case(name, "waitlistcapacity")) {
    return parse_count(value, 0U, kMaxWaitlistCapacity, edit.waitlist_capacity,
                       kInvalidWaitlistCapacity);
  }
  if (equals_ignoring_case(name, "firstseat")) {
    return parse_count(value, 1U, kMaxCapacity, edit.first_seat, kInvalidFirstSeat);
  }
  return "the options are MAXQUANTITY, OPENSAT, CLOSESAT, HOLDSECONDS, WAITLISTCAPACITY, "
         "FIRSTSEAT, "
         "TOUR for SALE.CREATE, and CAPACITY for SALE.EDIT";
}

Bytes encode_unsold_page(const OperationResult& result, resp::Version version) {
  if (result.status != Status::kOk) {
    return encode_resp_error(describe_error(result.status));
  }
  const auto& page = std::get<SeatPage>(result.value);
  Bytes output;
  resp::ReplyWriter writer(output, version);
  writer.add_array_header(2).add_integer(page.next_after.value_or(0));
  writer.add_array_header(page.rows.size());
  for (const SeatRow& row : page.rows) {
    writer.add_integer(row.seat.get_value());
  }
  return output;
}

std::string_view get_channel_sale(std::string_view channel) {
  return channel.substr(channel.find(':') + 1);
}

// Turns the versions of one sale's record into the messages of one channel.
class ChannelWatcher {
 public:
  explicit ChannelWatcher(std::string_view channel)
      : is_alarm_channel_(channel.starts_with(kAlarmPrefix)) {}

  [[nodiscard]] EventHub::Topic get_topic() const {
    return is_alarm_channel_ ? EventHub::Topic::kAlarm : EventHub::Topic::kOffers;
  }

  // Returns an empty string if the channel has nothing new.
  [[nodiscard]] Bytes encode_message(const SaleRecord& record, resp::Version version) {
    Bytes output;
    if (is_alarm_channel_ ? record.has_alarm_fired && !std::exchange(has_sent_alarm_, true)
                          : offers_.take_new_offers(record)) {
      resp::ReplyWriter writer(output, version);
      writer.add_push_header(3).add_string("message");
      writer.add_string(
          fmt::format("{}{}", is_alarm_channel_ ? kAlarmPrefix : kOfferPrefix, record.name));
      writer.add_string(is_alarm_channel_ ? "sold_out" : std::to_string(record.offered_position));
    }
    return output;
  }

 private:
  bool is_alarm_channel_;
  bool has_sent_alarm_ = false;
  OfferWatcher offers_;
};

}  // namespace

bool RespConnection::check_sale_name(std::string_view name) {
  const bool is_valid = is_valid_sale_name(name);
  if (!is_valid) {
    add_error("ERR", kInvalidSaleName);
  }
  return is_valid;
}

void RespConnection::read_sale() {
  if (!check_sale_name(get_argument(1))) {
    return;
  }
  const std::string_view name = get_argument(1);
  submit_operation(ReadSale{std::string(name)},
                   [sale = std::string(name), version = version_](const OperationResult& result) {
                     return encode_reading(sale, result, version);
                   });
}

bool RespConnection::parse_sale_options(std::size_t first_index, SaleEdit& edit,
                                        std::string* tour) {
  for (std::size_t index = first_index; index < get_argument_count(); index += 2) {
    const std::string_view value = index + 1 < get_argument_count() ? get_argument(index + 1) : "";
    std::string_view error;
    if (tour != nullptr && equals_ignoring_case(get_argument(index), "tour")) {
      *tour = value;
      error = is_valid_sale_name(value) ? "" : kInvalidTourName;
    } else {
      error = apply_option(get_argument(index), value, edit);
    }
    if (!error.empty()) {
      add_error("ERR", error);
      return false;
    }
  }
  return true;
}

void RespConnection::create_sale() {
  if (!check_sale_name(get_argument(1))) {
    return;
  }
  SaleEdit edit;
  if (const auto error = apply_option("capacity", get_argument(2), edit); !error.empty()) {
    return add_error("ERR", error);
  }
  std::string tour;
  if (!parse_sale_options(3, edit, &tour)) {
    return;
  }
  if (!tour.empty()) {
    add_tour_defaults(edit);
  }
  if (const auto error = find_creation_error(edit); !error.empty()) {
    return add_error("ERR", error);
  }
  submit_operation(CreateSale{.sale = std::string(get_argument(1)),
                              .settings = merge_edit({}, edit),
                              .actor = get_credential()->get_name(),
                              .tour = tour},
                   encode_change);
}

void RespConnection::edit_sale() {
  if (SaleEdit edit; check_sale_name(get_argument(1)) && parse_sale_options(2, edit)) {
    submit_operation(EditSale{std::string(get_argument(1)), edit, get_credential()->get_name()},
                     encode_change);
  }
}

void RespConnection::list_unsold_seats() {
  if (!check_sale_name(get_argument(1))) {
    return;
  }
  const auto after = parse_unsigned(get_argument(2), 0, kMaxCapacity);
  if (!after) {
    return add_error("ERR", "the cursor must be an integer from 0 to 2000000000");
  }
  submit_exclusive_operation(ListSeats{.sale = std::string(get_argument(1)),
                                       .after = static_cast<SeatCount>(*after),
                                       .limit = kUnsoldPageSize,
                                       .is_unsold_only = true},
                             [version = version_](const OperationResult& result) {
                               return encode_unsold_page(result, version);
                             });
}

void RespConnection::refuse_increment() {
  add_error("ERR", "a request without a key cannot be retried safely; use SALE.CLAIM sale key");
}

// The confirmation tells the client that no alarm has fired unless one follows, so it waits for the
// root. Without the root the connection closes: clients then reconnect and subscribe again, which
// they do not after an error.
void RespConnection::subscribe_channels() {
  std::vector<std::string> channels;
  for (std::size_t index = 1; index < get_argument_count(); ++index) {
    const std::string_view channel = channels.emplace_back(get_argument(index));
    if (!channel.starts_with(kAlarmPrefix) && !channel.starts_with(kOfferPrefix)) {
      return add_error("ERR", "a channel must be soldout: or offered: followed by a sale name");
    }
    if (!check_sale_name(get_channel_sale(channel))) {
      return;
    }
  }
  if (!std::all_of(channels.begin(), channels.end(), [this](std::string_view channel) {
        return channel.starts_with(kAlarmPrefix) &&
               has_alarm_fired(port_, get_channel_sale(channel));
      })) {
    submit_precondition(ResolveSale{}, is_directory_confirmed);
  }
  add_reply(add_channels(channels));
}

// Subscribes to all of the channels or to none, since clients expect one error for the command.
Bytes RespConnection::add_channels(const std::vector<std::string>& channels) {
  const auto new_count = static_cast<std::size_t>(std::count_if(
      channels.begin(), channels.end(),
      [this](const std::string& channel) { return !subscriptions_.contains(channel); }));
  if (subscriptions_.size() + new_count > kMaxChannelCount) {
    return fmt::format("-ERR the limit is {} channels per connection\r\n", kMaxChannelCount);
  }
  if (!events_.can_subscribe(new_count)) {
    return encode_refusal(kTooManySubscriptions);
  }
  if (subscriptions_.empty()) {
    enable_liveness_check();
  }
  // Clients expect every confirmation of a command before any message.
  Bytes confirmations;
  Bytes first_messages;
  for (const std::string& channel : channels) {
    add_channel(channel, first_messages);
    confirmations += encode_subscription_reply("subscribe", channel, subscriptions_.size());
  }
  return confirmations + first_messages;
}

void RespConnection::add_channel(std::string_view channel, Bytes& first_messages) {
  const std::string_view sale = get_channel_sale(channel);
  if (!subscriptions_.contains(channel)) {
    ChannelWatcher watcher(channel);
    if (const SaleRecord* record = port_.find_sale(sale)) {
      first_messages += watcher.encode_message(*record, version_);
    }
    auto callback = [this, watcher](const SaleRecord& change) mutable {
      if (Bytes message = watcher.encode_message(change, version_); !message.empty()) {
        add_reply(std::move(message));
      }
    };
    subscriptions_.emplace(channel,
                           events_.add_subscription(sale, *this, callback, watcher.get_topic()));
  }
}

void RespConnection::unsubscribe_channels() {
  for (std::size_t index = 1; index < get_argument_count(); ++index) {
    subscriptions_.erase(std::string(get_argument(index)));
    add_reply(encode_subscription_reply("unsubscribe", get_argument(index), subscriptions_.size()));
  }
  if (get_argument_count() > 1) {
    return;
  }
  if (subscriptions_.empty()) {
    confirm_no_subscription("unsubscribe", 0);
  }
  while (!subscriptions_.empty()) {
    const auto entry = subscriptions_.extract(subscriptions_.begin());
    add_reply(encode_subscription_reply("unsubscribe", entry.key(), subscriptions_.size()));
  }
}

// Clients end a subscription with every kind of UNSUBSCRIBE, and wait for each confirmation.
void RespConnection::confirm_no_subscription(std::string_view kind, std::size_t remaining_count) {
  if (get_argument_count() == 1) {
    add_reply(encode_subscription_reply(kind, std::nullopt, remaining_count));
  }
  for (std::size_t index = 1; index < get_argument_count(); ++index) {
    add_reply(encode_subscription_reply(kind, get_argument(index), remaining_count));
  }
}

Bytes RespConnection::encode_subscription_reply(std::string_view kind,
                                                std::optional<std::string_view> channel,
                                                std::size_t count) const {
  Bytes output;
  resp::ReplyWriter writer(output, version_);
  writer.add_push_header(3).add_string(kind);
  if (channel) {
    writer.add_string(*channel);
  } else {
    writer.add_null();
  }
  writer.add_integer(count);
  return output;
}

}  // namespace tallytree
