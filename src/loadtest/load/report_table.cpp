#include "loadtest/load/report_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace tallytree {
namespace {

constexpr std::size_t kMinLabelWidth = 18;
constexpr std::size_t kMinColumnWidth = 9;

std::string format_value(double value) {
  if (std::isnan(value)) {
    return "-";
  }
  return fmt::format("{:.{}f}", value, value == std::floor(value) || value >= 1000 ? 0 : 2);
}

}  // namespace

std::string format_report_table(const ReportTable& table) {
  if (table.rows.empty()) {
    return "";
  }
  std::size_t label_width = kMinLabelWidth;
  for (const ReportTable::Row& row : table.rows) {
    label_width = std::max(label_width, row.label.size());
  }
  std::string text;
  const auto append_line = [&](const std::string& label, const std::vector<std::string>& cells,
                               const std::string& note) {
    text += fmt::format("{:<{}}", label, label_width);
    for (std::size_t index = 0; index < cells.size(); ++index) {
      text += fmt::format(" {:>{}}", cells[index],
                          std::max(kMinColumnWidth, table.columns[index].size() + 1));
    }
    text += note.empty() ? "\n" : fmt::format("   {}\n", note);
  };
  append_line(table.name, table.columns, table.note);
  for (const ReportTable::Row& row : table.rows) {
    std::vector<std::string> cells(row.values.size());
    std::ranges::transform(row.values, cells.begin(), format_value);
    append_line(row.label, cells, row.note);
  }
  return text + "\n";
}

boost::json::object convert_to_json(const ReportTable& table) {
  boost::json::object rows;
  for (const ReportTable::Row& row : table.rows) {
    boost::json::object& fields = rows[row.label].emplace_object();
    for (std::size_t index = 0; index < row.values.size(); ++index) {
      fields[table.columns[index]] = row.values[index];
    }
    if (!row.note.empty()) {
      fields["note"] = row.note;
    }
  }
  return rows;
}

double compute_quantile(std::vector<double> values, double fraction) {
  std::erase_if(values, [](double value) { return std::isnan(value); });
  if (values.empty()) {
    return std::nan("");
  }
  std::ranges::sort(values);
  const double rank = std::ceil(fraction * static_cast<double>(values.size()));
  return values[static_cast<std::size_t>(std::max(rank, 1.0)) - 1];
}

}  // namespace tallytree
