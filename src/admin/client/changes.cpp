#include "admin/client/changes.h"

#include <fmt/core.h>

#include <boost/json/parse.hpp>

#include "admin/client/ledger_export.h"

namespace tallytree {
namespace {

constexpr unsigned kNotFound = 404;
constexpr unsigned kGone = 410;
constexpr unsigned kPreconditionFailed = 412;

// Returns 0 if the sale or tour at `path` does not exist. A failure is reported as one of `change`.
std::uint64_t read_version(const ClusterClient& client, const std::string& path,
                           const HttpRequest& change) {
  const HttpResponse response = client.send_to_gateway({.target = path + "/version"});
  if (response.status == kNotFound) {
    return 0;
  }
  check_success(change, response);
  return boost::json::parse(response.body).at("version").to_number<std::uint64_t>();
}

// Returns whether no other attempt can change what `response` says about the key.
bool is_final_key_refusal(const HttpResponse& response) {
  boost::system::error_code error;
  const boost::json::value problem = boost::json::parse(response.body, error);
  const boost::json::value* is_final = problem.find_pointer("/final", error);
  return response.status == kGone || get_problem_field(response, "code") == "confirmed" ||
         (is_final != nullptr && *is_final == true);
}

boost::json::value parse_reply(const HttpRequest& request, const HttpResponse& response,
                               bool may_have_effect) {
  if (!is_success(response) && may_have_effect) {
    throw std::runtime_error(
        fmt::format("{} {} failed, and its outcome is unknown because an attempt got no definite "
                    "answer; the last result was {}",
                    request.method, request.target, describe_failure(response)));
  }
  check_success(request, response);
  return boost::json::parse(response.body);
}

}  // namespace

boost::json::value change_resource(const ClusterClient& client, const std::string& kind,
                                   const std::string& name, HttpRequest request) {
  const TimePoint deadline = std::chrono::steady_clock::now() + ClusterClient::kRetryTimeout;
  while (true) {
    request.sale_version = read_version(client, format_resource_path(kind, name), request);
    const auto [response, has_unknown_attempt] = client.send_attempts(request);
    // With version 0, only a creation has an effect.
    const bool may_have_effect =
        has_unknown_attempt && (request.sale_version != 0 || request.method == "PUT");
    if (may_have_effect && request.method == "DELETE" &&
        get_problem_field(response, "code") == "unknown_" + kind) {
      return boost::json::object{{kind, name}, {"state", "deleted"}};
    }
    if (response.status != kPreconditionFailed || may_have_effect ||
        std::chrono::steady_clock::now() >= deadline) {
      return parse_reply(request, response, may_have_effect);
    }
  }
}

boost::json::value change_key(const ClusterClient& client, const HttpRequest& request) {
  const auto [response, has_unknown_attempt] = client.send_attempts(request);
  return parse_reply(request, response, has_unknown_attempt && !is_final_key_refusal(response));
}

}  // namespace tallytree
