#include <algorithm>
#include <array>
#include <utility>

#include "base/metrics/exposition.h"
#include "base/version.h"
#include "protocol/wire/sale.h"
#include "server/node/node_snapshot.h"

namespace tallytree {
namespace {

using metrics::Exposition;

// The statuses with which a claim can complete.
constexpr auto kClaimOutcomes = std::to_array<std::pair<Status, std::string_view>>({
    {Status::kGranted, "granted"},
    {Status::kWaitlisted, "waitlisted"},
    {Status::kReleased, "released"},
    {Status::kExpired, "expired"},
    {Status::kSoldOut, "sold_out"},
    {Status::kClosed, "closed"},
    {Status::kVoided, "voided"},
    {Status::kNotOpen, "not_open"},
    {Status::kKeyReused, "key_reused"},
    {Status::kCustomerLimit, "customer_limit"},
    {Status::kUnknownSale, "unknown_sale"},
    {Status::kInvalidQuantity, "invalid_quantity"},
    {Status::kDataLoss, "data_loss"},
    {Status::kMemoryFull, "memory_full"},
    {Status::kOverloaded, "overloaded"},
    {Status::kUnavailable, "unavailable"},
});

template <class T>
double to_sample(T value) {
  return static_cast<double>(value);
}

std::string format_group(NodeId id) {
  if (!is_replica(id)) {
    return {};
  }
  return id.role == Role::kRoot ? "root" : "shard-" + std::to_string(id.shard);
}

void add_process_metrics(const NodeSnapshot& snapshot, Exposition& output) {
  output.add_gauge("tallytree_node_info", "The identity of this node.", 1,
                   {{"cluster_id", snapshot.cluster_id},
                    {"node", format_node_id(snapshot.id)},
                    {"role", std::string(format_role(snapshot.id.role))},
                    {"version", std::string(get_version())}});
  output.add_gauge("tallytree_ready", "1 if /readyz succeeds.",
                   to_sample(snapshot.status.is_ready));
  output.add_counter("process_cpu_seconds_total", "User and system CPU time.",
                     snapshot.usage.cpu_seconds);
  output.add_gauge("process_resident_memory_bytes", "Resident memory size.",
                   to_sample(snapshot.usage.resident_bytes));
  output.add_gauge("process_start_time_seconds", "Start time since the Unix epoch.",
                   to_sample(snapshot.started_at) / 1e6);
  output.add_histogram("tallytree_event_batch_duration_seconds",
                       "Time to process one batch of events.", snapshot.batch_durations,
                       metrics::kDurationBuckets);
  output.add_gauge("tallytree_last_reload_successful", "0 if the last SIGHUP met an error.",
                   to_sample(snapshot.reload_errors.empty()));
  output.add_gauge("tallytree_restart_required", "1 if a reloaded setting needs a restart.",
                   to_sample(!snapshot.changed_settings.empty()));
  const auto add_expiry = [&output](const char* usage, std::time_t expiry) {
    output.add_gauge("tallytree_certificate_expiry_timestamp_seconds",
                     "End of the certificate's validity since the Unix epoch.", to_sample(expiry),
                     {{"usage", usage}});
  };
  add_expiry("peer", snapshot.peer_certificate_expiry);
  if (snapshot.client_certificate_expiry) {
    add_expiry("client", *snapshot.client_certificate_expiry);
  }
}

void add_peer_metrics(const NodeSnapshot& snapshot, Exposition& output) {
  const std::array directions{std::pair("sent", &snapshot.sent),
                              std::pair("received", &snapshot.received)};
  for (const auto& [direction, totals] : directions) {
    output.add_counter("tallytree_messages_total", "Node-to-node frames.",
                       to_sample(totals->frame_count), {{"direction", direction}});
  }
  for (const auto& [direction, totals] : directions) {
    output.add_histogram("tallytree_message_size_bytes", "Sizes of node-to-node frames.",
                         totals->frame_sizes, metrics::kSizeBuckets, {{"direction", direction}});
  }
  output.add_gauge("tallytree_peak_messages_per_second",
                   "Most frames sent plus received in any second since the start.",
                   to_sample(snapshot.peak_message_rate));
  output.add_gauge("tallytree_connected_peers", "Authenticated connections to other nodes.",
                   to_sample(snapshot.peer_count));
  for (const NodeId peer : snapshot.dialed_peers) {
    output.add_gauge("tallytree_peer_disconnected", "1 for a dialed peer without a connection.",
                     to_sample(std::ranges::count(snapshot.disconnected_peers, peer)),
                     {{"peer", format_node_id(peer)}});
  }
  output.add_gauge("tallytree_duplicate_peers", "Peer ids that two running processes use.",
                   to_sample(snapshot.duplicate_peers.size()));
  output.add_counter("tallytree_peer_disconnects_total", "Authenticated connections that ended.",
                     to_sample(snapshot.peer_connections.lost_count));
  output.add_counter("tallytree_peer_refusals_total",
                     "Connections to peer_port that ended before authentication.",
                     to_sample(snapshot.peer_connections.refused_count));
  output.add_counter("tallytree_peer_protocol_errors_total",
                     "Connections closed for a wrong identity, version or frame.",
                     to_sample(snapshot.peer_connections.protocol_error_count));
}

void add_tree_metrics(const NodeSnapshot& snapshot, Exposition& output) {
  const NodeStatus& status = snapshot.status;
  output.add_gauge("tallytree_sales", "Sales that this node knows.", to_sample(status.sale_count));
  output.add_gauge("tallytree_pending_claims", "Claims that wait for a result at this node.",
                   to_sample(status.pending_claims));
  output.add_counter("tallytree_claims_received_total", "Claims from clients or children.",
                     to_sample(status.claims_received));
  if (snapshot.id.role == Role::kGateway) {
    output.add_counter("tallytree_filtered_claims_total",
                       "Claims that this gateway answered from a winners' filter.",
                       to_sample(status.filtered_claim_count));
  }
  if (snapshot.id.role != Role::kRoot) {
    output.add_gauge("tallytree_filter_bytes", "Memory of the winners' filters at this node.",
                     to_sample(status.filter_memory_size));
  }
  if (!is_replica(snapshot.id)) {
    output.add_gauge("tallytree_active_parents", "Parents that receive this node's requests.",
                     to_sample(status.active_parents.size()));
  }
}

void add_replica_metrics(const NodeSnapshot& snapshot, const ReplicaStatus& replica,
                         Exposition& output) {
  const std::string group = format_group(snapshot.id);
  const auto add_gauge = [&](std::string_view name, std::string_view help, std::uint64_t value) {
    output.add_gauge(name, help, to_sample(value), {{"group", group}});
  };
  for (const RaftState state : {RaftState::kRecovering, RaftState::kFollower, RaftState::kCandidate,
                                RaftState::kLeader, RaftState::kFenced}) {
    output.add_gauge("tallytree_raft_state", "1 for the replica's current state.",
                     to_sample(replica.state == state),
                     {{"group", group}, {"state", std::string(format_raft_state(state))}});
  }
  add_gauge("tallytree_raft_term", "The replica's current term.", replica.term.get_value());
  add_gauge("tallytree_raft_commit_index", "The last log index known to be committed.",
            replica.commit_index.get_value());
  add_gauge("tallytree_raft_replicas", "The size of the group.", replica.replica_count);
  add_gauge("tallytree_raft_healthy_replicas",
            "On a leader, the responsive replicas that are caught up, itself included.",
            replica.healthy_replica_count);
  output.add_gauge("tallytree_clock_skew_seconds", "This replica's wall time minus its group's.",
                   to_sample(replica.clock_skew_us) / 1e6, {{"group", group}});
  add_gauge("tallytree_stored_bytes", "Size of the snapshot and the log after it.",
            snapshot.stored_size);
  add_gauge("tallytree_memory_used_bytes",
            "Anonymous memory in use, or reserved for voids, expiries and offers.",
            snapshot.memory.used_size);
  add_gauge("tallytree_memory_budget_bytes", "Used memory at which new keys and sales are refused.",
            snapshot.memory.budget_size);
  output.add_counter("tallytree_storage_repairs_total",
                     "Rewrites of the data directory after a removed or corrupted file.",
                     to_sample(snapshot.storage_repair_count), {{"group", group}});
  add_gauge("tallytree_disk_stalled", "1 while the data disk is far too slow or fails writes.",
            snapshot.is_disk_stalled ? 1 : 0);
  output.add_counter("tallytree_raft_elections_won_total", "Terms that this process has led.",
                     to_sample(snapshot.won_election_count), {{"group", group}});
  if (snapshot.id.role == Role::kRoot) {
    add_gauge("tallytree_lost_commits", "1 once the root has detected the loss of its commits.",
              snapshot.has_lost_commits ? 1 : 0);
    add_gauge("tallytree_failed_sales", "Sales that stopped with data_loss and are not deleted.",
              snapshot.status.failed_sale_count);
    add_gauge("tallytree_sales_limit", "The number of sales at which a creation is refused.",
              kMaxLiveSaleCount);
    add_gauge("tallytree_sale_names", "Sales ever created, the deleted ones included.",
              snapshot.status.sale_name_count);
    add_gauge("tallytree_sale_names_limit", "The number of names at which a creation is refused.",
              kMaxSaleNameCount);
  }
  if (snapshot.id.role == Role::kShard) {
    add_gauge("tallytree_stored_keys", "Keys in this shard's ledgers.",
              snapshot.status.stored_key_count);
    add_gauge("tallytree_gaps", "Granted seats in this shard that no client received.",
              snapshot.status.gap_count);
  }
}

void add_sale_metrics(const std::vector<SaleSummary>& sales, Exposition& output) {
  for (const SaleSummary& sale : sales) {
    output.add_gauge("tallytree_sale_state", "1, with the sale's current state.", 1,
                     {{"sale", sale.name}, {"state", std::string(sale.state)}});
  }
  for (const SaleSummary& sale : sales) {
    output.add_gauge("tallytree_sale_capacity_seats", "The sale's capacity.",
                     to_sample(sale.capacity), {{"sale", sale.name}});
  }
  for (const SaleSummary& sale : sales) {
    output.add_gauge("tallytree_sale_granted_seats", "Seats that the sale has granted.",
                     to_sample(sale.granted_count), {{"sale", sale.name}});
  }
}

void add_gateway_metrics(const NodeSnapshot& snapshot, Exposition& output) {
  const ClientStatistics& clients = snapshot.clients;
  for (const auto& [status, name] : kClaimOutcomes) {
    output.add_counter("tallytree_claims_total", "Completed claims.",
                       to_sample(clients.claim_counts.at(static_cast<std::size_t>(status))),
                       {{"outcome", std::string(name)}});
  }
  output.add_histogram("tallytree_claim_duration_seconds",
                       "Time from the arrival of a claim to its result.", clients.claim_latency,
                       metrics::kDurationBuckets);
  output.add_histogram("tallytree_alarm_delay_seconds",
                       "Time from a sale's last grant to its alarm at this gateway.",
                       snapshot.alarm_delays, metrics::kDurationBuckets);
  output.add_gauge("tallytree_client_requests_in_flight", "Client requests without a reply.",
                   to_sample(snapshot.client_request_count));
  output.add_gauge("tallytree_client_connections", "Open HTTP and RESP connections.",
                   to_sample(snapshot.client_connection_count));
  output.add_counter("tallytree_client_connections_accepted_total",
                     "Accepted HTTP and RESP connections.",
                     to_sample(clients.accepted_connection_count));
  output.add_counter("tallytree_client_connections_refused_total",
                     "Connections above the connection limit.",
                     to_sample(clients.refused_connection_count));
  output.add_counter(
      "tallytree_client_connections_evicted_total",
      "Connections without a token, or with customer tokens, that were closed at a limit.",
      to_sample(clients.evicted_connection_count));
  output.add_counter("tallytree_client_connections_shed_total",
                     "Connections that were closed because the gateway's thread was saturated.",
                     to_sample(clients.shed_connection_count));
}

void add_trace_metrics(const TraceLog& log, Exposition& output) {
  output.add_counter("tallytree_traced_claims_total", "Granted claims whose stages were timed.",
                     to_sample(log.total_count));
  for (std::size_t stage = 0; stage < kClaimStageCount; ++stage) {
    output.add_counter("tallytree_claim_stage_seconds_total",
                       "Time that the traced claims spent in each stage.",
                       to_sample(log.total_durations_us.at(stage)) / 1e6,
                       {{"stage", std::string(kClaimStageNames.at(stage))}});
  }
}

}  // namespace

std::string format_metrics_text(const NodeSnapshot& snapshot) {
  Exposition output;
  add_process_metrics(snapshot, output);
  add_peer_metrics(snapshot, output);
  add_tree_metrics(snapshot, output);
  if (snapshot.status.replica) {
    add_replica_metrics(snapshot, *snapshot.status.replica, output);
  }
  if (snapshot.id.role == Role::kGateway) {
    add_gateway_metrics(snapshot, output);
  }
  if (snapshot.traces != nullptr) {
    add_trace_metrics(*snapshot.traces, output);
  }
  add_sale_metrics(snapshot.sales, output);
  return output.format_text();
}

}  // namespace tallytree
