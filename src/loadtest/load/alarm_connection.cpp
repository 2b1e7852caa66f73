#include "loadtest/load/alarm_connection.h"

#include <fmt/format.h>

#include <stdexcept>

#include "loadtest/load/reply_parser.h"

namespace tallytree {

ChannelTable create_channel_table(const std::string& prefix,
                                  const std::vector<HistorySale>& sales) {
  ChannelTable channels;
  for (const HistorySale& sale : sales) {
    channels.emplace(prefix + sale.name, static_cast<SaleIndex>(channels.size()));
  }
  return channels;
}

Bytes encode_subscription(const ChannelTable& channels) {
  std::vector<std::string> command = {"SUBSCRIBE"};
  for (const auto& channel : channels) {
    command.push_back(channel.first);
  }
  return encode_resp_command(command);
}

bool AlarmConnection::is_awaiting_alarm() const {
  return std::any_of(records_.begin() + static_cast<std::ptrdiff_t>(first_open_index_),
                     records_.end(), [this](const SubscriptionRecord& record) {
                       return record.alarm_at == kNoTime &&
                              get_thread().run.is_sold_out[record.sale];
                     });
}

std::vector<SubscriptionRecord> AlarmConnection::take_records(RunTime ended_at) {
  end_subscriptions(ended_at);
  first_open_index_ = 0;
  return std::exchange(records_, {});
}

void AlarmConnection::handle_connect() { get_output() += encode_subscription(channels_); }

void AlarmConnection::handle_replies(ByteView& input) {
  const RunTime now = get_thread().clock.read_reply_time();
  RespReply reply;
  while (parse_resp_reply(input, reply)) {
    const bool is_event = reply.head.type == '*' && reply.head.number == 3;
    const auto channel =
        is_event ? channels_.find(std::string(reply.elements[1].text)) : channels_.end();
    if (channel == channels_.end()) {
      throw std::runtime_error(fmt::format("gateway-{} answered SUBSCRIBE with {:?}",
                                           get_gateway().index, reply.head.text));
    }
    const SaleIndex sale = channel->second;
    if (reply.elements[0].text == "subscribe") {
      record_indexes_[sale] = records_.size();
      records_.push_back({.subscribed_at = now, .sale = sale, .gateway = get_gateway().index});
    } else if (SubscriptionRecord& record = records_.at(record_indexes_[sale]);
               record.alarm_at == kNoTime) {
      record.alarm_at = now;
      get_thread().run.is_sold_out[sale] = true;
      ++alarm_count_;
    }
  }
}

void AlarmConnection::handle_disconnect(Outcome /*outcome*/) {
  end_subscriptions(get_thread().clock.read_time());
}

void AlarmConnection::end_subscriptions(RunTime ended_at) {
  for (; first_open_index_ < records_.size(); ++first_open_index_) {
    records_[first_open_index_].ended_at = ended_at;
  }
}

}  // namespace tallytree
