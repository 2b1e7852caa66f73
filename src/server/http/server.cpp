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

bool refuse_request(const Problem& problem, const Request& request, Connection& connection) {
  connection.add_response(create_problem_response(problem), request.style);
  return false;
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

void Server::allow_customers(std::string_view pattern) {
  const auto route = std::ranges::find(routes_, split_pattern(pattern), &Route::literals);
  TALLYTREE_ASSERT(route != routes_.end());
  route->customer_access = CustomerAccess::kAllowed;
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
  if (request.method == Method::kOptions && !request.origin.empty() && cors_policy_.is_enabled()) {
    answer_preflight(request, connection);
  } else {
    connection.add_response(create_routing_error(request), request.style);
  }
}

// Succeeds for every path, so that a page can read the refusal of the request itself.
void Server::answer_preflight(const Request& request, Connection& connection) const {
  if (!cors_policy_.is_allowed(request.origin)) {
    refuse_request({403, "forbidden", "the Origin is not in allowed_origins"}, request, connection);
    return;
  }
  Bytes response;
  append_response_start(204, request.style, response);
  connection.uncharge_delivered_replies();
  connection.add_reply(response.append(CorsPolicy::kPreflightHeaders).append("\r\n"));
}

bool Server::authorize_request(Access access, CustomerAccess customer_access, Request& request,
                               Connection& connection) {
  const std::string_view token = get_bearer_token(request.authorization);
  std::string_view error = request.authorization.empty()
                               ? "the header Authorization: Bearer TOKEN is missing"
                               : "the bearer token is not valid";
  const bool is_repeated = connection.has_presented_token(token);
  if (!is_repeated && has_customer_token_form(token)) {
    auto result = signing_keys_.verify_token(
        token, std::chrono::system_clock::now().time_since_epoch() / 1us);
    if (auto* customer = std::get_if<Customer>(&result)) {
      customer_ = std::move(*customer);
      return admit_customer(customer_access, request, connection);
    }
    // A token of another role can have two dots too.
    error = std::get<CustomerTokenError>(result);
  }
  if (!is_repeated && !connection.authenticate_token(tokens_, token)) {
    return refuse_request({401, "unauthorized", error}, request, connection);
  }
  request.credential = connection.get_credential();
  return request.credential->has_access(access) ||
         refuse_request({403, "forbidden", "the token's role does not allow this request"}, request,
                        connection);
}

bool Server::admit_customer(CustomerAccess access, Request& request, Connection& connection) {
  if (!connection.authenticate_customer(customer_.tag)) {
    return false;
  }
  const Duration delay =
      customer_rate_limiter_.admit_request(customer_.tag, clients_.get_loop().get_now());
  if (delay != Duration::zero()) {
    return refuse_request(
        {.status = 429,
         .code = "rate_limited",
         .detail = "a customer may send 5 requests a second, after a burst of 20",
         .retry_after_ms =
             kMinRetryAfterMs * static_cast<int>((delay - 1ns) / (kMinRetryAfterMs * 1ms) + 1)},
        request, connection);
  }
  request.customer = &customer_;
  return access == CustomerAccess::kAllowed ||
         refuse_request({403, "forbidden", "a customer token does not allow this request"}, request,
                        connection);
}

void Server::call_route(const Route& route, Request& request, Connection& connection) {
  if (route.access != Access::kPublic &&
      !authorize_request(route.access, route.customer_access, request, connection)) {
    return;
  }
  for (std::size_t index = 0; index + 1 < route.literals.size(); ++index) {
    std::string_view& parameter = request.path_parameters[index];
    if (parameter.find('%') != std::string::npos) {
      if (!decode_percent(parameter, decoded_parameters_[index])) {
        refuse_request({400, "invalid_request", "the path has invalid percent-encoding"}, request,
                       connection);
        return;
      }
      parameter = decoded_parameters_[index];
    }
  }
  if (request.method == Method::kGet) {
    request.style.precondition = request.preconditions.get_result(true);
  } else if (request.method == Method::kPost && !request.preconditions.is_true(false)) {
    // No path with a POST route has a representation.
    refuse_request(kPreconditionFailed, request, connection);
    return;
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
