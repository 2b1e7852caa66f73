#pragma once

#include <atomic>
#include <boost/json/value.hpp>
#include <span>
#include <string>
#include <vector>

#include "admin/client/http_client.h"
#include "server/config/cluster_config.h"

namespace tallytree {

struct NodeRequest {
  NodeId node;
  HttpRequest request;
};

struct AttemptResult {
  // That of the last attempt.
  HttpResponse response;
  // An attempt may have reached a gateway, and has no definite answer.
  bool has_unknown_attempt = false;
};

// Sends HTTP requests to the nodes of one cluster. Thread-safe.
class ClusterClient {
 public:
  static constexpr Duration kRetryTimeout = 15s;
  static constexpr std::size_t kMaxPipelineSize = 64;

  // `token` is usually read_token(cluster.secrets_directory / "admin.token").
  ClusterClient(ClusterConfig cluster, std::string token);

  [[nodiscard]] const ClusterConfig& get_cluster() const { return cluster_; }

  // Sends `request` to all `nodes` concurrently, without retries. Returns one response per node.
  [[nodiscard]] std::vector<HttpResponse> send_to_nodes(std::span<const NodeId> nodes,
                                                        const HttpRequest& request,
                                                        Duration timeout = 2s) const;
  // Like send_to_nodes, with a request of its own for each node.
  [[nodiscard]] std::vector<HttpResponse> send_requests(std::span<const NodeRequest> requests,
                                                        Duration timeout) const;
  // Sends `request` to the gateway that last answered, at first a random one, and to one of the
  // next host after a transport error, 429 or 503. Ends with the first other response, or with the
  // last failure once `timeout` has elapsed.
  [[nodiscard]] AttemptResult send_attempts(const HttpRequest& request,
                                            Duration timeout = kRetryTimeout) const;
  // Like send_attempts, for a request whose late copies are harmless; changes.h has the others.
  [[nodiscard]] HttpResponse send_to_gateway(const HttpRequest& request,
                                             Duration timeout = kRetryTimeout) const {
    return send_attempts(request, timeout).response;
  }
  // Sends up to kMaxPipelineSize requests on one connection, to another gateway than the previous
  // call's, and repeats those that fail as send_to_gateway does. Once one has failed for `timeout`,
  // it repeats no other.
  [[nodiscard]] std::vector<HttpResponse> send_pipeline(std::span<const HttpRequest> requests,
                                                        Duration timeout = kRetryTimeout) const;
  // Like send_pipeline for any number of requests, in concurrent pipelines.
  [[nodiscard]] std::vector<HttpResponse> send_all(std::span<const HttpRequest> requests) const;
  // Like those two, but return the bodies. Throw std::runtime_error unless every status is 2xx.
  [[nodiscard]] std::vector<std::string> call_pipeline(std::span<const HttpRequest> requests,
                                                       Duration timeout = kRetryTimeout) const;
  std::vector<std::string> call_all(std::span<const HttpRequest> requests) const;
  // Like send_to_gateway, but returns the parsed body (null if empty). Throws std::runtime_error
  // unless the status is 2xx.
  boost::json::value call_api(const HttpRequest& request, Duration timeout = kRetryTimeout) const;

 private:
  [[nodiscard]] NodeId select_gateway(std::size_t index) const;

  ClusterConfig cluster_;
  HttpClient http_client_;
  std::size_t gateway_count_;
  // The gateways of each host. Both levels are in random order.
  std::vector<std::vector<NodeId>> host_gateways_;
  mutable std::atomic<std::size_t> gateway_index_ = 0;
  mutable std::atomic<std::size_t> pipeline_count_ = 0;
};

[[nodiscard]] HttpEndpoint get_http_endpoint(const ClusterConfig& cluster, const NodeConfig& node);
// Returns whether the status is 2xx.
[[nodiscard]] bool is_success(const HttpResponse& response);
// Returns true after a transport error, 429 or 503.
[[nodiscard]] bool is_retryable(const HttpResponse& response);
// Throws std::runtime_error, naming `request` and the cause, unless the status is 2xx.
void check_success(const HttpRequest& request, const HttpResponse& response);
// Returns a string member of an RFC 9457 problem document, or an empty string.
[[nodiscard]] std::string get_problem_field(const HttpResponse& response, const std::string& key);
// Returns a one-line description of a failed response.
[[nodiscard]] std::string describe_failure(const HttpResponse& response);

}  // namespace tallytree
