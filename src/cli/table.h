#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace tallytree {

using TableRow = std::vector<std::string>;

// Returns one line per row, with each column padded to its longest cell.
[[nodiscard]] std::string format_table(const std::vector<TableRow>& rows);
// Returns a string without quotes, "-" for a null or absent field, and otherwise its JSON text.
[[nodiscard]] std::string format_field(const boost::json::object& object, std::string_view key);

// Returns one line for each field of `object`.
[[nodiscard]] std::string format_fields(const boost::json::object& object);
// Returns one line for each of `objects`, below a header that has `keys` in upper case.
[[nodiscard]] std::string format_objects(const boost::json::array& objects,
                                         std::initializer_list<std::string> keys);

}  // namespace tallytree
