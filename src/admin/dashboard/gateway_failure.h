#pragma once

#include <fmt/format.h>

#include <string>

#include "admin/client/cluster_client.h"

namespace tallytree {

// Returns the cause of a failed `response` without the request and the status code, for display.
[[nodiscard]] inline std::string describe_gateway_failure(NodeId gateway,
                                                          const HttpResponse& response) {
  if (get_problem_field(response, "code") == "unavailable") {
    return "the root or a shard did not answer";
  }
  const std::string detail = get_problem_field(response, "detail");
  return detail.empty() ? fmt::format("{} did not answer", format_node_id(gateway)) : detail;
}

}  // namespace tallytree
