#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <future>
#include <string>
#include <vector>

#include "admin/client/cluster_client.h"
#include "loadtest/check/feed_check.h"
#include "loadtest/load/load_generator.h"

namespace tallytree {

struct FeedReport {
  std::uint64_t change_count = 0;
  // From a change's time to the arrival of its page, on the wall clocks of both ends.
  double delay_p50_ms = 0;
  double delay_p99_ms = 0;
  double max_delay_ms = 0;
  // The changes per second that one consumer reads and parses after the run; 0 if some have
  // expired.
  double read_rate = 0;
};

// Returns one line.
[[nodiscard]] std::string format_feed_report(const FeedReport& report);
[[nodiscard]] boost::json::value convert_to_json(const FeedReport& report);

// Consumes the change feed of a run's sales on two threads of its own, and measures its delay.
// Every method throws std::runtime_error if a request keeps failing or a page is malformed.
class FeedRecorder {
 public:
  // Starts at the latest change. `client` needs the admin token. It must outlive this object.
  FeedRecorder(const ClusterClient& client, const Scenario& scenario, const LoadPlan& plan);
  FeedRecorder(const FeedRecorder&) = delete;
  FeedRecorder& operator=(const FeedRecorder&) = delete;
  ~FeedRecorder() { is_stopping_ = true; }

  // Returns once it has every change up to now. Must precede the export.
  void stop_recording();
  // Reads the changes since stop_recording, and compares all with `ledgers`, one for each sale.
  void compare_ledgers(const std::vector<ExportedLedger>& ledgers, CheckResult& result);
  // Reads the run's changes once more, to measure the rate. Precondition: stop_recording.
  [[nodiscard]] FeedReport create_report();

 private:
  using PageHandler = std::function<void(const std::string& body, WallTime receive_time)>;

  // Reads from `cursor` on, until is_stopping_ and the feed has no more. One page is handled while
  // the next is requested. Returns false if the cursor has expired.
  bool read_pages(std::string& cursor, const PageHandler& handle_page);
  void record_pages();
  void record_page(const std::string& body, WallTime receive_time);

  const ClusterClient& client_;
  std::uint64_t run_id_;
  std::vector<HistorySale> sales_;
  SeatCount seat_offset_;
  boost::unordered_flat_map<std::string_view, std::size_t, std::hash<std::string_view>>
      sale_indexes_;
  std::string first_cursor_;
  std::string cursor_;
  // By sale.
  std::vector<std::vector<FeedRow>> rows_;
  std::vector<double> delays_ms_;
  bool is_before_export_ = true;
  std::atomic<bool> is_stopping_ = false;
  std::future<void> recording_;
};

// Returns nullptr unless the scenario consumes the changes, and this is its first generator. Throws
// std::runtime_error if the run has not created its own sales.
[[nodiscard]] std::unique_ptr<FeedRecorder> start_feed_recorder(const ClusterClient& client,
                                                                const Scenario& scenario,
                                                                const LoadPlan& plan);

}  // namespace tallytree
