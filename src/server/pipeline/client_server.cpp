#include "server/pipeline/client_server.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/pipeline/client_connection.h"

namespace tallytree {
namespace {

// Fewer closed connections are not worth a walk of the heap. Only a gateway can have this many.
constexpr std::size_t kMinReleasedConnectionCount = 2048;
// At least the free space that HeapReserve keeps resident on a gateway.
constexpr std::size_t kRetainedHeapSize = std::size_t{2} << 20U;
constexpr Duration kDrainCheckInterval = 100ms;

void close_listeners(std::vector<std::unique_ptr<net::Listener>>& listeners) {
  while (!listeners.empty()) {
    listeners.back()->accept_backlog();
    listeners.pop_back();
  }
}

}  // namespace

ClientServer::ClientServer(net::EventLoop& loop, const ClientLimits& limits)
    : context_{.loop = loop, .limits = limits},
      unauthenticated_pool_(limits.max_unauthenticated_memory_size),
      destruction_task_(loop, [this] { destroy_closed_connections(); }),
      timeout_timer_(loop, [this] { check_connections(); }),
      eviction_timer_(loop, [this] { evict_connections(); }) {}

ClientServer::~ClientServer() = default;

std::uint16_t ClientServer::listen(const net::Endpoint& endpoint, const net::TlsContext* tls,
                                   ConnectionFactory factory, net::PortSharing sharing) {
  auto& listeners = sharing == net::PortSharing::kShared ? shared_listeners_ : listeners_;
  listeners.push_back(std::make_unique<net::Listener>(
      context_.loop, endpoint,
      [this, tls, factory = std::move(factory)](net::Socket socket) {
        accept_connection(std::move(socket), tls, factory);
      },
      sharing));
  return listeners.back()->get_port();
}

void ClientServer::close_shared_listeners() { close_listeners(shared_listeners_); }

void ClientServer::accept_connection(net::Socket socket, const net::TlsContext* tls,
                                     const ConnectionFactory& factory) {
  ++context_.statistics.accepted_connection_count;
  const ClientLimits& limits = context_.limits;
  unauthenticated_pool_.reduce_count(limits.max_connection_count +
                                     limits.reserved_connection_count - authenticated_count_ - 1);
  do {
    ++last_connection_id_;
  } while (connections_.contains(last_connection_id_));
  connections_.emplace(last_connection_id_,
                       factory({*this, last_connection_id_, std::move(socket), tls}));
  peak_connection_count_ = std::max(peak_connection_count_, connections_.size());
  if (timeout_timer_.get_deadline() == kNever) {
    timeout_timer_.set_timeout(context_.limits.timeout_check_interval);
  }
}

bool ClientServer::admit_connection(bool is_operator) {
  const ClientLimits& limits = context_.limits;
  if (authenticated_count_ >=
      limits.max_connection_count + (is_operator ? limits.reserved_connection_count / 2 : 0)) {
    ++context_.statistics.refused_connection_count;
    return false;
  }
  ++authenticated_count_;
  return true;
}

ClientStatistics ClientServer::get_statistics() const {
  ClientStatistics statistics = context_.statistics;
  statistics.evicted_connection_count = unauthenticated_pool_.get_eviction_count();
  return statistics;
}

ClientConnection* ClientServer::find_connection(RequestToken token) const {
  if (last_connection_ == nullptr || last_connection_->id_ != get_connection_id(token)) {
    const auto entry = connections_.find(get_connection_id(token));
    last_connection_ = entry == connections_.end() ? nullptr : entry->second.get();
  }
  return last_connection_;
}

void ClientServer::complete_claims(RequestToken token, ElementMask elements,
                                   const ClaimResult& result) {
  ClientConnection* connection = find_connection(token);
  if (connection != nullptr && connection->dispatcher_.complete_elements(token, elements, result)) {
    if (result.status == Status::kOverloaded) {
      context_.overload_end_time = context_.loop.get_now() + kRequestTimeout;
      visit_bits(elements, [connection](unsigned /*index*/) { connection->charge_refusal(); });
    }
    return;
  }
  if (result.status == Status::kGranted) {
    context_.port->report_delivery(result.delivery, false);
  }
}

void ClientServer::complete_confirmations(RequestToken token, ElementMask elements,
                                          ClaimResult result) {
  if (ClientConnection* connection = find_connection(token)) {
    result.status = Status::kGranted;
    connection->dispatcher_.complete_elements(token, elements, result);
  }
}

bool ClientServer::is_claim_awaited(RequestToken token) const {
  ClientConnection* connection = find_connection(token);
  return connection != nullptr && connection->dispatcher_.is_claim_awaited(token);
}

void ClientServer::complete_operation(RequestToken token, const OperationResult& result) {
  if (ClientConnection* connection = find_connection(token)) {
    connection->dispatcher_.complete_operation(token, result);
  }
}

void ClientServer::drop_new_connections() {
  for (const auto& listener : listeners_) {
    listener->drop_new_connections();
  }
}

void ClientServer::begin_drain() {
  close_listeners(shared_listeners_);
  close_listeners(listeners_);
  context_.limits.timeout_check_interval = kDrainCheckInterval;
  timeout_timer_.set_timeout(kDrainCheckInterval);
  for (const auto& entry : connections_) {
    entry.second->begin_drain();
  }
}

bool ClientServer::is_drained() const { return listeners_.empty() && connections_.empty(); }

void ClientServer::close_revoked_connections() {
  for (const auto& entry : connections_) {
    entry.second->check_revocation();
  }
}

void ClientServer::check_connections() {
  for (const auto& entry : connections_) {
    entry.second->check_timeouts();
    entry.second->release_memory();
  }
  release_heap();
  if (!connections_.empty()) {
    timeout_timer_.set_timeout(context_.limits.timeout_check_interval);
  }
}

// malloc by itself returns only the end of the heap, which one remaining connection can pin.
void ClientServer::release_heap() {
  if (connections_.size() <= peak_connection_count_ / 2 &&
      connections_.size() + kMinReleasedConnectionCount <= peak_connection_count_) {
    peak_connection_count_ = connections_.size();
    connections_.rehash(0);
    malloc_trim(kRetainedHeapSize);
  }
}

void ClientServer::replace_buffered_size(std::size_t old_size, std::size_t new_size) {
  buffered_size_ += new_size - old_size;
  if (buffered_size_ > context_.limits.max_total_buffered_size) {
    eviction_timer_.set_timeout(Duration::zero());
  }
}

void ClientServer::evict_connections() {
  if (buffered_size_ <= context_.limits.max_total_buffered_size) {
    return;
  }
  std::vector<ClientConnection*> candidates;
  for (const auto& entry : connections_) {
    candidates.push_back(entry.second.get());
  }
  std::sort(candidates.begin(), candidates.end(), [](const auto* left, const auto* right) {
    return left->buffered_size_ > right->buffered_size_;
  });
  // Freeing a quarter keeps this sort rare.
  std::size_t closed_count = 0;
  while (buffered_size_ > context_.limits.max_total_buffered_size / 4 * 3) {
    candidates.at(closed_count++)->close();
  }
  spdlog::warn("closed {} client connections because all buffers together exceeded {} bytes",
               closed_count, context_.limits.max_total_buffered_size);
}

void ClientServer::schedule_destruction(ConnectionId id) {
  closed_connection_ids_.push_back(id);
  destruction_task_.schedule();
}

void ClientServer::destroy_closed_connections() {
  for (const ConnectionId id : closed_connection_ids_) {
    connections_.erase(id);
    last_connection_ = nullptr;
  }
  closed_connection_ids_.clear();
}

}  // namespace tallytree
