#include "server/http/server.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

#include "base/invariant.h"
#include "server/http/connection.h"
#include "server/http/percent_encoding.h"
#include "server/pipeline/text.h"

namespace tallytree::http {
namespace {

std::vector<std::string> split_pattern(std::string_view pattern) {
  std::vector<std::string> literals;
  for (std::size_t begin = pattern.find('{'); begin != std::string::npos;
       begin = pattern.find('{')) {
    literals.emplace_back(pattern.substr(0, begin));
    pattern.remove_prefix(pattern.find('}') + 1);
  }
  literals.emplace_back(pattern);
  return literals;
}

// Sets request.path_parameters to the encoded segments if request.path matches.
bool match_path(const std::vector<std::string>& literals, Request& request) {
  std::string_view rest = request.path;
  request.path_parameters = {};
  for (std::size_t index = 0; index + 1 < literals.size(); ++index) {
    if (!rest.starts_with(literals[index])) {
      return false;
    }
    rest.remove_prefix(literals[index].size());
    request.path_parameters[index] = rest.substr(0, rest.find('/'));
    rest.remove_prefix(request.path_parameters[index].size());
  }
  return rest == literals.back();
}

std::string_view get_bearer_token(std::string_view authorization) {
  constexpr std::string_view kScheme = "bearer ";
  if (!equals_ignoring_case(authorization.substr(0, kScheme.size()), kScheme)) {
    return {};
  }
  return authorization.substr(
      std::min(authorization.size(), authorization.find_first_not_of(' ', kScheme.size())));
}

}  // namespace

Server::Server(ClientServer& clients, const TokenStore& tokens)
    : clients_(clients),
      tokens_(tokens),
      instance_header_(fmt::format("Gateway-Instance: {:08x}\r\n", std::random_device()())) {}

void Server::add_route(Method method, std::string_view pattern, Access access, Handler handler) {
  add_async_route(method, pattern, access,
                  [handler = std::move(handler)](const Request& request, Connection& connection) {
                    connection.add_response(handler(request), request.style);
                  });
}

void Server::add_async_route(Method method, std::string_view pattern, Access access,
                             AsyncHandler handler) {
  std::vector<std::string> literals = split_pattern(pattern);
  TALLYTREE_ASSERT(literals.size() <= decoded_parameters_.size() + 1);
  // Routes with placeholders come first, so that the claim route is the first one tried.
  const auto position = literals.size() == 1
                            ? routes_.end()
                            : std::find_if(routes_.begin(), routes_.end(), [](const Route& route) {
                                return route.literals.size() == 1;
                              });
  routes_.insert(position, {method, std::move(literals), access, std::move(handler)});
}

void Server::allow_large_bodies(std::string_view pattern) {
  large_body_patterns_.push_back(split_pattern(pattern));
  TALLYTREE_ASSERT(large_body_patterns_.back().size() <= decoded_parameters_.size() + 1);
}

bool Server::allows_large_body(std::string_view path) const {
  Request request{.path = path};
  return std::ranges::any_of(large_body_patterns_, [&request](const auto& literals) {
    return match_path(literals, request);
  });
}

std::uint16_t Server::listen(const net::Endpoint& endpoint, const net::TlsContext* tls,
                             net::PortSharing sharing) {
  return clients_.listen(
      endpoint, tls,
      [this](AcceptedConnection accepted) {
        return std::make_unique<Connection>(std::move(accepted), *this);
      },
      sharing);
}

void Server::dispatch_request(Request& request, Connection& connection) {
  for (const Route& route : routes_) {
    if (route.method == request.method && match_path(route.literals, request)) {
      call_route(route, request, connection);
      return;
    }
  }
  connection.add_response(create_routing_error(request), request.style);
}

bool Server::authorize_request(Access access, Request& request, Connection& connection) {
  const auto refuse_request = [&](const Problem& problem) {
    connection.add_response(create_problem_response(problem), request.style);
    return false;
  };
  if (!connection.authenticate_token(tokens_, get_bearer_token(request.authorization))) {
    return refuse_request({401, "unauthorized",
                           request.authorization.empty()
                               ? "the header Authorization: Bearer TOKEN is missing"
                               : "the bearer token is not valid"});
  }
  request.credential = connection.get_credential();
  return request.credential->has_access(access) ||
         refuse_request({403, "forbidden", "the token's role does not allow this request"});
}

void Server::call_route(const Route& route, Request& request, Connection& connection) {
  const auto refuse_request = [&](const Problem& problem) {
    connection.add_response(create_problem_response(problem), request.style);
  };
  if (route.access != Access::kPublic && !authorize_request(route.access, request, connection)) {
    return;
  }
  for (std::size_t index = 0; index + 1 < route.literals.size(); ++index) {
    std::string_view& parameter = request.path_parameters[index];
    if (parameter.find('%') != std::string::npos) {
      if (!decode_percent(parameter, decoded_parameters_[index])) {
        return refuse_request({400, "invalid_request", "the path has invalid percent-encoding"});
      }
      parameter = decoded_parameters_[index];
    }
  }
  if (request.method == Method::kGet) {
    request.style.precondition = request.preconditions.get_result(true);
  } else if (request.method == Method::kPost && !request.preconditions.is_true(false)) {
    // No path with a POST route has a representation.
    return refuse_request(kPreconditionFailed);
  }
  route.handler(request, connection);
}

Response Server::create_routing_error(Request& request) const {
  constexpr std::array<std::string_view, 5> kMethodNames = {"GET, HEAD", "PUT", "POST", "DELETE",
                                                            "PATCH"};
  std::vector<std::string_view> allowed_methods;
  for (const Route& route : routes_) {
    if (match_path(route.literals, request)) {
      allowed_methods.push_back(kMethodNames.at(static_cast<std::size_t>(route.method)));
    }
  }
  if (allowed_methods.empty()) {
    return create_problem_response({404, "not_found", "this node has no such path"});
  }
  const std::string list = fmt::format("{}", fmt::join(allowed_methods, ", "));
  Response response =
      create_problem_response({405, "method_not_allowed", "this path allows " + list});
  response.extra_headers = fmt::format("Allow: {}\r\n", list);
  return response;
}

}  // namespace tallytree::http
