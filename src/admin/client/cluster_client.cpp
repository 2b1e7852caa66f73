#include "admin/client/cluster_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <boost/json/parse.hpp>
#include <map>
#include <random>
#include <thread>

#include "admin/client/concurrent_tasks.h"

namespace tallytree {
namespace {

// Exceeds the server's request deadline of 2 s.
constexpr Duration kAttemptTimeout = 4s;
constexpr Duration kRetryDelay = 100ms;
// Unreachable gateways are skipped without a delay, up to this many in a row.
constexpr std::size_t kMaxImmediateRetryCount = 16;
constexpr std::size_t kMaxConcurrentPipelineCount = 16;

std::vector<std::vector<NodeId>> shuffle_gateways_by_host(const ClusterConfig& cluster) {
  std::mt19937 generator(std::random_device{}());
  std::map<std::string, std::vector<NodeId>> gateways_by_host;
  for (const NodeId id : list_nodes(cluster, Role::kGateway)) {
    gateways_by_host[get_node_config(cluster, id).host].push_back(id);
  }
  std::vector<std::vector<NodeId>> host_gateways;
  for (auto& [host, gateways] : gateways_by_host) {
    std::ranges::shuffle(gateways, generator);
    host_gateways.push_back(std::move(gateways));
  }
  std::ranges::shuffle(host_gateways, generator);
  return host_gateways;
}

// A node keeps TLS until its restart after plaintext_clients is set, and closes a plaintext
// connection. The opposite fallback would let the network obtain the token.
void repeat_reads_with_tls(const HttpClient& client, std::span<const HttpCall> calls,
                           std::span<HttpResponse> responses, Duration timeout) {
  std::vector<HttpCall> tls_calls;
  std::vector<HttpResponse*> failures;
  for (std::size_t index = 0; index < calls.size(); ++index) {
    const HttpCall& call = calls[index];
    HttpResponse& response = responses[index];
    if (response.status == 0 && response.was_sent && !response.has_timed_out &&
        call.request.method == "GET" &&
        (call.endpoint.ca_file.empty() || std::filesystem::exists(call.endpoint.ca_file))) {
      tls_calls.emplace_back(call).endpoint.uses_tls = true;
      failures.push_back(&response);
    }
  }
  std::vector<HttpResponse> tls_responses = client.send_requests(tls_calls, timeout);
  for (std::size_t index = 0; index < failures.size(); ++index) {
    if (tls_responses[index].status != 0) {
      *failures[index] = std::move(tls_responses[index]);
    }
  }
}

std::vector<std::string> extract_bodies(std::span<const HttpRequest> requests,
                                        std::vector<HttpResponse> responses) {
  std::vector<std::string> bodies;
  for (HttpResponse& response : responses) {
    check_success(requests[bodies.size()], response);
    bodies.push_back(std::move(response.body));
  }
  return bodies;
}

}  // namespace

ClusterClient::ClusterClient(ClusterConfig cluster, std::string token)
    : cluster_(std::move(cluster)),
      http_client_(std::move(token)),
      gateway_count_(list_nodes(cluster_, Role::kGateway).size()),
      host_gateways_(shuffle_gateways_by_host(cluster_)) {}

std::vector<HttpResponse> ClusterClient::send_to_nodes(std::span<const NodeId> nodes,
                                                       const HttpRequest& request,
                                                       Duration timeout) const {
  std::vector<NodeRequest> requests;
  requests.reserve(nodes.size());
  for (const NodeId id : nodes) {
    requests.push_back({id, request});
  }
  return send_requests(requests, timeout);
}

std::vector<HttpResponse> ClusterClient::send_requests(std::span<const NodeRequest> requests,
                                                       Duration timeout) const {
  std::vector<HttpCall> calls;
  calls.reserve(requests.size());
  for (const auto& [id, request] : requests) {
    calls.push_back({get_http_endpoint(cluster_, get_node_config(cluster_, id)), request});
  }
  std::vector<HttpResponse> responses = http_client_.send_requests(calls, timeout);
  if (cluster_.plaintext_clients) {
    repeat_reads_with_tls(http_client_, calls, responses, timeout);
  }
  return responses;
}

// The gateways of one host often fail together, so consecutive indexes select different hosts.
NodeId ClusterClient::select_gateway(std::size_t index) const {
  const std::vector<NodeId>& gateways = host_gateways_[index % host_gateways_.size()];
  return gateways[index / host_gateways_.size() % gateways.size()];
}

std::vector<HttpResponse> ClusterClient::send_pipeline(std::span<const HttpRequest> requests,
                                                       Duration timeout) const {
  const NodeConfig& gateway = get_node_config(cluster_, select_gateway(pipeline_count_++));
  std::vector<HttpResponse> responses =
      http_client_.send_pipeline(get_http_endpoint(cluster_, gateway), requests, kAttemptTimeout);
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (is_retryable(responses[index])) {
      responses[index] = send_to_gateway(requests[index], timeout);
    }
    if (is_retryable(responses[index])) {
      break;
    }
  }
  return responses;
}

