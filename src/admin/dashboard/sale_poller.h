#pragma once

#include <boost/json/object.hpp>
#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "admin/client/cluster_client.h"
#include "admin/dashboard/document_version.h"

namespace tallytree {

// Keeps the list of all sales, and a read of each sale that a page has recently requested. One
// thread calls poll_sales and wait_for_poll; any may call the other methods.
class SalePoller {
 public:
  static constexpr std::size_t kMaxRequestedSaleCount = 100;

  explicit SalePoller(Duration interval) : interval_(interval) {}

  // Reads the sales that have no reading yet. Once per interval, reads the others too, the least
  // recently read first and a limited number in all, and renews the list.
  // Throws std::runtime_error if the list is unavailable. `gateways` is not empty.
  void poll_sales(const ClusterClient& client, std::span<const NodeId> gateways);
  void record_error(std::string error);
  // Returns once poll_sales has work, or a stop is requested.
  void wait_for_poll(const std::stop_token& stop_token);

  // Returns the body of the last successful GET /v1/sales, or an empty string.
  [[nodiscard]] std::string get_list() const;
  // Returns up to kMaxRequestedSaleCount names: the unfinished and then the newest first.
  [[nodiscard]] std::vector<std::string> get_default_names() const;
  // Includes `names` in the next polls, and adds these fields to `overview`:
  //   sales          the last read of each, with `age_ms`, and `error` if a later one has failed
  //   sale_count     the length of the list
  //   sales_version  changes with the list; 0 before the first
  //   sales_age_ms   the age of the list
  //   sales_error    why the last poll failed, if it did
  void describe_sales(std::span<const std::string> names, TimePoint now,
                      boost::json::object& overview);

 private:
  struct WatchedSale {
    TimePoint request_time;
    std::optional<TimePoint> poll_time;
    // Empty until a read succeeds.
    boost::json::object reading;
    TimePoint read_time;
    std::string error;
  };

  [[nodiscard]] std::vector<std::string> select_reads(bool is_due, TimePoint now);
  void read_sales(const ClusterClient& client, std::span<const NodeId> gateways,
                  const std::vector<std::string>& names);
  void fetch_list(const ClusterClient& client, NodeId gateway);

  const Duration interval_;
  TimePoint next_poll_time_;
  // Guards the members below.
  mutable std::mutex mutex_;
  std::condition_variable_any new_sale_condition_;
  bool has_new_sale_ = false;
  std::map<std::string, WatchedSale, std::less<>> watched_sales_;
  std::string list_;
  DocumentVersion list_version_;
  TimePoint list_time_;
  std::size_t sale_count_ = 0;
  std::vector<std::string> default_names_;
  std::string error_ = "the first poll has not finished";
};

}  // namespace tallytree
