#include "server/pipeline/client_server.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/pipeline/client_connection.h"

namespace tallytree {
namespace {

// Less memory is not worth a walk of the heap. Only a gateway has this much in idle connections.
constexpr std::size_t kMinReleasedSize = std::size_t{8} << 20U;
// At least the free space that HeapReserve keeps resident on a gateway.
constexpr std::size_t kRetainedHeapSize = std::size_t{2} << 20U;
constexpr Duration kDrainCheckInterval = 100ms;

}  // namespace

ClientServer::ClientServer(net::EventLoop& loop, const ClientLimits& limits)
    : context_{.loop = loop, .limits = limits},
      unauthenticated_pool_(limits.max_unauthenticated_memory_size),
      customer_pool_(limits.max_customer_memory_size),
      shedder_(limits.request_timeout),
      destruction_task_(loop, [this] { destroy_closed_connections(); }),
      timeout_timer_(loop, [this] { check_connections(); }),
      eviction_timer_(loop, [this] { evict_connections(); }) {}

ClientServer::~ClientServer() = default;

std::uint16_t ClientServer::listen(const net::Endpoint& endpoint, const net::TlsContext* tls,
                                   ConnectionFactory factory, net::PortSharing sharing) {
  auto& listeners = sharing == net::PortSharing::kShared ? shared_listeners_ : listeners_;
  listeners.push_back(std::make_unique<net::Listener>(
      context_.loop, endpoint,
      [this, tls, sharing, factory = std::move(factory)](net::Socket socket) {
        accept_connection(std::move(socket), tls, sharing, factory);
      },
      sharing));
  listeners.back()->limit_wait([this] { return shedder_.get_max_accept_wait(get_load()); });
  return listeners.back()->get_port();
}

void ClientServer::close_listener(std::uint16_t port) {
  std::erase_if(listeners_, [port](const auto& listener) { return listener->get_port() == port; });
}

void ClientServer::close_listeners(std::vector<std::unique_ptr<net::Listener>>& listeners) {
  std::erase_if(closing_listeners_, [](const auto& listener) { return !listener->is_open(); });
  for (auto& listener : std::exchange(listeners, {})) {
    closing_listeners_.emplace_back(std::move(listener))->close_after_handshakes();
  }
}

void ClientServer::close_shared_listeners() { close_listeners(shared_listeners_); }

void ClientServer::drain_shared_connections() {
  for (const auto& entry : connections_) {
    if (entry.second->is_port_shared()) {
      entry.second->begin_drain();
    }
  }
}

void ClientServer::accept_connection(net::Socket socket, const net::TlsContext* tls,
                                     net::PortSharing sharing, const ConnectionFactory& factory) {
  ++context_.statistics.accepted_connection_count;
  const ClientLimits& limits = context_.limits;
  unauthenticated_pool_.reduce_count(limits.max_connection_count +
                                     limits.reserved_connection_count - authenticated_count_ -
                                     customer_pool_.get_count() - 1);
  do {
    ++last_connection_id_;
  } while (connections_.contains(last_connection_id_));
  connections_.emplace(last_connection_id_,
                       factory({*this, last_connection_id_, std::move(socket), tls, sharing}));
  if (is_draining_) {
    connections_.at(last_connection_id_)->begin_drain();
  }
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

std::size_t ClientServer::get_customer_quota() const {
  const std::size_t max_count = context_.limits.max_connection_count;
  return std::min(max_count * context_.limits.customer_connection_percent / 100,
                  max_count - std::min(max_count, authenticated_count_));
}

LoadShedder::Load ClientServer::get_load() const {
  return {context_.loop.get_now(), context_.loop.get_saturation_duration()};
}

ClientStatistics ClientServer::get_statistics() const {
  ClientStatistics statistics = context_.statistics;
  statistics.evicted_connection_count =
      unauthenticated_pool_.get_eviction_count() + customer_pool_.get_eviction_count();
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
                                   std::span<const ClaimResult> results) {
  ClientConnection* connection = find_connection(token);
  const ElementMask pending_elements =
      connection == nullptr ? 0
                            : connection->dispatcher_.complete_elements(token, elements, results);
  bool has_refusal = false;
  unsigned rank = 0;
  visit_bits(elements, [&](unsigned index) {
    const ClaimResult& result = results[rank++];
    if ((pending_elements & create_mask(index, 1)) != 0) {
      has_refusal = has_refusal || result.status == Status::kOverloaded;
    } else if (result.status == Status::kGranted) {
      context_.port->report_delivery(result.delivery, false);
    }
  });
  if (has_refusal) {
    context_.overload_end_time = context_.loop.get_now() + kRequestTimeout;
  }
}

void ClientServer::complete_confirmations(RequestToken token, ElementMask elements,
                                          std::span<const ClaimResult> results) {
  if (ClientConnection* connection = find_connection(token)) {
    connection->dispatcher_.complete_elements(token, elements, results);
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

void ClientServer::begin_drain() {
  is_draining_ = true;
  close_listeners(shared_listeners_);
  close_listeners(listeners_);
  context_.limits.timeout_check_interval = kDrainCheckInterval;
  timeout_timer_.set_timeout(kDrainCheckInterval);
  for (const auto& entry : connections_) {
    entry.second->begin_drain();
  }
}

bool ClientServer::is_drained() const {
  return listeners_.empty() && connections_.empty() &&
         std::ranges::none_of(closing_listeners_, &net::Listener::is_open);
}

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

std::size_t ClientServer::get_memory_size() const {
  return connections_.size() * net::Stream::kBaseMemorySize + memory_.get_limited_size() +
         memory_.subscription_size;
}

// malloc by itself returns only the end of the heap, which one remaining connection can pin.
void ClientServer::release_heap() {
  const std::size_t size = get_memory_size();
  if (size <= peak_memory_size_ / 2 && size + kMinReleasedSize <= peak_memory_size_) {
    peak_memory_size_ = 0;
    connections_.rehash(0);
    malloc_trim(kRetainedHeapSize);
  }
}

void ClientServer::replace_memory(const ConnectionMemory& old_memory,
                                  const ConnectionMemory& new_memory) {
  memory_.replace_term(old_memory, new_memory);
  // Setting the timer again would postpone it.
  if (memory_.get_limited_size() > context_.limits.max_total_buffered_size &&
      eviction_timer_.get_deadline() == kNever) {
    eviction_timer_.set_timeout(Duration::zero());
  }
}

void ClientServer::evict_connections() {
  if (memory_.get_limited_size() <= context_.limits.max_total_buffered_size) {
    return;
  }
  std::vector<ClientConnection*> candidates;
  for (const auto& entry : connections_) {
    entry.second->release_memory();
    candidates.push_back(entry.second.get());
  }
  std::sort(candidates.begin(), candidates.end(), [](const auto* left, const auto* right) {
    return left->memory_.get_limited_size() > right->memory_.get_limited_size();
  });
  // Freeing a quarter keeps this sort rare.
  std::size_t closed_count = 0;
  while (memory_.get_limited_size() > context_.limits.max_total_buffered_size / 4 * 3) {
    candidates.at(closed_count++)->close();
  }
  if (closed_count != 0) {
    spdlog::warn("closed {} client connections because all buffers together exceeded {} bytes",
                 closed_count, context_.limits.max_total_buffered_size);
  }
}

void ClientServer::schedule_destruction(ConnectionId id) {
  peak_memory_size_ = std::max(peak_memory_size_, get_memory_size());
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
