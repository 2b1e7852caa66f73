#include "server/http/cors.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <stdexcept>
#include <vector>

namespace tallytree::http {
namespace {

// Also in a response without the other lines, which a cache must not serve to an allowed origin.
constexpr std::string_view kVaryHeader = "Vary: Origin\r\n";

// The lines of the id N are at the index N - 1.
std::vector<std::string>& get_header_table() {
  static std::vector<std::string> table;
  return table;
}

CorsHeaderId intern_headers(std::string_view lines) {
  std::vector<std::string>& table = get_header_table();
  const auto index = static_cast<std::size_t>(std::ranges::find(table, lines) - table.begin());
  if (index == std::numeric_limits<CorsHeaderId>::max()) {
    throw std::runtime_error("allowed_origins has had too many different origins since the start");
  }
  if (index == table.size()) {
    table.emplace_back(lines);
  }
  return static_cast<CorsHeaderId>(index + 1);
}

}  // namespace

std::string_view get_cors_headers(CorsHeaderId id) {
  return id == 0 ? std::string_view() : get_header_table()[id - 1];
}

void CorsPolicy::set_allowed_origins(std::span<const std::string> origins) {
  std::map<std::string, CorsHeaderId, std::less<>> header_ids;
  for (const std::string& origin : origins) {
    header_ids[origin] =
        intern_headers(fmt::format("Access-Control-Allow-Origin: {}\r\n"
                                   "Access-Control-Expose-Headers: ETag, Retry-After\r\n{}",
                                   origin, kVaryHeader));
  }
  default_header_id_ = origins.empty() ? 0 : intern_headers(kVaryHeader);
  header_ids_ = std::move(header_ids);
}

}  // namespace tallytree::http
