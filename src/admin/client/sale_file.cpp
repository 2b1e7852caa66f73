#include "admin/client/sale_file.h"

#define CSV_IO_NO_THREAD
#include <fmt/format.h>
#include <libfccp/csv.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <boost/json/serialize.hpp>
#include <map>

#include "server/api/errors.h"
#include "server/api/http_requests.h"
#include "server/config/config_error.h"
#include "server/pipeline/text.h"

namespace tallytree {
namespace {

constexpr auto kColumnNames =
    std::to_array<std::string_view>({"sale", "capacity", "max_quantity", "first_seat", "opens_at",
                                     "closes_at", "hold_seconds", "waitlist_capacity"});

// Such a row is a valid sale, and would offer every seat a second time.
constexpr auto kSumLabels =
    std::to_array<std::string_view>({"total", "total:", "totals", "subtotal", "sum"});

using Cells = std::vector<std::string>;
using LineSplitter = Cells (*)(std::string);

template <char kSeparator>
Cells split_line(std::string line) {
  using Quoting = io::double_quote_escape<kSeparator, '"'>;
  Cells cells;
  for (char* begin = line.data(); begin <= line.data() + line.size();) {
    char* end = begin + (Quoting::find_next_column_end(begin) - begin);
    char* const next_begin = end + 1;
    io::trim_chars<' ', '\t'>::trim(begin, end);
    Quoting::unescape(begin, end);
    cells.push_back(boost::trim_copy(std::string(begin, end)));
    begin = next_begin;
  }
  return cells;
}

// No column name contains a separator, so the header shows which one the file uses.
LineSplitter select_splitter(std::string_view header) {
  return header.find(';') != std::string_view::npos    ? split_line<';'>
         : header.find('\t') != std::string_view::npos ? split_line<'\t'>
                                                       : split_line<','>;
}

std::string quote_cell(std::string_view cell) { return fmt::format("{:?}", cell.substr(0, 80)); }

// Returns the column names. A column without a name must have no values.
Cells parse_header(Cells cells) {
  for (std::string& cell : cells) {
    const std::string name = boost::replace_all_copy(boost::to_lower_copy(cell), " ", "_");
    if (!name.empty() && std::ranges::find(kColumnNames, name) == kColumnNames.end()) {
      throw InvalidRequest(fmt::format("unknown column {}; the first row must name columns of: {}",
                                       quote_cell(cell), fmt::join(kColumnNames, ", ")));
    }
    if (!name.empty() && std::find(cells.data(), &cell, name) != &cell) {
      throw InvalidRequest(fmt::format("the column {} is repeated", name));
    }
    cell = name;
  }
  for (const std::string_view name : {"sale", "capacity"}) {
    if (std::ranges::find(cells, name) == cells.end()) {
      throw InvalidRequest(fmt::format("the column {} is missing", name));
    }
  }
  return cells;
}

boost::json::value parse_setting(std::string_view column, const std::string& cell) {
  if (column.ends_with("_at")) {
    return boost::json::value(cell);
  }
  // 1.000 is 1 or 1000, depending on the spreadsheet's locale.
  const auto number = parse_unsigned(cell, 0, UINT64_MAX);
  if (!number) {
    throw InvalidRequest(fmt::format("{} is {}; expected only digits, without a separator", column,
                                     quote_cell(cell)));
  }
  return *number;
}

SaleRow parse_row(const Cells& columns, const Cells& cells, const boost::json::object& defaults) {
  SaleRow row{.settings = defaults};
  for (std::size_t index = 0; index < cells.size(); ++index) {
    if (cells[index].empty()) {
      continue;
    }
    if (index >= columns.size() || columns[index].empty()) {
      throw InvalidRequest(fmt::format("the value {} is in column {}, which has no name",
                                       quote_cell(cells[index]), index + 1));
    }
    if (columns[index] == "sale") {
      row.sale = cells[index];
    } else {
      row.settings[columns[index]] = parse_setting(columns[index], cells[index]);
    }
  }
  if (!is_valid_sale_name(row.sale)) {
    throw InvalidRequest(fmt::format("sale is {}; {}", quote_cell(row.sale), kInvalidSaleName));
  }
  if (std::ranges::find(kSumLabels, boost::to_lower_copy(row.sale)) != kSumLabels.end()) {
    throw InvalidRequest(fmt::format(
        "{} labels the sum of other rows; remove the row, or rename the sale", row.sale));
  }
  if (!row.settings.contains("capacity")) {
    throw InvalidRequest("capacity is empty");
  }
  std::string tour;
  (void)parse_settings_body(serialize(row.settings), &tour);
  return row;
}

}  // namespace

std::vector<SaleRow> parse_sale_file(const std::string& file_name, std::string text,
                                     const boost::json::object& defaults) {
  if (text.find('\0') != std::string::npos) {
    throw ConfigError(fmt::format("{}:1: the file is not UTF-8 text; save it as CSV", file_name));
  }
  // Excel's "CSV (Macintosh)" ends its lines with CR.
  boost::replace_all(text, "\r\n", "\n");
  std::ranges::replace(text, '\r', '\n');
  io::LineReader reader(file_name, text.data(), text.data() + text.size());
  const auto get_location = [&] { return fmt::format("{}:{}", file_name, reader.get_file_line()); };
  std::vector<SaleRow> rows;
  std::map<std::string, unsigned> sale_lines;
  Cells columns;
  LineSplitter split_cells = nullptr;
  try {
    while (const char* line = reader.next_line()) {
      if (std::string_view(line).find_first_not_of(",;\t \"") == std::string_view::npos) {
        continue;
      }
      if (split_cells == nullptr) {
        split_cells = select_splitter(line);
        columns = parse_header(split_cells(line));
        continue;
      }
      SaleRow& row = rows.emplace_back(parse_row(columns, split_cells(line), defaults));
      row.location = get_location();
      if (const auto [first, is_new] = sale_lines.emplace(row.sale, reader.get_file_line());
          !is_new) {
        throw InvalidRequest(
            fmt::format("the sale {} is also on line {}", row.sale, first->second));
      }
      if (rows.size() > kMaxLiveSaleCount) {
        throw InvalidRequest(fmt::format("the limit is {} sales", kMaxLiveSaleCount));
      }
    }
  } catch (const InvalidRequest& error) {
    throw ConfigError(fmt::format("{}: {}", get_location(), error.what()));
  } catch (const io::error::escaped_string_not_closed&) {
    throw ConfigError(fmt::format("{}: a quoted value does not end on its line", get_location()));
  }
  if (rows.empty()) {
    throw ConfigError(fmt::format("{}: the file has no sale", file_name));
  }
  return rows;
}

}  // namespace tallytree
