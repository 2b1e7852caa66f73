#include "admin/client/node_report.h"

#include <fmt/core.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <thread>

namespace tallytree {
namespace {

constexpr Duration kPollInterval = 25ms;

// Returns 0 unless `value` is a non-negative number.
std::uint64_t convert_counter(const boost::json::value& value) {
  boost::system::error_code error;
  const auto counter = value.to_number<std::uint64_t>(error);
  return error ? 0 : counter;
}

std::vector<NodeId> convert_node_ids(const boost::json::value& value) {
  std::vector<NodeId> ids;
  if (const boost::json::array* names = value.if_array()) {
    for (const boost::json::value& name : *names) {
      if (const auto id = name.is_string() ? parse_node_id(name.get_string()) : std::nullopt) {
        ids.push_back(*id);
      }
    }
  }
  return ids;
}

NodeReport parse_report(const ClusterConfig& cluster, NodeId id, const HttpResponse& response) {
  if (!is_success(response)) {
    return {
        .id = id, .error = describe_failure(response), .is_token_refused = response.status == 401};
  }
  boost::system::error_code error;
  const boost::json::value document = boost::json::parse(response.body, error);
  if (!document.is_object()) {
    return {.id = id, .error = "the response to /v1/status is not a JSON object"};
  }
  boost::json::object fields = document.get_object();
  if (fields["id"] != boost::json::string(format_node_id(id)) ||
      fields["cluster_id"] != boost::json::string(cluster.cluster_id)) {
    return {.id = id,
            .error = fmt::format("the address belongs to node {} of cluster {}",
                                 serialize(fields["id"]), serialize(fields["cluster_id"]))};
  }
  const boost::json::value true_value = true;
  return {.id = id,
          .is_reachable = true,
          .is_ready = fields["ready"] == true_value,
          .is_initialized = fields["initialized"] == true_value,
          .is_leader = fields["raft_state"] == "leader",
          .is_fenced = fields["raft_state"] == "fenced",
          .is_disk_stalled = fields["disk_stalled"] == true_value,
          .has_lost_commits = fields["lost_commits"] == true_value,
          .has_seen_root_commits = fields["has_seen_root_commits"] == true_value,
          .disconnected_peers = convert_node_ids(fields["disconnected_peers"]),
          .unhealthy_followers = convert_node_ids(fields["unhealthy_followers"]),
          .uptime_seconds = convert_counter(fields["uptime_seconds"]),
          .term = convert_counter(fields["term"]),
          .healthy_replica_count = convert_counter(fields["healthy_replicas"]),
          .sale_count = convert_counter(fields["sale_count"]),
          .sale_name_count = convert_counter(fields["sale_name_count"]),
          .failed_sale_count = convert_counter(fields["failed_sale_count"]),
          .removed_node_count = convert_counter(fields["removed_gateway_count"]) +
                                convert_counter(fields["removed_combiner_count"]),
          .configured_shard_count = convert_counter(fields["configured_shards"]),
          .used_shard_count = convert_counter(fields["used_shards"]),
          .new_sale_shard_count = convert_counter(fields["new_sale_shards"]),
          .committed_shard_count = convert_counter(fields["committed_shards"]),
          .parents = convert_node_ids(fields["configured_parents"]),
          .former_parents = convert_node_ids(fields["former_parents"]),
          .used_memory_size = convert_counter(fields["memory_used_bytes"]),
          .memory_budget = convert_counter(fields["memory_budget_bytes"]),
          .clock_skew_seconds = fields["clock_skew_seconds"].is_number()
                                    ? fields["clock_skew_seconds"].to_number<double>()
                                    : 0,
          .message_count = convert_counter(fields["messages_sent"]) +
                           convert_counter(fields["messages_received"]),
          .peak_messages_per_second = convert_counter(fields["peak_messages_per_second"]),
          .pid = convert_counter(fields["pid"]),
          .received_at = response.received_at,
          .fields = document.get_object()};
}

}  // namespace

std::vector<NodeReport> poll_nodes(const ClusterClient& client, std::span<const NodeId> nodes,
                                   Duration timeout) {
  const std::vector<HttpResponse> responses =
      client.send_to_nodes(nodes, {.target = "/v1/status"}, timeout);
  std::vector<NodeReport> reports;
  reports.reserve(nodes.size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    reports.push_back(parse_report(client.get_cluster(), nodes[index], responses[index]));
  }
  return reports;
}

void wait_until_done(const std::function<std::string()>& find_pending_reason, TimePoint deadline,
                     const WaitCallback& on_wait) {
  for (std::string reason = find_pending_reason(); !reason.empty();
       reason = find_pending_reason()) {
    if (on_wait) {
      on_wait(reason);
    }
    if (std::chrono::steady_clock::now() >= deadline) {
      throw std::runtime_error("timed out: " + reason);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

void wait_until_ready(const ClusterClient& client, std::vector<NodeId> nodes, Duration timeout,
                      const WaitCallback& on_wait) {
  const auto find_pending_reason = [&]() -> std::string {
    std::vector<NodeReport> reports = poll_nodes(client, nodes);
    std::erase_if(reports, [](const NodeReport& report) { return report.is_ready; });
    nodes.clear();
    for (const NodeReport& report : reports) {
      nodes.push_back(report.id);
    }
    if (reports.empty()) {
      return {};
    }
    const NodeReport& first = reports.front();
    return fmt::format("{} nodes are not ready, among them {}{}{}", reports.size(),
                       format_node_id(first.id), first.is_reachable ? "" : ": ", first.error);
  };
  wait_until_done(find_pending_reason, std::chrono::steady_clock::now() + timeout, on_wait);
}

}  // namespace tallytree
