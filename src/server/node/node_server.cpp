#include "server/node/node_server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/cpu_affinity.h"
#include "base/metrics/exposition.h"
#include "io/net/address.h"
#include "io/net/handshake_pool.h"
#include "io/storage/file_log_store.h"
#include "protocol/tree/message_budget.h"
#include "server/config/leader_placement.h"
#include "server/node/liveness_route.h"
#include "server/node/node_roles.h"
#include "server/node/replay_responder.h"
#include "server/node/shard_count_route.h"

namespace tallytree {
namespace {

// For each step of a drain. Exceeds the 2 s within which every request completes.
constexpr Duration kDrainStepTimeout = 3s;

constexpr Duration kSharedPortCheckInterval = 50ms;
// A gateway that is unready only for a failover keeps its share of the connections.
constexpr Duration kSharedPortGracePeriod = 1s;

// About one batch interval of a busy cluster.
constexpr Duration kSpareFollowerInterval = 12ms;

constexpr Duration kFormerParentCheckInterval = 100ms;

ClusterConfig copy_settings(ClusterConfig cluster) {
  cluster.nodes = std::vector<NodeConfig>();
  return cluster;
}

net::PeerEndpoints list_peer_endpoints(const ClusterConfig& cluster, const TreeConfig& tree) {
  std::vector<NodeId> peers = list_dialed_peers(tree);
  for (const NodeConfig& node : cluster.nodes) {
    // A gateway accepts no peer, so it needs no other gateway's or combiner's host.
    if (is_replica(node.id) || tree.id.role != Role::kGateway) {
      peers.push_back(node.id);
    }
  }
  net::PeerEndpoints endpoints;
  for (const NodeId peer : peers) {
    const NodeConfig& config = get_node_config(cluster, peer);
    endpoints[peer] = {config.host, config.peer_port};
  }
  return endpoints;
}

// The certificates of these nodes may still be valid.
std::set<NodeId> list_refused_peers(const ClusterConfig& cluster, NodeId id) {
  std::set<NodeId> peers = cluster.removed_nodes;
  if (id.role == Role::kRoot && cluster.shard_generation != 0) {
    for (std::uint8_t shard = count_shards(cluster); shard < kMaxShardCount; ++shard) {
      for (std::uint16_t index = 0; index < kMaxReplicaCount; ++index) {
        peers.insert({Role::kShard, shard, index});
      }
    }
  }
  return peers;
}

// Returns the peers that `current` dials and `next` does not, unless `cluster` lacks them.
std::vector<NodeId> list_former_parents(const ClusterConfig& cluster, const TreeConfig& current,
                                        const TreeConfig& next) {
  const std::vector<NodeId> next_peers = list_dialed_peers(next);
  std::vector<NodeId> peers = list_dialed_peers(current);
  std::erase_if(peers, [&](NodeId peer) {
    return std::ranges::count(next_peers, peer) != 0 ||
           !std::ranges::binary_search(cluster.nodes, peer, {}, &NodeConfig::id);
  });
  return peers;
}

net::TransportConfig create_transport_config(const ClusterConfig& cluster, const NodeConfig& node,
                                             const TreeConfig& tree,
                                             const std::string& listen_address) {
  return {node.id, cluster.cluster_id, listen_address,
          node.peer_port == 0 ? std::nullopt : std::optional(node.peer_port),
          list_dialed_peers(tree), list_peer_endpoints(cluster, tree),
          list_refused_peers(cluster, node.id),
          // The other roles scale by their number, and often outnumber their machine's cores.
          is_replica(node.id) && list_thread_cores().size() > 1 ? net::WriterMode::kUnderLoad
                                                                : net::WriterMode::kNever};
}

ClientLimits create_client_limits(const TreeConfig& tree, bool has_tls) {
  net::ResourceLimits process_limits = net::read_resource_limits();
  if (tree.id.role != Role::kGateway) {
    return create_operator_limits(process_limits);
  }
  if (tree.parents.empty()) {
    // Its connections to all replicas can exceed the reserve of create_gateway_limits.
    process_limits.descriptor_count -=
        std::min(list_dialed_peers(tree).size(), process_limits.descriptor_count / 2);
  }
  return create_gateway_limits(process_limits, has_tls);
}

http::Response create_json_response(int status, std::string body) {
  return {.status = status, .body = std::move(body)};
}

}  // namespace

NodeServer::NodeServer(net::EventLoop& loop, const NodeOptions& options,
                       const ClusterConfig& cluster, net::Callback handle_drained)
    : loop_(loop),
      options_(options),
      settings_(copy_settings(cluster)),
      node_config_(get_node_config(cluster, options.id)),
      listen_address_(net::resolve_endpoint({node_config_.listen, 0}).front().get_endpoint().host),
      tree_config_(create_tree_config(cluster, options.id)),
      handle_drained_(std::move(handle_drained)),
      restart_settings_(get_restart_settings(cluster, options.id)),
      certificates_(
          load_node_certificates(cluster, node_config_, uses_client_tls(cluster, node_config_))),
      tokens_(cluster.secrets_directory),
      transport_(loop,
                 create_transport_config(cluster, node_config_, tree_config_, listen_address_),
                 certificates_.peer),
      started_at_(transport_.get_wall_time()),
      clients_(loop, create_client_limits(tree_config_, certificates_.client.has_value())),
      http_server_(clients_, tokens_),
      drain_timer_(loop, [] {}) {
  if (options.id.role == Role::kGateway) {
    create_gateway();
  } else if (options.id.role == Role::kCombiner) {
    node_ = create_combiner_node(tree_config_, transport_);
  } else {
    create_replica(cluster);
  }
  http_server_.listen({listen_address_, node_config_.http_port}, get_client_tls());
  add_operational_routes();
  start_time_ = loop.update_now();
  transport_.start(*node_);
  driver_.emplace(loop, *node_,
                  WakeupPacer([this] { return transport_.read_cpu_usage(); }, options.id.role,
                              options.has_separate_cores));
  spdlog::info("{} of cluster {} serves HTTP on {}", format_node_id(options.id),
               settings_.cluster_id,
               net::format_endpoint({node_config_.listen, node_config_.http_port}));
}

void NodeServer::create_gateway() {
  net::use_all_cores_for_handshakes();
  http_server_.get_signing_keys().load_directory(settings_.secrets_directory);
  http_server_.get_cors_policy().set_allowed_origins(settings_.allowed_origins);
  GatewayService& service = gateway_service_.emplace(clients_, http_server_, tokens_);
  if (node_config_.resp_port != 0) {
    service.listen_resp({listen_address_, node_config_.resp_port}, get_client_tls());
  }
  node_ = create_gateway_node(tree_config_, transport_, clients_,
                              alarm_meter_.emplace(service, transport_));
  if (settings_.client_port != 0) {
    shared_port_lock_.emplace(net::Endpoint{listen_address_, settings_.client_port},
                              settings_.cluster_id);
    shared_port_timer_.set_timeout(0s);
  }
}

void NodeServer::update_shared_ports() {
  const TimePoint now = loop_.get_now();
  if (is_ready()) {
    if (!std::exchange(shared_port_ready_time_, now)) {
      const auto [http_port, resp_port] = get_shared_ports(settings_.client_port);
      http_server_.listen({listen_address_, http_port}, get_client_tls(),
                          net::PortSharing::kShared);
      gateway_service_->listen_resp({listen_address_, resp_port}, get_client_tls(),
                                    net::PortSharing::kShared);
    }
  } else if (shared_port_ready_time_ && now - *shared_port_ready_time_ >= kSharedPortGracePeriod) {
    shared_port_ready_time_.reset();
    clients_.close_shared_listeners();
    shared_port_vacant_time_ = now;
  } else if (!shared_port_ready_time_ && state_ == State::kServing) {
    release_shared_connections();
  }
  shared_port_timer_.set_timeout(kSharedPortCheckInterval);
}

void NodeServer::release_shared_connections() {
  if (shared_port_vacant_time_ == kNever) {
    return;
  }
  // The grace period keeps the connections from collecting at the first gateway that recovers.
  if (!net::has_listener({listen_address_, settings_.client_port})) {
    shared_port_vacant_time_ = loop_.get_now();
  } else if (loop_.get_now() - shared_port_vacant_time_ >= kSharedPortGracePeriod) {
    shared_port_vacant_time_ = kNever;
    spdlog::warn("not ready; leaving the connections of client_port to this host's other gateways");
    clients_.drain_shared_connections();
  }
}

void NodeServer::create_replica(const ClusterConfig& cluster) {
  if (options_.data_directory.empty()) {
    throw ConfigError(fmt::format("{} is a replica and needs a data directory (--data-dir)",
                                  format_node_id(options_.id)));
  }
  const ReplayResponder responder({listen_address_, node_config_.http_port}, get_client_tls(),
                                  tokens_);
  store_ = std::make_unique<storage::FileLogStore>(
      options_.data_directory, format_storage_id(cluster, options_.id), options_.id,
      [this] { loop_.post({}); },
      storage::SegmentSizes{.disk_log_count = count_machine_replicas(cluster, options_.id)});
  MemoryMonitor& monitor = memory_monitor_.emplace(
      cluster.memory_budget, std::ranges::count_if(cluster.nodes, [this](const NodeConfig& node) {
        return node.id.role == Role::kShard && node.host == node_config_.host &&
               node.id != options_.id;
      }));
  const raft::ReplicaConfig config{
      .id = options_.id,
      .replica_count = tree_config_.group_sizes.get_size(options_.id.role),
      .frame_interval = cluster.tuning.commit_interval,
      .trailing_interval = has_shared_machine(cluster, options_.id) ? kSpareFollowerInterval : 0ms,
      .catch_up_interval = kSpareFollowerInterval,
      .memory_account = &monitor,
      .ranks = rank_replicas(cluster, options_.id)};
  auto replica = create_replica_node(tree_config_, config, transport_, *store_, loop_.update_now());
  replica->enable_balancing(wakeup_monitor_.emplace(), loop_.update_now());
  replica->set_memory_check([&monitor] { return monitor.is_full(); });
  replica->set_memory_handler(
      [&monitor](const StateMemory& memory) { return monitor.record_state(memory); });
  http_server_.add_route(http::Method::kPost, "/v1/init", Access::kAdmin,
                         [this, node = replica.get()](const http::Request& /*request*/) {
                           node->request_bootstrap(loop_.get_now());
                           return create_json_response(202, format_status_json(create_snapshot()));
                         });
  if (options_.id.role == Role::kRoot) {
    add_shard_count_route(http_server_, *replica);
  }
  disk_probe_.emplace(options_.data_directory);
  replica_ = replica.get();
  node_ = std::move(replica);
}

void NodeServer::add_operational_routes() {
  const auto add_route = [this](std::string_view path, Access access, auto create_response) {
    http_server_.add_route(
        http::Method::kGet, path, access,
        [create_response](const http::Request& /*request*/) { return create_response(); });
  };
  add_liveness_route(http_server_);
  const auto check_readiness = [this] {
    if (is_ready()) {
      return create_json_response(200, "{\"ready\":true}\n");
    }
    const std::optional<ReplicaStatus> replica = node_->get_status().replica;
    const char* detail =
        state_ != State::kServing ? "the node is draining"
        : replica && replica->state == RaftState::kFenced
            ? "the replica is fenced: a later process runs with its id"
        : store_ ? "the replica is not initialized, or has not recovered or repaired its data"
                 : "the node has no parent, has not synchronized with the root or is cut off from "
                   "a shard";
    http::Response response =
        http::create_problem_response({.status = 503, .code = "unavailable", .detail = detail});
    response.extra_headers += http_server_.get_instance_header();
    return response;
  };
  add_route("/readyz", Access::kPublic, check_readiness);
  if (options_.id.role == Role::kGateway) {
    add_route("/readyz/gateway", Access::kPublic, check_readiness);
  }
  add_route("/v1/status", Access::kAnyToken,
            [this] { return create_json_response(200, format_status_json(create_snapshot())); });
  add_route("/v1/usage", Access::kAnyToken,
            [this] { return create_json_response(200, format_usage_json(sample_usage())); });
  if (const TraceLog* log = node_->get_trace_log()) {
    add_route("/v1/traces", Access::kAnyToken, [this, log] {
      return create_json_response(200, format_traces_json(*log, loop_.get_now()));
    });
  }
  add_route("/metrics", Access::kAnyToken, [this] {
    NodeSnapshot snapshot = create_snapshot();
    snapshot.sales = sale_ranking_.select_sales(
        [this](const SaleVisitor& visit) { node_->visit_sale_summaries(visit); }, loop_.get_now());
    return http::Response{.content_type = metrics::kContentType,
                          .body = format_metrics_text(snapshot)};
  });
}

metrics::UsageSample NodeServer::sample_usage() {
  const TimePoint start_time = std::chrono::steady_clock::now();
  const CpuUsage loop = transport_.read_cpu_usage();
  metrics::UsageSample sample{
      .clock_us = start_time.time_since_epoch() / 1us,
      .loop_running_us = loop.running_time / 1us,
      .loop_runnable_us = loop.waiting_time / 1us,
      .bytes_sent = transport_.get_traffic().get_sent().frame_sizes.get_sum(),
      .sync_us = disk_probe_ ? disk_probe_->get_sync_time() / 1us : 0,
      .machine_ticks = metrics::read_machine_ticks()};
  sample.handling_us = (std::chrono::steady_clock::now() - start_time) / 1us;
  return sample;
}

bool NodeServer::is_ready() const {
  return state_ == State::kServing && node_->get_status().is_ready;
}

const net::TlsContext* NodeServer::get_client_tls() const {
  return certificates_.client ? &*certificates_.client : nullptr;
}

NodeSnapshot NodeServer::create_snapshot() const {
  NodeSnapshot snapshot{
      .id = options_.id,
      .cluster_id = settings_.cluster_id,
      .status = node_->get_status(),
      .is_draining = state_ != State::kServing,
      .started_at = started_at_,
      .uptime = loop_.get_now() - start_time_,
      .usage = metrics::read_process_usage(),
      .batch_durations = driver_->get_batch_durations(),
      .sent = transport_.get_traffic().get_sent(),
      .received = transport_.get_traffic().get_received(),
      .peak_message_rate = transport_.get_traffic().get_peak_rate(),
      .peer_count = transport_.get_peer_count(),
      .peer_connections = transport_.get_connection_counts(),
      .dialed_peers = list_dialed_peers(tree_config_),
      .disconnected_peers = transport_.list_disconnected_peers(),
      .duplicate_peers = transport_.list_duplicate_peers(),
      .removed_gateway_count = list_removed_nodes(settings_, Role::kGateway).size(),
      .removed_combiner_count = list_removed_nodes(settings_, Role::kCombiner).size(),
      .tree = tree_config_,
      .clients = clients_.get_statistics(),
      .client_connection_count = clients_.get_connection_count(),
      .client_request_count = clients_.get_in_flight_count(),
      .alarm_delays = alarm_meter_ ? alarm_meter_->get_delays() : metrics::Histogram(),
      .traces = node_->get_trace_log(),
      .stored_size = store_ ? store_->get_stored_size() : 0,
      .storage_repair_count = store_ ? store_->get_repair_count() : 0,
      .is_disk_stalled = disk_probe_ && disk_probe_->is_stalled(loop_.get_now()),
      .has_lost_commits = replica_ != nullptr && replica_->has_lost_commits(),
      .won_election_count = replica_ != nullptr ? replica_->get_won_election_count() : 0,
      .unhealthy_followers =
          replica_ != nullptr ? replica_->list_unhealthy_followers() : std::vector<NodeId>(),
      .memory = memory_monitor_ ? memory_monitor_->get_usage() : MemoryUsage(),
      .peer_certificate_expiry = certificates_.peer_expiry,
      .client_certificate_expiry = certificates_.client_expiry,
      .wall_time = std::time(nullptr),
      .secret_digests = certificates_.digests,
      .reload_errors = reload_errors_,
      .changed_settings = changed_settings_,
  };
  snapshot.status.is_ready = snapshot.status.is_ready && !snapshot.is_draining;
  snapshot.secret_digests[kTokensKind] = tokens_.get_digest();
  if (gateway_service_) {
    snapshot.secret_digests[kSigningKeysKind] = http_server_.get_signing_keys().compute_digest();
  }
  return snapshot;
}

void NodeServer::begin_drain_period() {
  if (!gateway_service_ || state_ != State::kServing) {
    begin_drain();
    return;
  }
  spdlog::info("not ready; serving for {} ms more", settings_.drain_period / 1ms);
  state_ = State::kInDrainPeriod;
  clients_.close_shared_listeners();
  drain_period_timer_.set_timeout(settings_.drain_period);
}

void NodeServer::begin_drain() {
  if (state_ >= State::kDrainingClients) {
    return;
  }
  spdlog::info("draining");
  state_ = State::kDrainingClients;
  // Other roles have only operational routes, which stay available until the end.
  if (gateway_service_) {
    clients_.begin_drain();
  }
  drain_timer_.set_timeout(kDrainStepTimeout);
  drain_hook_.emplace(loop_, [this] { advance_drain(); });
  loop_.request_batch_hooks();
}

void NodeServer::advance_drain() {
  if (state_ == State::kDrained) {
    return;
  }
  const bool is_client_step = state_ == State::kDrainingClients;
  if (!(is_client_step ? !gateway_service_ || clients_.is_drained() : node_->is_drained())) {
    if (drain_timer_.get_deadline() != kNever) {
      return;
    }
    spdlog::warn("{} did not drain within {} s", is_client_step ? "client connections" : "the node",
                 kDrainStepTimeout / 1s);
  }
  if (is_client_step) {
    state_ = State::kDrainingNode;
    node_->begin_drain(loop_.get_now());
    drain_timer_.set_timeout(kDrainStepTimeout);
    loop_.request_batch_hooks();
  } else {
    state_ = State::kDrained;
    spdlog::info("stopped");
    handle_drained_();
  }
}

void NodeServer::reload_configuration() {
  reload_errors_.clear();
  const auto reload_part = [this](std::string_view part, const auto& reload) {
    try {
      reload();
      spdlog::info("reloaded {}", part);
    } catch (const std::runtime_error& error) {
      reload_errors_.push_back(fmt::format("cannot reload {}: {}", part, error.what()));
      spdlog::error("{}", reload_errors_.back());
    }
  };
  reload_part("the tokens", [this] { tokens_.reload_tokens(); });
  // A failed reload may have revoked tokens too.
  clients_.close_revoked_connections();
  if (gateway_service_) {
    reload_part("the signing keys", [this] {
      http_server_.get_signing_keys().load_directory(settings_.secrets_directory);
    });
  }
  reload_part("the configuration", [this] { reload_cluster_config(); });
  reload_part("the certificates", [this] { reload_certificates(); });
}

void NodeServer::reload_cluster_config() {
  const ClusterConfig cluster = load_cluster_config(options_.config_path);
  if (cluster.cluster_id != settings_.cluster_id) {
    throw ConfigError(fmt::format("{}: cluster_id is {:?}, expected {:?}",
                                  options_.config_path.string(), cluster.cluster_id,
                                  settings_.cluster_id));
  }
  const NodeConfig& node = get_node_config(cluster, options_.id);
  // The other fields change only with a restart.
  TreeConfig tree = tree_config_;
  tree.parents = node.parents;
  tree.former_parents.clear();
  tree.shard_count = count_shards(cluster);
  tree.former_parents = list_former_parents(cluster, tree_config_, tree);
  const NodeStatus status = node_->get_status();
  if (const std::uint8_t count = std::max(status.used_shard_count, status.committed_shard_count);
      tree.shard_count < std::min(count, tree_config_.shard_count)) {
    throw ConfigError(
        fmt::format("{}: the file has {} shards, but sales use {}; see `tallytree shards`",
                    options_.config_path.string(), tree.shard_count, count));
  }
  const bool has_client_tls = uses_client_tls(cluster, node);
  if (cluster.secrets_directory != settings_.secrets_directory ||
      has_client_tls != certificates_.client.has_value()) {
    // The next start needs other files than reload_certificates reads.
    std::ignore = load_node_certificates(cluster, node, has_client_tls);
  }
  transport_.update_endpoints(list_peer_endpoints(cluster, tree));
  if (memory_monitor_) {
    memory_monitor_->set_configured_budget(cluster.memory_budget);
  }
  if (replica_ != nullptr) {
    replica_->set_ranks(rank_replicas(cluster, options_.id));
  }
  transport_.set_removed_peers(list_refused_peers(cluster, options_.id));
  settings_.removed_nodes = cluster.removed_nodes;
  apply_tree(std::move(tree));
  settings_.drain_period = cluster.drain_period;
  if (gateway_service_) {
    http_server_.get_cors_policy().set_allowed_origins(cluster.allowed_origins);
  }
  settings_.client_certificate_file = cluster.client_certificate_file;
  settings_.client_key_file = cluster.client_key_file;
  // Peers check this node's certificate against the new host.
  node_config_.host = node.host;
  changed_settings_ =
      list_changed_settings(restart_settings_, get_restart_settings(cluster, options_.id));
  if (!changed_settings_.empty()) {
    spdlog::warn("these changed settings take effect only after a restart: {}",
                 fmt::join(changed_settings_, ", "));
  }
  // The ports of another listen address, as after a move, can belong to other nodes on this one.
  if (node.listen == node_config_.listen && state_ == State::kServing) {
    open_changed_ports(node);
  }
}

void NodeServer::apply_tree(TreeConfig tree) {
  if (tree.parents == tree_config_.parents && tree.former_parents == tree_config_.former_parents &&
      tree.shard_count == tree_config_.shard_count) {
    return;
  }
  tree_config_ = std::move(tree);
  transport_.set_dialed_peers(list_dialed_peers(tree_config_));
  node_->update_tree(tree_config_);
  loop_.request_batch_hooks();
  former_parent_time_ = loop_.get_now();
  former_parent_timer_.set_timeout(kFormerParentCheckInterval);
}

void NodeServer::check_former_parents() {
  const std::vector<NodeId>& former_parents = tree_config_.former_parents;
  if (former_parents.empty()) {
    return;
  }
  if (std::ranges::find_first_of(former_parents, node_->get_status().active_parents) !=
      former_parents.end()) {
    former_parent_time_ = loop_.get_now();
  }
  if (loop_.get_now() < former_parent_time_ + kFormerParentCheckInterval + kRequestTimeout) {
    return former_parent_timer_.set_timeout(kFormerParentCheckInterval);
  }
  TreeConfig tree = tree_config_;
  tree.former_parents.clear();
  apply_tree(std::move(tree));
}

void NodeServer::open_changed_ports(const NodeConfig& node) {
  if (additional_http_port_ && *additional_http_port_ != node.http_port) {
    clients_.close_listener(*additional_http_port_);
    additional_http_port_.reset();
  }
  if (!additional_http_port_ && node.http_port != node_config_.http_port) {
    additional_http_port_ =
        http_server_.listen({listen_address_, node.http_port}, get_client_tls());
  }
  if (node_config_.peer_port != 0) {
    transport_.set_additional_port(node.peer_port);
  }
}

void NodeServer::reload_certificates() {
  NodeCertificates certificates =
      load_node_certificates(settings_, node_config_, certificates_.client.has_value());
  check_shared_authority(certificates_, certificates);
  certificates_ = std::move(certificates);
  transport_.update_tls(certificates_.peer);
}

}  // namespace tallytree
