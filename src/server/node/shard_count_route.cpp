#include "server/node/shard_count_route.h"

#include <fmt/format.h>

#include <charconv>

namespace tallytree {

void add_shard_count_route(http::Server& server, ReplicaNode& root) {
  server.add_route(
      http::Method::kPost, "/v1/shard-count/{count}", Access::kAdmin,
      [&root](const http::Request& request) -> http::Response {
        const std::string_view text = request.path_parameters.front();
        std::uint8_t count = 0;
        if (std::from_chars(text.begin(), text.end(), count).ptr != text.end() || count == 0 ||
            count > kMaxShardCount) {
          return http::create_problem_response(
              {400, "invalid_request", fmt::format("count must be from 1 to {}", kMaxShardCount)});
        }
        if (const auto refusal = root.request_shard_count(count, request.credential->get_name())) {
          return http::create_problem_response({503, "unavailable", *refusal});
        }
        return {.status = 202, .body = "{}\n"};
      });
}

}  // namespace tallytree
