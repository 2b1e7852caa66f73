#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <boost/json/value_from.hpp>

#include "base/version.h"
#include "server/node/node_snapshot.h"

namespace tallytree {

std::string_view format_raft_state(RaftState state) {
  switch (state) {
    case RaftState::kRecovering:
      return "recovering";
    case RaftState::kFollower:
      return "follower";
    case RaftState::kCandidate:
      return "candidate";
    case RaftState::kLeader:
      return "leader";
    case RaftState::kFenced:
      return "fenced";
  }
  return "unknown";
}

std::string format_status_json(const NodeSnapshot& snapshot) {
  const NodeStatus& status = snapshot.status;
  const ReplicaStatus replica = status.replica.value_or(ReplicaStatus());
  const auto get_replica_field = [&status](const auto& value) {
    return status.replica ? boost::json::value(value) : boost::json::value();
  };
  const auto format_ids = [](const std::vector<NodeId>& ids) {
    boost::json::array names;
    for (const NodeId id : ids) {
      names.emplace_back(format_node_id(id));
    }
    return names;
  };
  const std::time_t certificate_expiry =
      std::min(snapshot.peer_certificate_expiry,
               snapshot.client_certificate_expiry.value_or(snapshot.peer_certificate_expiry));
  boost::json::object duplicate_peers;
  for (const net::DuplicatePeer& duplicate : snapshot.duplicate_peers) {
    duplicate_peers[format_node_id(duplicate.id)] = duplicate.address;
  }
  const boost::json::object fields{
      {"id", format_node_id(snapshot.id)},
      {"role", format_role(snapshot.id.role)},
      {"cluster_id", snapshot.cluster_id},
      {"version", get_version()},
      {"ready", status.is_ready},
      {"draining", snapshot.is_draining},
      {"raft_state", get_replica_field(format_raft_state(replica.state))},
      {"initialized", get_replica_field(replica.is_initialized)},
      {"term", get_replica_field(replica.term.get_value())},
      {"commit_index", get_replica_field(replica.commit_index.get_value())},
      {"healthy_replicas", get_replica_field(replica.healthy_replica_count)},
      {"unhealthy_followers", format_ids(snapshot.unhealthy_followers)},
      {"clock_skew_seconds", get_replica_field(static_cast<double>(replica.clock_skew_us) / 1e6)},
      {"stored_bytes", get_replica_field(snapshot.stored_size)},
      {"storage_repairs", get_replica_field(snapshot.storage_repair_count)},
      {"disk_stalled", get_replica_field(snapshot.is_disk_stalled)},
      {"lost_commits", get_replica_field(snapshot.has_lost_commits)},
      {"memory_used_bytes", get_replica_field(snapshot.memory.used_size)},
      {"memory_budget_bytes", get_replica_field(snapshot.memory.budget_size)},
      {"active_parents", format_ids(status.active_parents)},
      {"connected_peers", snapshot.peer_count},
      {"disconnected_peers", format_ids(snapshot.disconnected_peers)},
      {"duplicate_peers", duplicate_peers},
      {"removed_gateway_count", snapshot.removed_gateway_count},
      {"removed_combiner_count", snapshot.removed_combiner_count},
      {"configured_parents", format_ids(snapshot.tree.parents)},
      {"former_parents", format_ids(snapshot.tree.former_parents)},
      {"configured_shards", snapshot.tree.shard_count},
      {"used_shards", status.used_shard_count},
      {"new_sale_shards", status.new_sale_shard_count},
      {"committed_shards", status.committed_shard_count},
      {"client_connections", snapshot.client_connection_count},
      {"pending_claims", status.pending_claims},
      {"claims_received", status.claims_received},
      {"filtered_claims", status.filtered_claim_count},
      {"filter_bytes", status.filter_memory_size},
      {"sale_count", status.sale_count},
      {"sale_name_count", status.sale_name_count},
      {"failed_sale_count", status.failed_sale_count},
      {"has_seen_root_commits", status.has_watermark},
      {"stored_key_count", status.stored_key_count},
      {"gap_count", status.gap_count},
      {"messages_sent", snapshot.sent.frame_count},
      {"messages_received", snapshot.received.frame_count},
      {"bytes_sent", snapshot.sent.frame_sizes.get_sum()},
      {"bytes_received", snapshot.received.frame_sizes.get_sum()},
      {"peak_messages_per_second", snapshot.peak_message_rate},
      {"certificate_seconds_left", certificate_expiry - snapshot.wall_time},
      {"secret_digests", boost::json::value_from(snapshot.secret_digests)},
      {"reload_errors", boost::json::value_from(snapshot.reload_errors)},
      {"restart_required", boost::json::value_from(snapshot.changed_settings)},
      {"pid", getpid()},
      {"uptime_seconds", snapshot.uptime / 1s},
      {"cpu_seconds", snapshot.usage.cpu_seconds},
      {"resident_bytes", snapshot.usage.resident_bytes},
  };
  return boost::json::serialize(fields) + "\n";
}

std::string format_usage_json(const metrics::UsageSample& sample) {
  return boost::json::serialize(boost::json::value_from(sample)) + "\n";
}

std::string format_traces_json(const TraceLog& log, TimePoint now) {
  std::string text =
      fmt::format(R"({{"stages":["{}"],"traces":[)", fmt::join(kClaimStageNames, R"(",")"));
  const char* separator = "";
  for (const TraceLog::Trace& trace : log.recent_traces) {
    fmt::format_to(
        std::back_inserter(text),
        R"({}{{"age_ms":{},"durations_us":[{}],"sale":"{}","seat":{},"started_at_us":{},)"
        R"("reply_order_us":{}}})",
        std::exchange(separator, ","), (now - trace.end_time) / 1ms,
        fmt::join(trace.durations, ","), trace.sale, trace.seat, trace.started_at,
        trace.reply_order_us ? std::to_string(*trace.reply_order_us) : "null");
  }
  return text + "]}\n";
}

}  // namespace tallytree