std::vector<HttpResponse> ClusterClient::send_all(std::span<const HttpRequest> requests) const {
  std::vector<HttpResponse> responses(
      requests.size(),
      {.body = "not sent, because other requests got no answer", .was_sent = false});
  std::atomic<bool> is_unavailable = false;
  run_concurrently((requests.size() + kMaxPipelineSize - 1) / kMaxPipelineSize,
                   kMaxConcurrentPipelineCount, [&](std::size_t index) {
                     if (is_unavailable) {
                       return;
                     }
                     const std::size_t begin = index * kMaxPipelineSize;
                     std::vector<HttpResponse> part = send_pipeline(requests.subspan(
                         begin, std::min(kMaxPipelineSize, requests.size() - begin)));
                     if (std::ranges::any_of(part, is_retryable)) {
                       is_unavailable = true;
                     }
                     std::ranges::move(part, &responses[begin]);
                   });
  return responses;
}

std::vector<std::string> ClusterClient::call_pipeline(std::span<const HttpRequest> requests,
                                                      Duration timeout) const {
  return extract_bodies(requests, send_pipeline(requests, timeout));
}

std::vector<std::string> ClusterClient::call_all(std::span<const HttpRequest> requests) const {
  return extract_bodies(requests, send_all(requests));
}

AttemptResult ClusterClient::send_attempts(const HttpRequest& request, Duration timeout) const {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  std::size_t index = gateway_index_;
  bool has_unknown_attempt = false;
  for (std::size_t attempt_count = 1;; ++attempt_count, ++index) {
    const std::array gateway = {select_gateway(index)};
    HttpResponse response =
        std::move(send_to_nodes(gateway, request, std::min(timeout, kAttemptTimeout)).front());
    has_unknown_attempt = has_unknown_attempt || (is_retryable(response) && response.was_sent);
    if (!is_retryable(response) || std::chrono::steady_clock::now() >= deadline) {
      gateway_index_ = is_retryable(response) ? index + 1 : index;
      return {std::move(response), has_unknown_attempt};
    }
    if (response.status != 0 ||
        attempt_count % std::min(gateway_count_, kMaxImmediateRetryCount) == 0) {
      std::this_thread::sleep_for(kRetryDelay);
    }
  }
}

boost::json::value ClusterClient::call_api(const HttpRequest& request, Duration timeout) const {
  const HttpResponse response = send_to_gateway(request, timeout);
  check_success(request, response);
  return response.body.empty() ? boost::json::value() : boost::json::parse(response.body);
}

HttpEndpoint get_http_endpoint(const ClusterConfig& cluster, const NodeConfig& node) {
  HttpEndpoint endpoint{.host = node.host,
                        .port = node.http_port,
                        .uses_tls = uses_client_tls(cluster, node),
                        .ca_file = cluster.secrets_directory / "ca.crt"};
  if (node.id.role == Role::kGateway && !cluster.client_certificate_file.empty()) {
    endpoint.tls_name = cluster.client_tls_name;
    endpoint.ca_file = cluster.client_ca_file;
  }
  return endpoint;
}

bool is_success(const HttpResponse& response) { return response.status / 100 == 2; }

bool is_retryable(const HttpResponse& response) {
  return response.status == 0 || response.status == 429 || response.status == 503;
}

void check_success(const HttpRequest& request, const HttpResponse& response) {
  if (!is_success(response)) {
    throw std::runtime_error(fmt::format("{} {} failed: {}", request.method, request.target,
                                         describe_failure(response)));
  }
}

std::string get_problem_field(const HttpResponse& response, const std::string& key) {
  boost::system::error_code error;
  const boost::json::value problem = boost::json::parse(response.body, error);
  const boost::json::value* field = problem.find_pointer("/" + key, error);
  return field != nullptr && field->is_string() ? std::string(field->get_string()) : "";
}

std::string describe_failure(const HttpResponse& response) {
  if (response.status == 0) {
    return response.body;
  }
  const std::string code = get_problem_field(response, "code");
  return code.empty() ? fmt::format("HTTP {}", response.status)
                      : fmt::format("HTTP {} {}: {}", response.status, code,
                                    get_problem_field(response, "detail"));
}

}  // namespace tallytree
