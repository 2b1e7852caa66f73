#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "loadtest/load/gateway_connection.h"

namespace tallytree {

// Maps the channel "{prefix}{sale}" to the sale.
using ChannelTable = std::unordered_map<std::string, SaleIndex>;

[[nodiscard]] ChannelTable create_channel_table(const std::string& prefix,
                                                const std::vector<HistorySale>& sales);
[[nodiscard]] Bytes encode_subscription(const ChannelTable& channels);

// Subscribes to the alarm of every sale at one gateway, over RESP. Not thread-safe.
class AlarmConnection final : public GatewayConnection {
 public:
  AlarmConnection(ThreadContext& thread, const GatewayTarget& gateway, const ChannelTable& channels)
      : GatewayConnection(thread, gateway, ClientProtocol::kResp),
        channels_(channels),
        record_indexes_(channels.size()) {}

  [[nodiscard]] bool is_subscribed() const {
    return records_.size() - first_open_index_ == channels_.size();
  }
  [[nodiscard]] std::uint64_t get_alarm_count() const { return alarm_count_; }
  // Returns whether a sale is known to be sold out and its alarm has not arrived here.
  [[nodiscard]] bool is_awaiting_alarm() const;
  // `ended_at` is the last time at which the connection was polled.
  [[nodiscard]] std::vector<SubscriptionRecord> take_records(RunTime ended_at);

 private:
  void handle_connect() override;
  void handle_replies(ByteView& input) override;
  void handle_disconnect(Outcome outcome) override;
  void end_subscriptions(RunTime ended_at);

  const ChannelTable& channels_;
  std::vector<SubscriptionRecord> records_;
  // The records from this index on belong to the current connection.
  std::size_t first_open_index_ = 0;
  std::vector<std::size_t> record_indexes_;  // By sale.
  std::uint64_t alarm_count_ = 0;
};

}  // namespace tallytree
