#pragma once

#include <boost/json/object.hpp>
#include <deque>
#include <map>
#include <mutex>
#include <set>
#include <stop_token>
#include <string>

#include "admin/client/cluster_client.h"
#include "admin/dashboard/document_version.h"

namespace tallytree {

// Collects the alarms and the granted seats of all sales from a gateway's live feed, and keeps the
// alarms after a sale's deletion. One thread calls follow_feed; any may call the other methods.
class AlarmFeed {
 public:
  // Reads the feed of `gateway`, continuing the previous call's. Returns when it ends or a stop is
  // requested. Throws std::runtime_error if it is refused or fails.
  void follow_feed(const ClusterClient& client, NodeId gateway, const std::stop_token& stop_token);
  void record_error(std::string error);

  // Returns {"alarms": [{"sale", "sale_id", "state"}]}, where `state` is sold_out or failed.
  [[nodiscard]] std::string format_alarms() const;
  // Returns {"granted": {SALE: count}} for the sales that have granted a seat.
  [[nodiscard]] std::string format_seats() const;
  // Adds these fields to `overview`:
  //   alarms_version  changes with the alarms; 0 until a feed has covered every sale
  //   seats_version   the same for the granted seats
  //   alarms_error    why no feed is open, if none is
  void describe_alarms(boost::json::object& overview) const;

 private:
  struct Sale {
    std::uint64_t id = 0;
    std::set<std::string, std::less<>> states;
    bool is_deleted = false;
    // The value of `feed_count_` at the sale's last event.
    std::uint64_t feed_number = 0;
  };
  using SaleMap = std::map<std::string, Sale, std::less<>>;

  // These require `mutex_`. `block` is the lines of one event, without the empty line.
  void apply_block(std::string_view block);
  void apply_event(std::string_view type, const boost::json::value& data);
  void apply_count(const boost::json::object& data);
  void finish_snapshot();
  void mark_deleted(SaleMap::value_type& entry);

  // 1 requests every deletion that a gateway retains.
  std::string last_event_id_ = "1";
  std::uint64_t feed_count_ = 0;
  // Guards the members below.
  mutable std::mutex mutex_;
  // The sales that have an alarm.
  SaleMap sales_;
  // The last kMaxLiveSaleCount deletions among them, oldest first.
  std::deque<std::string> deleted_names_;
  bool has_snapshot_ = false;
  DocumentVersion version_;
  // By name: the granted seats, and the value of `feed_count_` at the last event with a count.
  std::map<std::string, std::pair<std::uint64_t, std::uint64_t>, std::less<>> granted_counts_;
  DocumentVersion seats_version_;
  std::string error_ = "the live feed has not started";
};

}  // namespace tallytree
