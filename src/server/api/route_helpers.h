// What the HTTP routes of sales and of tours share.
#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

#include "server/api/http_replies.h"
#include "server/api/http_requests.h"
#include "server/http/connection.h"
#include "server/http/server.h"

namespace tallytree {

// Returns an encoder that passes a successful result to format_body, and any other to the client
// as a problem document.
template <class BodyFormatter>
OperationEncoder create_encoder(const http::Request& request, BodyFormatter format_body) {
  return
      [style = request.style, format_body = std::move(format_body)](const OperationResult& result) {
        if (result.status != Status::kOk && result.status != Status::kCreated &&
            result.status != Status::kGranted) {
          return http::encode_response(create_error_response(result), style);
        }
        return http::encode_response(
            {.status = result.status == Status::kCreated ? 201 : 200, .body = format_body(result)},
            style);
      };
}

template <class Record>
[[nodiscard]] Bytes format_version(const OperationResult& result) {
  return "{\"version\":" + std::to_string(std::get<Record>(result.value).version) + "}\n";
}

enum class Query : std::uint8_t { kRefused, kAllowed };

// Registers `handler`, and answers 400 if it throws InvalidRequest.
template <class Handler>
void add_route(http::Server& server, http::Method method, std::string_view pattern, Access access,
               Handler handler, Query query = Query::kRefused) {
  server.add_async_route(
      method, pattern, access,
      [handler, query](const http::Request& request, http::Connection& connection) {
        try {
          if (query == Query::kRefused) {
            check_empty_query(request.query);
          }
          handler(request, connection);
        } catch (const InvalidRequest& error) {
          connection.add_response(
              http::create_problem_response({400, "invalid_request", error.what()}), request.style);
        }
      });
}

}  // namespace tallytree
