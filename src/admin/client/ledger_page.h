// Requests and validates the pages of a sale's seats or waitlist.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "admin/client/cluster_client.h"

namespace tallytree {

inline constexpr std::uint64_t kMaxPageSize = 25'000;
inline constexpr Duration kPageTimeout = 30s;

// Answers the GET requests of an export like a gateway, from any thread. It may retry a request
// until `timeout`.
using ExportSource = std::function<HttpResponse(const HttpRequest& request, Duration timeout)>;

// Returns the body of the response to `target`. Throws std::runtime_error unless the status is 2xx.
[[nodiscard]] std::string fetch_document(const ExportSource& source, const std::string& target,
                                         Duration timeout = ClusterClient::kRetryTimeout);

// The seats, or the waitlist positions, from after + 1 to last.
struct PageRange {
  // From format_sale_path.
  std::string sale_path;
  bool is_waitlist = false;
  // Further query parameters, each after an ampersand.
  std::string filter;
  std::uint64_t after = 0;
  std::uint64_t last = 0;
  // True if some of these numbers may have no row.
  bool is_sparse = false;
};

// 0 and an empty string stand for a field that is null or absent.
struct PageRow {
  std::uint64_t seat = 0;
  std::uint64_t position = 0;
  std::string key;
  std::string granted_at;
  std::string delivery;
  bool is_voided = false;
  // Empty in a sale without holds.
  std::string status;
  std::string returned_at;
  std::string expires_at;
  std::string voided_at;
};

// The row is valid only during the call.
using RowVisitor = std::function<void(const PageRow& row)>;

[[nodiscard]] HttpRequest create_page_request(const PageRange& range);
// Visits the rows of `body`, the response to create_page_request(range), and advances range.after
// past them. Throws std::runtime_error if the page is malformed, covers nothing or lacks a row.
void read_page(std::string_view body, PageRange& range, const RowVisitor& visit_row);
// Requests and reads the next page of `range`, which is not empty.
void fetch_page(const ExportSource& source, PageRange& range, const RowVisitor& visit_row);

}  // namespace tallytree
