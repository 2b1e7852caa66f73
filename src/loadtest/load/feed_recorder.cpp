#include "loadtest/load/feed_recorder.h"

#include <fmt/format.h>

#include <boost/describe/class.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <boost/json/value_from.hpp>
#include <stdexcept>

#include "loadtest/check/key_text.h"
#include "loadtest/load/report_table.h"
#include "server/api/timestamp.h"

namespace tallytree {
namespace {

namespace json = boost::json;

constexpr int kPageLimit = 100'000;
constexpr int kWaitMs = 200;
constexpr unsigned kGoneStatus = 410;

// Returns the fields that precede the changes, without parsing those.
json::object parse_page_header(std::string_view body) {
  return json::parse(std::string(body.substr(0, body.find(R"(,"changes":)"))) + "}").as_object();
}

template <class Visitor>
void visit_changes(const std::string& body, Visitor visit) {
  json::monotonic_resource memory(4 * body.size());
  const json::value page = json::parse(body, &memory);
  for (const json::value& change : page.at("changes").as_array()) {
    visit(change.as_object());
  }
}

}  // namespace

BOOST_DESCRIBE_STRUCT(FeedReport, (),
                      (change_count, delay_p50_ms, delay_p99_ms, max_delay_ms, read_rate))

std::string format_feed_report(const FeedReport& report) {
  return fmt::format(
      "changes      {} consumed, with a delay of {:.1f} ms at the p50, {:.1f} ms at the p99 and "
      "{:.1f} ms at most; {:.0f}/s read again\n",
      report.change_count, report.delay_p50_ms, report.delay_p99_ms, report.max_delay_ms,
      report.read_rate);
}

json::value convert_to_json(const FeedReport& report) { return json::value_from(report); }

FeedRecorder::FeedRecorder(const ClusterClient& client, const Scenario& scenario,
                           const LoadPlan& plan)
    : client_(client),
      run_id_(plan.run_id),
      sales_(plan.sales),
      seat_offset_(scenario.sales.first_seat - 1),
      first_cursor_(
          client.call_api({.target = "/v1/changes?after=latest"}).at("next_after").as_string()),
      cursor_(first_cursor_),
      rows_(plan.sales.size()) {
  for (const HistorySale& sale : sales_) {
    sale_indexes_.emplace(sale.name, sale_indexes_.size());
  }
  recording_ = std::async(std::launch::async, [this] { record_pages(); });
}

void FeedRecorder::stop_recording() {
  is_stopping_ = true;
  recording_.get();
  is_before_export_ = false;
}

void FeedRecorder::compare_ledgers(const std::vector<ExportedLedger>& ledgers,
                                   CheckResult& result) {
  record_pages();
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    check_feed_rows(sales_[index].name, rows_[index], ledgers.at(index), result);
  }
}

FeedReport FeedRecorder::create_report() {
  if (delays_ms_.empty()) {
    return {};
  }
  FeedReport report{.change_count = delays_ms_.size(),
                    .delay_p50_ms = compute_quantile(delays_ms_, 0.5),
                    .delay_p99_ms = compute_quantile(delays_ms_, 0.99),
                    .max_delay_ms = compute_quantile(delays_ms_, 1)};
  std::uint64_t count = 0;
  std::string cursor = first_cursor_;
  const TimePoint start_time = std::chrono::steady_clock::now();
  if (read_pages(cursor, [&count](const std::string& body, WallTime /*receive_time*/) {
        visit_changes(body, [&count](const json::object& /*change*/) { ++count; });
      })) {
    report.read_rate =
        static_cast<double>(count) /
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  }
  return report;
}

bool FeedRecorder::read_pages(std::string& cursor, const PageHandler& handle_page) {
  std::future<void> handling = std::async(std::launch::deferred, [] {});
  for (bool is_last = false; !is_last;) {
    is_last = is_stopping_;
    const HttpRequest request{
        .target = fmt::format("/v1/changes?after={}&prefix={}-&limit={}&wait_ms={}", cursor,
                              format_tour_name(run_id_), kPageLimit, is_last ? 0 : kWaitMs)};
    HttpResponse response = client_.send_to_gateway(request);
    const WallTime receive_time = read_wall_time();
    handling.get();
    if (response.status == kGoneStatus) {
      return false;
    }
    check_success(request, response);
    const json::object header = parse_page_header(response.body);
    cursor = header.at("next_after").as_string();
    is_last = is_last && !header.at("has_more").as_bool();
    handling = std::async(std::launch::async, handle_page, std::move(response.body), receive_time);
  }
  handling.get();
  return true;
}

void FeedRecorder::record_pages() {
  if (!read_pages(cursor_, std::bind_front(&FeedRecorder::record_page, this))) {
    throw std::runtime_error("the consumer of the change feed fell behind, and its cursor expired");
  }
}

void FeedRecorder::record_page(const std::string& body, WallTime receive_time) {
  const KeyParser key_parser(run_id_);
  visit_changes(body, [&](const json::object& change) {
    const auto* type = std::ranges::find(kChangeTypeNames, change.at("type").as_string());
    const auto time = parse_timestamp(change.at("time").as_string());
    const auto key = key_parser.parse_key(change.at("key").as_string());
    if (type == kChangeTypeNames.end() || !time || !key) {
      throw std::runtime_error("the change feed has a change with an invalid type, time or key");
    }
    if (is_before_export_) {
      delays_ms_.push_back(static_cast<double>(receive_time - *time) / 1000);
    }
    const json::value* expires_at = change.if_contains("expires_at");
    FeedRow row{*key, 0, static_cast<ChangeType>(type - kChangeTypeNames.begin()),
                expires_at != nullptr && !expires_at->is_null(), is_before_export_};
    std::vector<FeedRow>& rows = rows_[sale_indexes_.at(change.at("sale").as_string())];
    const json::array& seats = change.at("seats").as_array();
    for (const json::value& seat : seats) {
      row.number = SeatNumber(seat.to_number<SeatCount>() - seat_offset_);
      rows.push_back(row);
    }
    if (seats.empty()) {
      row.number = kPositionBase + change.at("position").to_number<SeatCount>();
      rows.push_back(row);
    }
  });
}

std::unique_ptr<FeedRecorder> start_feed_recorder(const ClusterClient& client,
                                                  const Scenario& scenario, const LoadPlan& plan) {
  if (!scenario.generator.consumes_changes || plan.generator_index != 0) {
    return nullptr;
  }
  if (!plan.has_own_sales) {
    throw std::runtime_error("generator.consume_changes cannot be combined with --sale");
  }
  return std::make_unique<FeedRecorder>(client, scenario, plan);
}

}  // namespace tallytree
