#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "admin/client/cluster_client.h"

namespace tallytree {

// One node's answer to GET /v1/status. If is_reachable is false, only `id`, `error` and
// `is_token_refused` are set.
struct NodeReport {
  NodeId id;
  bool is_reachable = false;
  std::string error;
  // The node answered, but not with its status.
  bool is_token_refused = false;
  bool is_ready = false;
  bool is_initialized = false;
  bool is_leader = false;
  bool is_fenced = false;
  bool is_disk_stalled = false;
  bool has_lost_commits = false;
  bool has_seen_root_commits = false;
  // The peers that the node dials and has no connection to.
  std::vector<NodeId> disconnected_peers;
  // On a leader: the replicas that healthy_replica_count omits.
  std::vector<NodeId> unhealthy_followers;
  std::uint64_t uptime_seconds = 0;
  std::uint64_t term = 0;
  std::uint64_t healthy_replica_count = 0;
  std::uint64_t sale_count = 0;
  std::uint64_t sale_name_count = 0;
  std::uint64_t failed_sale_count = 0;
  // Of gateways and combiners.
  std::uint64_t removed_node_count = 0;
  // See NodeStatus. configured_shard_count is 0 for a release that reports none of these six.
  std::uint64_t configured_shard_count = 0;
  std::uint64_t used_shard_count = 0;
  std::uint64_t new_sale_shard_count = 0;
  std::uint64_t committed_shard_count = 0;
  std::vector<NodeId> parents;
  std::vector<NodeId> former_parents;
  // Both are 0 unless the node is a replica.
  std::uint64_t used_memory_size = 0;
  std::uint64_t memory_budget = 0;
  // A replica's wall time minus its group's.
  double clock_skew_seconds = 0;
  // Frames sent plus received since the node started.
  std::uint64_t message_count = 0;
  std::uint64_t peak_messages_per_second = 0;
  // Set by ClusterMonitor: the average since its previous poll.
  std::optional<std::uint64_t> messages_per_second;
  std::uint64_t pid = 0;
  TimePoint received_at;
  // The complete response.
  boost::json::object fields;
};

// Polls `nodes` concurrently. A node that answers with another node id or cluster id counts as
// unreachable.
[[nodiscard]] std::vector<NodeReport> poll_nodes(const ClusterClient& client,
                                                 std::span<const NodeId> nodes,
                                                 Duration timeout = 2s);

// Receives a description of what is still awaited. It may throw to end the wait.
using WaitCallback = std::function<void(const std::string& reason)>;

// Calls `find_pending_reason` until it returns an empty string. Throws std::runtime_error with the
// last reason after `deadline`.
void wait_until_done(const std::function<std::string()>& find_pending_reason, TimePoint deadline,
                     const WaitCallback& on_wait);

// Returns once all `nodes` have reported that they are ready. Throws std::runtime_error after
// `timeout`.
void wait_until_ready(const ClusterClient& client, std::vector<NodeId> nodes, Duration timeout,
                      const WaitCallback& on_wait = {});

}  // namespace tallytree
