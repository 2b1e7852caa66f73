#include "admin/client/ledger_export.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <deque>
#include <future>
#include <optional>
#include <thread>

#include "admin/client/ledger_page.h"
#include "protocol/wire/sale.h"

namespace tallytree {
namespace {

constexpr unsigned kMaxConcurrentRangeCount = 8;
constexpr std::string_view kUnsoldFilter = "unsold";

struct RangeOutput {
  std::string text;
  std::uint64_t row_count = 0;
  std::uint64_t last_number = 0;
};

std::string format_filter(const ExportOptions& options) {
  return fmt::format(
      "{}{}{}", options.is_gap_report ? "&gaps=true" : "",
      options.statuses.empty() ? "" : "&status=", encode_path_segment(options.statuses));
}

// A CSV export without a filter keeps the columns of 0.1.0.
bool has_void_time_column(const ExportOptions& options) {
  return options.format == SeatFormat::kCsv && !options.statuses.empty();
}

std::string get_header(const ExportOptions& options, bool has_holds) {
  return options.statuses == kUnsoldFilter && options.format == SeatFormat::kCsv
             ? "seat\n"
             : get_seat_header(options.format, has_holds, has_void_time_column(options));
}

std::string_view get_sale_column(const ExportOptions& options) {
  return options.is_tour_part ? options.sale : std::string_view();
}

ExportRow convert_row(const PageRow& source, const ExportOptions& options) {
  const bool is_csv = options.format == SeatFormat::kCsv;
  ExportRow row{source.seat, source.key, source.granted_at, source.delivery, source.is_voided};
  row.sale = get_sale_column(options);
  if (!source.status.empty() || (options.is_tour_part && is_csv)) {
    row.hold = {source.status, source.position, source.returned_at};
  }
  if (is_csv ? has_void_time_column(options) : source.is_voided) {
    row.voided_at = source.voided_at;
  }
  if (row.hold && !is_csv) {
    row.expires_at = source.expires_at;
  }
  return row;
}

// Appends the rows of the next page of `range`.
void append_page(const ExportSource& source, const ExportOptions& options, PageRange& range,
                 RangeOutput& output) {
  fetch_page(source, range, [&](const PageRow& row) {
    ++output.row_count;
    if (range.is_waitlist) {
      append_waitlist_row(
          output.text,
          {row.position, row.key, row.granted_at, {row.status, row.seat, row.returned_at}},
          options.format);
      output.last_number = row.position;
    } else if (options.statuses == kUnsoldFilter) {
      append_unsold_row(output.text, row.seat, options.format, get_sale_column(options));
    } else {
      append_seat_row(output.text, convert_row(row, options), options.format);
    }
  });
  output.last_number = range.is_waitlist ? output.last_number : range.after;
}

RangeOutput fetch_range(const ExportSource& source, const ExportOptions& options, PageRange range) {
  RangeOutput output;
  while (range.after < range.last) {
    append_page(source, options, range, output);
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

SaleSummary read_summary(const ExportSource& source, const ExportOptions& options) {
  const HttpRequest request{.target = format_sale_path(options.sale)};
  const HttpResponse response = source(request, ClusterClient::kRetryTimeout);
  if (options.accepts_data_loss && get_problem_field(response, "code") == "data_loss") {
    const boost::json::value page =
        boost::json::parse(fetch_document(source, request.target + "/seats?limit=1"));
    const boost::json::array& rows = page.at("seats").as_array();
    return {std::nullopt, !rows.empty() && rows.front().as_object().contains("status")};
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

ExportResult export_ledger(const ExportSource& source, const ExportOptions& options,
                           const ExportSink& write_output) {
  const SaleSummary summary = read_summary(source, options);
  const std::uint64_t total_count = summary.granted ? summary.seat_count : 0;
  write_output(options.is_tour_part ? "" : get_header(options, summary.has_holds), 0, total_count);
  ExportResult result{.has_data_loss = !summary.granted};
  const auto write_range = [&](const RangeOutput& output) {
    write_output(output.text, output.last_number - summary.offset, total_count);
    result.row_count += output.row_count;
  };
  // Every seat up to this one has a row. Added seats, which may have none, follow it.
  const bool is_sparse = options.is_gap_report || !options.statuses.empty();
  const std::uint64_t last_seat = summary.offset + (is_sparse ? 0 : summary.granted.value_or(0));
  const std::size_t concurrency =
      std::clamp(std::thread::hardware_concurrency(), 2U, kMaxConcurrentRangeCount);
  std::deque<std::future<RangeOutput>> pending_ranges;
  PageRange range{.sale_path = format_sale_path(options.sale),
                  .filter = format_filter(options),
                  .after = summary.offset};
  while (range.after < last_seat || !pending_ranges.empty()) {
    if (range.after < last_seat && pending_ranges.size() < concurrency) {
      range.last = std::min(range.after + kMaxPageSize, last_seat);
      pending_ranges.push_back(std::async(std::launch::async, fetch_range, std::cref(source),
                                          std::cref(options), range));
      range.after = range.last;
    } else {
      write_range(pending_ranges.front().get());
      pending_ranges.pop_front();
    }
  }
  // A sparse page can span any number of seats, so concurrent ranges would scan them repeatedly.
  range.last = summary.offset + summary.seat_count;
  range.is_sparse = true;
  while (range.after < range.last) {
    RangeOutput output;
    append_page(source, options, range, output);
    write_range(output);
  }
  return result;
}

ExportResult export_waitlist(const ExportSource& source, const ExportOptions& options,
                             const ExportSink& write_output) {
  ExportResult result{.has_data_loss = !read_summary(source, options).granted};
  PageRange range{format_sale_path(options.sale), true, format_filter(options), 0,
                  kMaxWaitlistCapacity,           true};
  for (RangeOutput output{std::string(get_waitlist_header(options.format))};
       range.after < range.last; output = {}) {
    append_page(source, options, range, output);
    write_output(output.text, output.last_number, 0);
    result.row_count += output.row_count;
  }
  return result;
}

std::string get_tour_header(const ExportOptions& options) {
  return options.format == SeatFormat::kCsv ? "sale," + get_header(options, true) : "";
}

std::string format_resource_path(std::string_view kind, const std::string& name) {
  if (!is_valid_sale_name(name)) {
    throw ConfigError(fmt::format(
        "invalid {} name '{}'; expected 1 to {} characters of A-Za-z0-9._:- other than . and ..",
        kind, name, kMaxSaleNameSize));
  }
  return fmt::format("/v1/{}s/{}", kind, name);
}

}  // namespace tallytree
