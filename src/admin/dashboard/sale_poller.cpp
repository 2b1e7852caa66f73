#include "admin/dashboard/sale_poller.h"

#include <algorithm>
#include <boost/json/parse.hpp>
#include <thread>

#include "admin/client/ledger_export.h"
#include "admin/dashboard/gateway_failure.h"
#include "protocol/wire/sale.h"

namespace tallytree {
namespace {

// Bounds the reads that one poll adds to the tree's traffic.
constexpr std::size_t kMaxReadCount = 2 * SalePoller::kMaxRequestedSaleCount;
// A sale is read for this long after a page's last request for it.
constexpr Duration kWatchDuration = 10s;
constexpr Duration kMinPollInterval = 200ms;
constexpr Duration kReadTimeout = 3s;

// A sold-out sale with holds has `hold_seconds`, and continues until it is closed.
bool is_finished(const boost::json::object& sale) {
  const boost::json::value& state = sale.at("state");
  return state == "closed" || (state == "sold_out" && !sale.contains("hold_seconds"));
}

std::vector<std::string> select_default_names(const boost::json::array& sales) {
  std::vector<std::tuple<bool, std::uint64_t, std::string_view>> ranks;
  for (const boost::json::value& sale : sales) {
    ranks.emplace_back(!is_finished(sale.as_object()),
                       sale.at("sale_id").to_number<std::uint64_t>(), sale.at("sale").as_string());
  }
  std::sort(ranks.begin(), ranks.end(), std::greater());
  ranks.resize(std::min(ranks.size(), SalePoller::kMaxRequestedSaleCount));
  std::vector<std::string> names;
  names.reserve(ranks.size());
  for (const auto& rank : ranks) {
    names.emplace_back(std::get<std::string_view>(rank));
  }
  return names;
}

}  // namespace

void SalePoller::poll_sales(const ClusterClient& client, std::span<const NodeId> gateways) {
  const TimePoint now = std::chrono::steady_clock::now();
  const bool is_due = now >= next_poll_time_;
  read_sales(client, gateways, select_reads(is_due, now));
  if (is_due) {
    next_poll_time_ = now + interval_;
    fetch_list(client, gateways.front());
  }
}

void SalePoller::record_error(std::string error) {
  const std::lock_guard lock(mutex_);
  error_ = std::move(error);
}

void SalePoller::wait_for_poll(const std::stop_token& stop_token) {
  std::this_thread::sleep_for(kMinPollInterval);
  std::unique_lock lock(mutex_);
  new_sale_condition_.wait_until(lock, stop_token, next_poll_time_,
                                 [this] { return has_new_sale_; });
}

std::string SalePoller::get_list() const {
  const std::lock_guard lock(mutex_);
  return list_;
}

std::vector<std::string> SalePoller::get_default_names() const {
  const std::lock_guard lock(mutex_);
  return default_names_;
}

void SalePoller::describe_sales(std::span<const std::string> names, TimePoint now,
                                boost::json::object& overview) {
  const std::lock_guard lock(mutex_);
  boost::json::array readings;
  for (const std::string& name : names) {
    if (watched_sales_.size() >= kMaxLiveSaleCount && !watched_sales_.contains(name)) {
      readings.push_back({{"sale", name}, {"error", "too many sales are being watched"}});
      continue;
    }
    WatchedSale& sale = watched_sales_[name];
    sale.request_time = now;
    has_new_sale_ = has_new_sale_ || !sale.poll_time;
    boost::json::object reading = sale.reading;
    if (!reading.empty()) {
      reading["age_ms"] = (now - sale.read_time) / 1ms;
    }
    if (!sale.error.empty()) {
      reading["error"] = sale.error;
    }
    if (!reading.empty()) {
      reading["sale"] = name;
      readings.push_back(std::move(reading));
    }
  }
  if (has_new_sale_) {
    new_sale_condition_.notify_one();
  }
  overview["sales"] = std::move(readings);
  overview["sale_count"] = sale_count_;
  overview["sales_version"] = list_version_.get_value();
  if (!list_.empty()) {
    overview["sales_age_ms"] = (now - list_time_) / 1ms;
  }
  if (!error_.empty()) {
    overview["sales_error"] = error_;
  }
}

std::vector<std::string> SalePoller::select_reads(bool is_due, TimePoint now) {
  const std::lock_guard lock(mutex_);
  has_new_sale_ = false;
  std::erase_if(watched_sales_, [now](const auto& entry) {
    return now >= entry.second.request_time + kWatchDuration;
  });
  std::vector<std::pair<std::optional<TimePoint>, std::string>> candidates;
  for (const auto& [name, sale] : watched_sales_) {
    if (is_due || !sale.poll_time) {
      candidates.emplace_back(sale.poll_time, name);
    }
  }
  std::sort(candidates.begin(), candidates.end());
  candidates.resize(std::min(candidates.size(), kMaxReadCount));
  std::vector<std::string> names;
  for (auto& [poll_time, name] : candidates) {
    watched_sales_.at(name).poll_time = now;
    names.push_back(std::move(name));
  }
  return names;
}

void SalePoller::read_sales(const ClusterClient& client, std::span<const NodeId> gateways,
                            const std::vector<std::string>& names) {
  std::vector<NodeRequest> requests;
  requests.reserve(names.size());
  for (const std::string& name : names) {
    requests.push_back(
        {gateways[requests.size() % gateways.size()], {.target = format_sale_path(name)}});
  }
  const std::vector<HttpResponse> responses = client.send_requests(requests, kReadTimeout);
  const std::lock_guard lock(mutex_);
  for (std::size_t index = 0; index < names.size(); ++index) {
    WatchedSale& sale = watched_sales_.at(names[index]);
    sale.error =
        is_success(responses[index])
            ? ""
            : describe_gateway_failure(gateways[index % gateways.size()], responses[index]);
    if (sale.error.empty()) {
      sale.reading = boost::json::parse(responses[index].body).as_object();
      sale.read_time = responses[index].received_at;
    }
  }
}

void SalePoller::fetch_list(const ClusterClient& client, NodeId gateway) {
  const HttpRequest request{.target = "/v1/sales"};
  HttpResponse response = client.send_to_nodes({&gateway, 1}, request, kReadTimeout).front();
  if (!is_success(response)) {
    throw std::runtime_error(describe_gateway_failure(gateway, response));
  }
  const std::lock_guard lock(mutex_);
  if (response.body != list_) {
    const boost::json::value document = boost::json::parse(response.body);
    const boost::json::array& sales = document.at("sales").as_array();
    default_names_ = select_default_names(sales);
    sale_count_ = sales.size();
    list_ = std::move(response.body);
    list_version_.record_change();
  }
  list_time_ = response.received_at;
  error_.clear();
}

}  // namespace tallytree
