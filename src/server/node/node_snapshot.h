#pragma once

#include <cstdint>
#include <ctime>
#include <optional>
#include <string>
#include <vector>

#include "base/metrics/histogram.h"
#include "base/metrics/process_usage.h"
#include "base/metrics/usage_sample.h"
#include "io/net/peer_transport.h"
#include "protocol/tree/tree_config.h"
#include "protocol/wire/claim_trace.h"
#include "protocol/wire/protocol_node.h"
#include "server/auth/secret_digests.h"
#include "server/node/memory_monitor.h"
#include "server/pipeline/client_server.h"

namespace tallytree {

// Everything that a node reports about itself at one time.
struct NodeSnapshot {
  NodeId id;
  std::string cluster_id;
  // status.is_ready is false while the node drains.
  NodeStatus status;
  bool is_draining = false;
  WallTime started_at = 0;
  Duration uptime{};
  metrics::ProcessUsage usage;
  metrics::Histogram batch_durations;

  net::TrafficTotals sent;
  net::TrafficTotals received;
  std::uint64_t peak_message_rate = 0;
  std::uint64_t peer_count = 0;
  net::ConnectionCounts peer_connections;
  std::vector<NodeId> dialed_peers;
  std::vector<NodeId> disconnected_peers;
  std::vector<net::DuplicatePeer> duplicate_peers;
  std::uint64_t removed_gateway_count = 0;
  std::uint64_t removed_combiner_count = 0;
  // As of the last reload.
  TreeConfig tree;

  ClientStatistics clients;
  std::uint64_t client_connection_count = 0;
  std::uint64_t client_request_count = 0;
  // Only on a gateway.
  metrics::Histogram alarm_delays;
  // Only on a gateway. Valid until the node handles its next event.
  const TraceLog* traces = nullptr;
  // Only on a replica.
  std::uint64_t stored_size = 0;
  std::uint64_t storage_repair_count = 0;
  bool is_disk_stalled = false;
  bool has_lost_commits = false;
  std::uint64_t won_election_count = 0;
  std::vector<NodeId> unhealthy_followers;
  MemoryUsage memory;
  // Only on a root replica, and only for metrics.
  std::vector<SaleSummary> sales;

  std::time_t peer_certificate_expiry = 0;
  std::optional<std::time_t> client_certificate_expiry;
  std::time_t wall_time = 0;
  SecretDigests secret_digests;
  // One message for each part that the last reload refused.
  std::vector<std::string> reload_errors;
  // The names of the reloaded settings that take effect only after a restart.
  std::vector<std::string> changed_settings;
};

// Returns the body of GET /v1/status.
[[nodiscard]] std::string format_status_json(const NodeSnapshot& snapshot);
// Returns the body of GET /v1/usage.
[[nodiscard]] std::string format_usage_json(const metrics::UsageSample& sample);
// Returns the body of GET /v1/traces.
[[nodiscard]] std::string format_traces_json(const TraceLog& log, TimePoint now);
// Returns the body of GET /metrics; docs/monitoring.md lists the metrics.
[[nodiscard]] std::string format_metrics_text(const NodeSnapshot& snapshot);
[[nodiscard]] std::string_view format_raft_state(RaftState state);

}  // namespace tallytree
