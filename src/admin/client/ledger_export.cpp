#include "admin/client/ledger_export.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>
#include <deque>
#include <future>
#include <optional>
#include <thread>

#include "protocol/wire/sale.h"

namespace tallytree {
namespace {

constexpr std::uint64_t kRangeSize = 25'000;
constexpr unsigned kMaxConcurrentRangeCount = 8;
constexpr Duration kPageTimeout = 30s;
constexpr std::string_view kUnsoldFilter = "unsold";

// The seats from after + 1 to last_seat.
struct SeatRange {
  std::uint64_t after = 0;
  std::uint64_t last_seat = 0;
  // True if some of these seats may have no row.
  bool is_sparse = false;
};

struct RangeOutput {
  std::string text;
  std::uint64_t row_count = 0;
  std::uint64_t last_seat = 0;
};

// Returns an empty string for null.
std::string_view get_optional_text(const boost::json::value& value) {
  return value.is_null() ? std::string_view() : std::string_view(value.as_string());
}

ExportedHold parse_hold(const boost::json::object& fields, std::string_view number_name) {
  const boost::json::value& number = fields.at(number_name);
  return {fields.at("status").as_string(), number.is_null() ? 0 : number.to_number<std::uint64_t>(),
          get_optional_text(fields.at("returned_at"))};
}

std::string format_status_filter(const ExportOptions& options) {
  return options.statuses.empty() ? "" : "&status=" + encode_path_segment(options.statuses);
}

ExportRow parse_row(const boost::json::value& value) {
  const boost::json::object& fields = value.as_object();
  return {.seat = fields.at("seat").to_number<std::uint64_t>(),
          .key = fields.at("key").as_string(),
          .granted_at = fields.at("granted_at").as_string(),
          .delivery = get_optional_text(fields.at("delivery")),
          .is_voided = fields.at("voided").as_bool(),
          .hold = fields.contains("status") ? std::optional(parse_hold(fields, "position"))
                                            : std::nullopt};
}

// A CSV export without a filter keeps the columns of 0.1.0.
bool has_void_time_column(const ExportOptions& options) {
  return options.format == SeatFormat::kCsv && !options.statuses.empty();
}

std::optional<std::string_view> select_void_time(const boost::json::object& fields,
                                                 const ExportOptions& options) {
  const boost::json::value* time = fields.if_contains("voided_at");
  if (options.format == SeatFormat::kCsv ? !has_void_time_column(options) : time == nullptr) {
    return std::nullopt;
  }
  return time == nullptr ? "" : get_optional_text(*time);
}

void append_row(std::string& output, ExportRow row, const boost::json::object& fields,
                const ExportOptions& options) {
  row.voided_at = select_void_time(fields, options);
  if (row.hold && (options.has_expiry_column || options.format != SeatFormat::kCsv)) {
    row.expires_at = get_optional_text(fields.at("expires_at"));
  }
  append_seat_row(output, row, options.format);
}

// Fetches one page from range.after. The result covers a non-empty prefix of `range`.
RangeOutput fetch_page(const ClusterClient& client, const ExportOptions& options, SeatRange range) {
  const HttpRequest request{
      .target =
          fmt::format("{}/seats?after={}&limit={}{}{}", format_sale_path(options.sale), range.after,
                      std::min(kRangeSize, range.last_seat - range.after),
                      options.is_gap_report ? "&gaps=true" : "", format_status_filter(options))};
  const HttpResponse response = client.send_to_gateway(request, kPageTimeout);
  check_success(request, response);
  boost::json::monotonic_resource memory(response.body.size());
  const boost::json::value page = boost::json::parse(response.body, &memory);

  RangeOutput output;
  output.text.reserve(response.body.size());
  bool is_contiguous = true;
  std::uint64_t first_grant_count = 0;
  for (const boost::json::value& element : page.at("seats").as_array()) {
    if (options.statuses == kUnsoldFilter) {
      append_unsold_row(output.text, element.at("seat").to_number<std::uint64_t>(), options.format);
      ++output.row_count;
    } else if (const ExportRow row = parse_row(element); row.seat <= range.last_seat) {
      append_row(output.text, row, element.as_object(), options);
      ++output.row_count;
      first_grant_count += row.hold && row.hold->number != 0 ? 0 : 1;
      is_contiguous = is_contiguous && row.seat == range.after + first_grant_count;
    }
  }
  const boost::json::value& next_after = page.at("next_after");
  output.last_seat = next_after.is_null()
                         ? range.last_seat
                         : std::min(range.last_seat, next_after.to_number<std::uint64_t>());
  const bool is_complete = is_contiguous && output.last_seat == range.after + first_grant_count;
  if (output.last_seat <= range.after || (!range.is_sparse && !is_complete)) {
    throw std::runtime_error(
        fmt::format("GET {} returned an incomplete page: {} rows up to seat {}", request.target,
                    output.row_count, output.last_seat));
  }
  return output;
}

RangeOutput fetch_range(const ClusterClient& client, const ExportOptions& options,
                        SeatRange range) {
  RangeOutput output = fetch_page(client, options, range);
  while (output.last_seat < range.last_seat) {
    const RangeOutput page = fetch_page(client, options, {output.last_seat, range.last_seat});
    output.text += page.text;
    output.row_count += page.row_count;
    output.last_seat = page.last_seat;
  }
  return output;
}

struct SaleSummary {
  // Nullopt if the sale stopped with data_loss.
  std::optional<std::uint64_t> granted;
  bool has_holds = false;
  // first_seat - 1.
  std::uint64_t offset = 0;
  // The seats that can have a row, including added ones.
  std::uint64_t seat_count = kMaxCapacity;
};

SaleSummary read_summary(const ClusterClient& client, const ExportOptions& options) {
  const HttpRequest request{.target = format_sale_path(options.sale)};
  const HttpResponse response = client.send_to_gateway(request);
  if (options.accepts_data_loss && get_problem_field(response, "code") == "data_loss") {
    const boost::json::value page = client.call_api({.target = request.target + "/seats?limit=1"});
    const boost::json::array& rows = page.at("seats").as_array();
    return {std::nullopt, !rows.empty() && parse_row(rows.front()).hold};
  }
  check_success(request, response);
  const boost::json::object reading = boost::json::parse(response.body).as_object();
  const auto get_count = [&reading](std::string_view name, std::uint64_t default_count) {
    return reading.contains(name) ? reading.at(name).to_number<std::uint64_t>() : default_count;
  };
  const auto granted = reading.at("granted").to_number<std::uint64_t>();
  return {granted, reading.contains("hold_seconds"), get_count("first_seat", 1) - 1,
          options.statuses == kUnsoldFilter ? get_count("capacity", 0)
                                            : granted + get_count("added", 0)};
}

}  // namespace

ExportResult export_ledger(const ClusterClient& client, const ExportOptions& options,
                           const ExportSink& write_output) {
  const SaleSummary summary = read_summary(client, options);
  const std::uint64_t total_count = summary.granted ? summary.seat_count : 0;
  const bool is_csv_list = options.statuses == kUnsoldFilter && options.format == SeatFormat::kCsv;
  write_output(is_csv_list ? "seat\n"
                           : get_seat_header(options.format, summary.has_holds,
                                             has_void_time_column(options)),
               0, total_count);
  ExportResult result{.has_data_loss = !summary.granted};
  const auto write_range = [&](const RangeOutput& output) {
    write_output(output.text, output.last_seat - summary.offset, total_count);
    result.row_count += output.row_count;
    return output.last_seat;
  };
  // Every seat up to this one has a row. Added seats, which may have none, follow it.
  const bool is_sparse = options.is_gap_report || !options.statuses.empty();
  const std::uint64_t last_seat = summary.offset + (is_sparse ? 0 : summary.granted.value_or(0));
  const std::size_t concurrency =
      std::clamp(std::thread::hardware_concurrency(), 2U, kMaxConcurrentRangeCount);
  std::deque<std::future<RangeOutput>> pending_ranges;
  for (std::uint64_t after = summary.offset; after < last_seat || !pending_ranges.empty();) {
    if (after < last_seat && pending_ranges.size() < concurrency) {
      const SeatRange range{after, std::min(after + kRangeSize, last_seat)};
      pending_ranges.push_back(std::async(std::launch::async, fetch_range, std::cref(client),
                                          std::cref(options), range));
      after = range.last_seat;
    } else {
      write_range(pending_ranges.front().get());
      pending_ranges.pop_front();
    }
  }
  // A sparse page can span any number of seats, so concurrent ranges would scan them repeatedly.
  const std::uint64_t end_seat = summary.offset + summary.seat_count;
  for (std::uint64_t after = last_seat; after < end_seat;) {
    after = write_range(fetch_page(client, options, {after, end_seat, true}));
  }
  return result;
}

ExportResult export_waitlist(const ClusterClient& client, const ExportOptions& options,
                             const ExportSink& write_output) {
  ExportResult result{.has_data_loss = !read_summary(client, options).granted};
  std::string text(get_waitlist_header(options.format));
  for (boost::json::value after = 0; !after.is_null(); text.clear()) {
    const HttpRequest request{.target = fmt::format("{}/waitlist?after={}&limit={}{}",
                                                    format_sale_path(options.sale),
                                                    after.to_number<std::uint64_t>(), kRangeSize,
                                                    format_status_filter(options))};
    const HttpResponse response = client.send_to_gateway(request, kPageTimeout);
    check_success(request, response);
    const boost::json::value page = boost::json::parse(response.body);
    std::uint64_t position = 0;
    for (const boost::json::value& row : page.at("positions").as_array()) {
      position = row.at("position").to_number<std::uint64_t>();
      append_waitlist_row(text,
                          {position, row.at("key").as_string(), row.at("granted_at").as_string(),
                           parse_hold(row.as_object(), "seat")},
                          options.format);
      ++result.row_count;
    }
    write_output(text, position, 0);
    after = page.at("next_after");
  }
  return result;
}

std::string format_sale_path(const std::string& sale) {
  if (!is_valid_sale_name(sale)) {
    throw ConfigError(fmt::format(
        "invalid sale name '{}'; expected 1 to {} characters of A-Za-z0-9._:- other than . and ..",
        sale, kMaxSaleNameSize));
  }
  return "/v1/sales/" + sale;
}

}  // namespace tallytree
