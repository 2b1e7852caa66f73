// The CSV file of `tour create`: a header, and one row for each sale.
#pragma once

#include <boost/json/object.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace tallytree {

struct SaleRow {
  // "FILE:LINE", for messages.
  std::string location;
  std::string sale;
  // The body of the sale's PUT.
  boost::json::object settings;
};

// Returns the rows of `text`, each with the `defaults` for which it has no value. Throws
// ConfigError, which names `file_name`, the line and the cause, unless the API would accept every
// row.
[[nodiscard]] std::vector<SaleRow> parse_sale_file(const std::string& file_name, std::string text,
                                                   const boost::json::object& defaults);

}  // namespace tallytree
