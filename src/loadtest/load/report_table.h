#pragma once

#include <boost/json/object.hpp>
#include <string>
#include <vector>

namespace tallytree {

// A part of a report, with the same names in its text and in its JSON.
struct ReportTable {
  struct Row {
    std::string label;
    // By column. NaN stands for a value that was not measured.
    std::vector<double> values;
    std::string note;
  };

  std::string name;
  std::vector<std::string> columns;
  std::vector<Row> rows;
  std::string note;
};

// Returns an empty string for a table without rows.
[[nodiscard]] std::string format_report_table(const ReportTable& table);
// Returns an object with one member per row.
[[nodiscard]] boost::json::object convert_to_json(const ReportTable& table);
// Returns the nearest-rank quantile of the values other than NaN, or NaN if there are none.
[[nodiscard]] double compute_quantile(std::vector<double> values, double fraction);

}  // namespace tallytree
