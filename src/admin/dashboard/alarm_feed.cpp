#include "admin/dashboard/alarm_feed.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "admin/dashboard/gateway_failure.h"
#include "protocol/wire/sale.h"

namespace tallytree {
namespace {

constexpr const char* kHeartbeatIntervalMs = "500";
constexpr Duration kSilenceTimeout = 3s;

// Returns the value of the line "`name`: value" in `block`, or an empty string.
std::string_view find_field(std::string_view block, std::string_view name) {
  const std::string prefix = fmt::format("{}: ", name);
  while (!block.empty()) {
    const std::string_view line = block.substr(0, block.find('\n'));
    if (line.starts_with(prefix)) {
      return line.substr(prefix.size());
    }
    block.remove_prefix(std::min(line.size() + 1, block.size()));
  }
  return {};
}

}  // namespace

void AlarmFeed::follow_feed(const ClusterClient& client, NodeId gateway,
                            const std::stop_token& stop_token) {
  ++feed_count_;
  const auto consume_blocks = [&](std::string& body) {
    const std::lock_guard lock(mutex_);
    std::size_t start = 0;
    for (std::size_t end = 0; (end = body.find("\n\n", start)) != std::string::npos;
         start = end + 2) {
      apply_block(std::string_view(body).substr(start, end - start));
    }
    body.erase(0, start);
    return !stop_token.stop_requested();
  };
  const HttpRequest request{.target = "/v1/events",
                            .headers = {{"Last-Event-ID", last_event_id_},
                                        {"Heartbeat-Interval-Ms", kHeartbeatIntervalMs}},
                            .consume_stream = consume_blocks};
  const HttpResponse response =
      client.send_to_nodes({&gateway, 1}, request, kSilenceTimeout).front();
  if (!is_success(response)) {
    throw std::runtime_error(describe_gateway_failure(gateway, response));
  }
}

void AlarmFeed::record_error(std::string error) {
  const std::lock_guard lock(mutex_);
  error_ = std::move(error);
}

std::string AlarmFeed::format_alarms() const {
  const std::lock_guard lock(mutex_);
  boost::json::array alarms;
  for (const auto& [name, sale] : sales_) {
    for (const std::string& state : sale.states) {
      alarms.push_back({{"sale", name}, {"sale_id", sale.id}, {"state", state}});
    }
  }
  return serialize(boost::json::object{{"alarms", std::move(alarms)}});
}

std::string AlarmFeed::format_seats() const {
  const std::lock_guard lock(mutex_);
  boost::json::object counts;
  for (const auto& [name, count] : granted_counts_) {
    counts[name] = count.first;
  }
  return serialize(boost::json::object{{"granted", std::move(counts)}});
}

void AlarmFeed::describe_alarms(boost::json::object& overview) const {
  const std::lock_guard lock(mutex_);
  overview["alarms_version"] = has_snapshot_ ? version_.get_value() : 0;
  overview["seats_version"] = has_snapshot_ ? seats_version_.get_value() : 0;
  if (!error_.empty()) {
    overview["alarms_error"] = error_;
  }
}

void AlarmFeed::apply_block(std::string_view block) {
  const std::string_view type = find_field(block, "event");
  if (type == "synchronized") {
    finish_snapshot();
  } else if (!type.empty()) {
    const boost::json::value data = boost::json::parse(find_field(block, "data"));
    apply_count(data.as_object());
    if (type != "remaining") {
      apply_event(type, data);
    }
  }
  if (const std::string_view id = find_field(block, "id"); !id.empty()) {
    last_event_id_ = id;
  }
}

void AlarmFeed::apply_event(std::string_view type, const boost::json::value& data) {
  const std::string_view name = data.at("sale").as_string();
  const auto id = data.at("sale_id").to_number<std::uint64_t>();
  auto entry = sales_.find(name);
  // A cluster that is initialized again reuses names and ids, by which a page identifies an alarm.
  if (entry != sales_.end() &&
      (entry->second.id != id || type == "scheduled" || type == "open" || type == "paused")) {
    std::erase(deleted_names_, name);
    sales_.erase(std::exchange(entry, sales_.end()));
    version_.record_change();
  }
  if (type == "sold_out" || type == "failed") {
    entry = sales_.try_emplace(std::string(name), Sale{.id = id}).first;
    if (entry->second.states.emplace(type).second) {
      version_.record_change();
    }
  }
  if (entry != sales_.end()) {
    entry->second.feed_number = feed_count_;
    if (type == "deleted") {
      mark_deleted(*entry);
    }
  }
}

void AlarmFeed::apply_count(const boost::json::object& data) {
  const std::string name(data.at("sale").as_string());
  const boost::json::value* state = data.if_contains("state");
  if (state != nullptr && *state == "deleted") {
    granted_counts_.erase(name);
  } else if (data.contains("remaining") && data.at("remaining") != data.at("capacity")) {
    granted_counts_[name] = {data.at("capacity").to_number<std::uint64_t>() -
                                 data.at("remaining").to_number<std::uint64_t>(),
                             feed_count_};
  } else {
    return;
  }
  seats_version_.record_change();
}

// A sale that the snapshot has not named is deleted.
void AlarmFeed::finish_snapshot() {
  std::vector<SaleMap::value_type*> absent_sales;
  for (auto& entry : sales_) {
    if (entry.second.feed_number != feed_count_ && !entry.second.is_deleted) {
      absent_sales.push_back(&entry);
    }
  }
  for (SaleMap::value_type* entry : absent_sales) {
    mark_deleted(*entry);
  }
  std::erase_if(granted_counts_,
                [this](const auto& entry) { return entry.second.second != feed_count_; });
  seats_version_.record_change();
  has_snapshot_ = true;
  version_.record_change();
  error_.clear();
}

// Can erase another sale that is already marked.
void AlarmFeed::mark_deleted(SaleMap::value_type& entry) {
  if (std::exchange(entry.second.is_deleted, true)) {
    return;
  }
  deleted_names_.push_back(entry.first);
  if (deleted_names_.size() > kMaxLiveSaleCount) {
    sales_.erase(deleted_names_.front());
    deleted_names_.pop_front();
  }
}

}  // namespace tallytree
