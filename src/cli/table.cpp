#include "cli/table.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

namespace tallytree {

std::string format_table(const std::vector<TableRow>& rows) {
  std::vector<std::size_t> widths;
  for (const TableRow& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column) {
      text += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    text += row.back() + "\n";
  }
  return text;
}

std::string format_field(const boost::json::object& object, std::string_view key) {
  const boost::json::value* value = object.if_contains(key);
  if (value == nullptr || value->is_null()) {
    return "-";
  }
  return value->is_string() ? std::string(value->get_string()) : serialize(*value);
}

std::string format_fields(const boost::json::object& object) {
  std::vector<TableRow> rows;
  for (const boost::json::key_value_pair& field : object) {
    rows.push_back({std::string(field.key()), format_field(object, field.key())});
  }
  return format_table(rows);
}

std::string format_objects(const boost::json::array& objects,
                           std::initializer_list<std::string> keys) {
  std::vector<TableRow> rows(objects.size() + 1);
  for (const std::string& key : keys) {
    rows.front().push_back(boost::replace_all_copy(boost::to_upper_copy(key), "_", " "));
    for (std::size_t index = 0; index < objects.size(); ++index) {
      rows[index + 1].push_back(format_field(objects[index].as_object(), key));
    }
  }
  return format_table(rows);
}

}  // namespace tallytree
