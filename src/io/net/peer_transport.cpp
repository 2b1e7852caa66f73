#include "io/net/peer_transport.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "io/net/peer_roles.h"
#include "io/net/system_call.h"

namespace tallytree::net {
namespace {

constexpr Duration kMinRedialDelay = 8ms;
constexpr Duration kMaxRedialDelay = 250ms;
// A connection that lasted this long resets the redial delay.
constexpr Duration kStableDuration = 1s;
// Shorter than the kernel's first SYN retransmission, so a healed partition is noticed sooner.
constexpr Duration kConnectTimeout = 500ms;
// A duplicate process dials several times within this period.
constexpr Duration kDuplicateReportPeriod = 4 * kMaxRedialDelay;
constexpr const char* kFencedCause = "the process is fenced";

}  // namespace

// Has either one connection or a pending timer.
struct PeerTransport::Dialer {
  Dialer(EventLoop& loop, Callback dial) : timer(loop, std::move(dial)) {}

  Timer timer;
  Duration delay = kMinRedialDelay;
  TimePoint authenticated_at = kNever;
  // Repeated failures with one cause are logged once.
  std::string last_cause;
  // Set while set_dialed_peers closes the connection.
  bool is_removed = false;
};

PeerTransport::PeerTransport(EventLoop& loop, const TransportConfig& config, TlsContext tls)
    : context_{loop, *this, std::move(tls), config.cluster_id, config.id, config.writer_mode, {}},
      listen_host_(config.listen_host),
      endpoints_(config.endpoints),
      removed_peers_(config.removed_peers) {
  if (config.listen_port) {
    listener_ = create_listener(*config.listen_port);
  }
  set_dialed_peers(config.dialed_peers);
}

// The last frames, such as a resignation, leave before their connections close.
PeerTransport::~PeerTransport() { context_.writer.stop_thread(); }

void PeerTransport::start(ProtocolNode& node) {
  node_ = &node;
  for (const auto& [peer, dialer] : dialers_) {
    dialer->timer.set_timeout(0s);
  }
}

void PeerTransport::set_dialed_peers(std::span<const NodeId> peers) {
  for (const NodeId peer : peers) {
    if (std::unique_ptr<Dialer>& dialer = dialers_[peer]; !dialer) {
      dialer = std::make_unique<Dialer>(context_.loop, [this, peer] { dial_peer(peer); });
      dialer->timer.set_deadline(node_ != nullptr ? context_.loop.get_now() : kNever);
    }
  }
  for (const auto& [peer, dialer] : dialers_) {
    dialer->is_removed = std::ranges::count(peers, peer) == 0;
  }
  close_outdated_connections();
  erase_if(dialers_, [](const auto& entry) { return entry.second->is_removed; });
}

void PeerTransport::update_endpoints(const PeerEndpoints& endpoints) {
  for (const auto& [peer, endpoint] : endpoints) {
    endpoints_[peer] = endpoint;
  }
  close_outdated_connections();
}

std::unique_ptr<Listener> PeerTransport::create_listener(std::uint16_t port) {
  return std::make_unique<Listener>(
      context_.loop, Endpoint{listen_host_, port},
      [this](Socket socket) { accept_connection(std::move(socket)); });
}

void PeerTransport::set_additional_port(std::uint16_t port) {
  if (port == get_port()) {
    additional_listener_.reset();
  } else if (!additional_listener_ || additional_listener_->get_port() != port) {
    additional_listener_ = create_listener(port);
  }
}

void PeerTransport::set_removed_peers(std::set<NodeId> peers) {
  removed_peers_ = std::move(peers);
  close_outdated_connections();
}

void PeerTransport::update_tls(TlsContext tls) {
  context_.tls = std::move(tls);
  close_outdated_connections();
}

void PeerTransport::close_outdated_connections() {
  std::vector<std::pair<PeerConnection*, std::string>> outdated;
  for (const auto& [key, connection] : handshakes_) {
    outdated.emplace_back(connection.get(),
                          is_fenced_ ? kFencedCause : "the handshake began before a reload");
  }
  for (const auto& [peer, connection] : peers_) {
    if (const std::optional<std::string> refusal = check_peer(*connection)) {
      outdated.emplace_back(connection.get(), *refusal);
    } else if (!connection->get_stream().is_peer_trusted(context_.tls)) {
      outdated.emplace_back(connection.get(), "the current CAs do not accept the certificate");
    }
  }
  for (const auto& [connection, cause] : outdated) {
    handle_failure(*connection, cause, false);
  }
}

void PeerTransport::close_connections() {
  is_fenced_ = true;
  fence_timer_.set_timeout(0s);
}

std::vector<NodeId> PeerTransport::list_disconnected_peers() const {
  std::vector<NodeId> ids;
  for (const auto& [peer, dialer] : dialers_) {
    if (!peers_.contains(peer)) {
      ids.push_back(peer);
    }
  }
  std::ranges::sort(ids);
  return ids;
}

std::vector<DuplicatePeer> PeerTransport::list_duplicate_peers() const {
  std::vector<DuplicatePeer> duplicates;
  for (const auto& [peer, refusal] : duplicate_refusals_) {
    if (context_.loop.get_now() - refusal.time < kDuplicateReportPeriod) {
      duplicates.push_back({peer, refusal.address});
    }
  }
  return duplicates;
}

void PeerTransport::send_frame(NodeId peer, ByteView frame) {
  if (const auto entry = peers_.find(peer); entry != peers_.end()) {
    entry->second->send_frame(frame);
  }
}

void PeerTransport::send_deferred_frame(NodeId peer, DeferredFrame frame) {
  if (const auto entry = peers_.find(peer); entry != peers_.end()) {
    entry->second->send_frame(std::move(frame));
  }
}

bool PeerTransport::is_writable(NodeId peer) const {
  const auto entry = peers_.find(peer);
  return entry == peers_.end() || entry->second->is_writable();
}

WallTime PeerTransport::get_wall_time() const {
  return std::chrono::system_clock::now().time_since_epoch() / 1us;
}

std::uint64_t PeerTransport::generate_random() {
  if (random_value_count_ == 0) {
    check_result(getentropy(random_values_.data(), sizeof(random_values_)), "getentropy");
    random_value_count_ = random_values_.size();
  }
  return random_values_[--random_value_count_];
}

void PeerTransport::accept_connection(Socket socket) {
  context_.unauthenticated_pool.reduce_count(context_.port_limits.descriptor_count - 1);
  add_handshake(std::make_unique<PeerConnection>(context_, std::move(socket)));
}

void PeerTransport::dial_peer(NodeId peer) {
  if (is_fenced_) {
    return;
  }
  const Endpoint& endpoint = endpoints_.at(peer);
  // An outdated address fails or presents another node's certificate, and a later dial replaces it.
  const AddressCache::Entry& entry = address_cache_.refresh_entry(endpoint.host);
  if (entry.addresses.empty()) {
    if (!entry.error.empty()) {
      log_dial_failure(peer, format_endpoint(endpoint), entry.error, false);
    }
    schedule_redial(*dialers_.at(peer));
    return;
  }
  const ConnectOptions options{.endpoint = endpoint,
                               .source_host = listen_host_,
                               .timeout = kConnectTimeout,
                               .addresses = entry.addresses};
  add_handshake(std::make_unique<PeerConnection>(context_, options, peer));
}

void PeerTransport::add_handshake(std::unique_ptr<PeerConnection> connection) {
  const PeerConnection* key = connection.get();
  handshakes_.emplace(key, std::move(connection));
}

bool PeerTransport::is_inbound_allowed(NodeId peer) const {
  return peer != context_.id && !dialers_.contains(peer) && is_dial_allowed(peer, context_.id);
}

std::optional<std::string> PeerTransport::check_peer(const PeerConnection& connection) const {
  const NodeId peer = connection.get_peer().value();
  if (is_fenced_) {
    return kFencedCause;
  }
  if (!connection.is_dialed() && !is_inbound_allowed(peer)) {
    return fmt::format("that node may not connect to {}", format_node_id(context_.id));
  }
  if (connection.is_dialed() && dialers_.at(peer)->is_removed) {
    return "the configuration no longer has that parent";
  }
  if (removed_peers_.contains(peer)) {
    return fmt::format("{} is removed from the cluster", format_node_id(peer));
  }
  const auto entry = endpoints_.find(peer);
  if (entry != endpoints_.end() && !connection.get_stream().has_peer_host(entry->second.host)) {
    return fmt::format("the certificate is not valid for the configured host of {}, {}",
                       format_node_id(peer), entry->second.host);
  }
  return std::nullopt;
}

PeerHello PeerTransport::create_hello(NodeId peer) const {
  return {.wire_version = kWireVersion,
          .cluster_id = context_.cluster_id,
          .node_id = format_node_id(context_.id),
          .process = process_,
          .incarnation = node_->get_incarnation(context_.id),
          .receiver_incarnation = node_->get_incarnation(peer)};
}

std::optional<std::string> PeerTransport::admit_process(const PeerConnection& connection,
                                                        const PeerHello& hello) {
  const NodeId peer = connection.get_peer().value();
  const TimePoint now = context_.loop.get_now();
  if (is_same_group(peer, context_.id)) {
    node_->observe_own_incarnation(hello.receiver_incarnation, now);
  }
  if (is_fenced_) {
    return kFencedCause;
  }
  const Incarnation highest = node_->get_incarnation(peer);
  if (hello.incarnation.is_set() && hello.incarnation < highest) {
    return fmt::format("incarnation {} of {} is superseded by {}", hello.incarnation.number,
                       format_node_id(peer), highest.number);
  }
  // Every acceptor prefers the same process, so two never disconnect each other in turn.
  const auto entry = peers_.find(peer);
  if (entry != peers_.end() && hello.process < entry->second->get_peer_process()) {
    duplicate_refusals_[peer] = {connection.get_address(), now};
    return fmt::format("two processes run as {}, and the later one is connected from {}",
                       format_node_id(peer), entry->second->get_address());
  }
  return std::nullopt;
}

void PeerTransport::handle_authentication(PeerConnection& connection) {
  const NodeId peer = connection.get_peer().value();
  const TimePoint now = context_.loop.get_now();
  if (connection.is_dialed()) {
    dialers_.at(peer)->authenticated_at = now;
    dialers_.at(peer)->last_cause.clear();
  } else if (const auto entry = peers_.find(peer); entry != peers_.end()) {
    handle_failure(*entry->second, "the peer opened a new connection", false);
  }
  peers_.emplace(peer, std::move(handshakes_.extract(&connection).mapped()));
  peer_log_.log_message(
      spdlog::level::info,
      fmt::format("connected to {} at {}", format_node_id(peer), connection.get_address()), now);
  node_->handle_connect(peer, now);
}

void PeerTransport::handle_frame(NodeId peer, ByteView frame) {
  node_->handle_frame(peer, frame, context_.loop.get_now());
}

void PeerTransport::handle_failure(PeerConnection& connection, const std::string& cause,
                                   bool is_protocol_error) {
  const TimePoint now = context_.loop.get_now();
  const std::optional<NodeId> peer = connection.get_peer();
  Dialer* dialer = connection.is_dialed() ? dialers_.at(peer.value()).get() : nullptr;
  const std::string description = fmt::format(
      "{} at {}: {}", peer ? format_node_id(*peer) : "a peer", connection.get_address(), cause);
  const auto level = is_protocol_error ? spdlog::level::err : spdlog::level::warn;
  counts_.protocol_error_count += is_protocol_error ? 1 : 0;
  if (dialer != nullptr) {
    schedule_redial(*dialer);
  }
  if (!handshakes_.contains(&connection)) {
    ++counts_.lost_count;
    peer_log_.log_message(level, "disconnected from " + description, now);
    peers_.erase(peer.value());
    node_->handle_disconnect(peer.value(), now);
    return;
  }
  if (dialer == nullptr) {
    ++counts_.refused_count;
    refusal_log_.log_message(level, "refused " + description, now);
  } else {
    log_dial_failure(peer.value(), connection.get_address(), cause, is_protocol_error);
  }
  handshakes_.erase(&connection);
}

void PeerTransport::log_dial_failure(NodeId peer, const std::string& address,
                                     const std::string& cause, bool is_protocol_error) {
  if (std::exchange(dialers_.at(peer)->last_cause, cause) != cause) {
    peer_log_.log_message(
        is_protocol_error ? spdlog::level::err : spdlog::level::warn,
        fmt::format("cannot connect to {} at {}: {}", format_node_id(peer), address, cause),
        context_.loop.get_now());
  }
}

void PeerTransport::schedule_redial(Dialer& dialer) {
  if (std::exchange(dialer.authenticated_at, kNever) <= context_.loop.get_now() - kStableDuration) {
    dialer.delay = kMinRedialDelay;
  }
  const Duration jitter(generate_random() % (dialer.delay / 2).count());
  dialer.timer.set_timeout(dialer.delay - jitter);
  dialer.delay = std::min(2 * dialer.delay, kMaxRedialDelay);
}

}  // namespace tallytree::net
