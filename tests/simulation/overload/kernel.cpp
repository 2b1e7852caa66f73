#include "simulation/overload/kernel.h"

#include <algorithm>
#include <cerrno>

#include "simulation/node_clock.h"

namespace tallytree::simulation {
namespace {

// Linux's defaults: net.core.somaxconn, the limit of tcp_wmem, and the first retransmission of a
// SYN.
constexpr std::size_t kAcceptQueueSize = 4096;
constexpr std::size_t kSocketBufferSize = std::size_t{4} << 20U;
constexpr Duration kSynTimeout = 1s;
// Segments that share one timestamp, the newest one's (MAX_SKB_FRAGS).
constexpr std::ptrdiff_t kCoalescedCount = 17;
// One way, between a client and a gateway.
constexpr Duration kLatency = 200us;

}  // namespace

thread_local Kernel* Kernel::current_kernel = nullptr;

Kernel::Kernel(Context& context, const OverloadPlan& plan, Process& process)
    : context_(context),
      costs_(plan.gateway_costs),
      scale_(plan.scale),
      buffer_size_(kSocketBufferSize / plan.scale),
      process_(process) {}

WallTime Kernel::get_wall_time() const { return get_true_wall_time(context_.get_time()); }

Kernel::SocketPointer Kernel::connect_client(std::shared_ptr<SocketPeer> peer) {
  auto socket = std::make_shared<Socket>();
  socket->peer = std::move(peer);
  socket->is_established = costs_.handshake_step == 0ns;
  send_syn(socket);
  return socket;
}

void Kernel::send_syn(const SocketPointer& socket) {
  if (socket->is_client_closed) {
    std::exchange(socket->peer, nullptr)->handle_close();
  } else if (accept_queue_.size() < max_accept_queue_size_) {
    socket->connect_time = context_.get_time();
    accept_queue_.push_back(socket);
    update_readiness(sockets_.front());
  } else {
    context_.statistics.record_event("socket.dropped_syn");
    context_.scheduler.schedule_after(kSynTimeout, [this, socket] { send_syn(socket); });
  }
}

void Kernel::write_request(const SocketPointer& socket, ByteView request) {
  socket->input += request;
  socket->requests.push_back({socket->input.size(), context_.get_time()});
  update_readiness(socket);
}

void Kernel::close_client(const SocketPointer& socket) {
  // What neither kernel has accepted is lost, as is everything before the handshake's end.
  const std::size_t max_offset =
      socket->read_offset + (socket->is_established ? 2 * buffer_size_ : 0);
  while (!socket->requests.empty() && socket->requests.back().end_offset > max_offset) {
    socket->requests.pop_back();
  }
  socket->input.resize(socket->requests.empty() ? socket->read_offset
                                                : socket->requests.back().end_offset);
  context_.scheduler.schedule_after(kLatency, [this, socket] {
    socket->is_client_closed = true;
    update_readiness(socket);
  });
}

void Kernel::detach_clients() {
  for (const SocketPointer& socket : accept_queue_) {
    socket->peer.reset();
  }
  for (const SocketPointer& socket : sockets_) {
    if (socket) {
      socket->peer.reset();
    }
  }
}

int Kernel::add_descriptor(SocketPointer socket) {
  if (free_descriptors_.empty()) {
    free_descriptors_.push_back(kFirstDescriptor + static_cast<int>(sockets_.size()));
    sockets_.emplace_back();
  }
  const int descriptor = free_descriptors_.back();
  free_descriptors_.pop_back();
  find_socket(descriptor) = std::move(socket);
  return descriptor;
}

int Kernel::create_listener() { return add_descriptor(std::make_shared<Socket>()); }

int Kernel::accept_connection(int descriptor) {
  if (descriptor != kFirstDescriptor || accept_queue_.empty()) {
    return -EAGAIN;
  }
  const SocketPointer socket = accept_queue_.front();
  accept_queue_.pop_front();
  process_.charge_cpu(costs_.connection);
  if (!socket->is_established && !socket->is_client_closed) {
    process_.charge_cpu(costs_.handshake);
    socket->handshake = std::make_shared<net::HandshakeStep>();
    socket->handshake->handle_completion = [this, socket] { finish_handshake(socket); };
    handshakes_.add_step(socket->handshake, false, 1, process_.read_clock());
    start_handshake_steps();
  }
  return add_descriptor(socket);
}

void Kernel::start_handshake_steps() {
  while (busy_thread_count_ < net::kHandshakeThreadCount && handshakes_.get_count() != 0) {
    if (const auto step = handshakes_.take_step(process_.read_clock())) {
      ++busy_thread_count_;
      context_.scheduler.schedule_after(costs_.handshake_step, std::move(step->handle_completion));
    }
  }
}

void Kernel::finish_handshake(const SocketPointer& socket) {
  --busy_thread_count_;
  start_handshake_steps();
  context_.scheduler.schedule_after(2 * kLatency, [this, socket] {
    socket->handshake.reset();
    socket->is_established = true;
    update_readiness(socket);
  });
}

TrueTime Kernel::get_receive_time(const Socket& socket) const {
  if (socket.requests.empty() || socket.input.size() - socket.read_offset > buffer_size_) {
    return context_.get_time();
  }
  const auto last_request = std::ranges::lower_bound(socket.requests, socket.read_offset, {},
                                                     &Socket::Request::end_offset);
  const auto end = last_request + std::min(kCoalescedCount, socket.requests.end() - last_request);
  return std::max(std::prev(end)->write_time, socket.connect_time);
}

net::SocketInput Kernel::receive_input(int descriptor, std::span<char> buffer) {
  Socket& socket = *find_socket(descriptor);
  if (socket.is_reset) {
    return {-ECONNRESET};
  }
  if ((get_events(socket) & EPOLLIN) == 0) {
    return {-EAGAIN};
  }
  // A read takes as long as a real one, so it has 1/scale_ of the bytes, but at least one request.
  const std::size_t first_size =
      socket.requests.empty() ? 0 : socket.requests.front().end_offset - socket.read_offset;
  const std::size_t max_size = std::clamp(first_size, buffer.size() / scale_, buffer.size());
  const std::size_t size = socket.input.copy(buffer.data(), max_size, socket.read_offset);
  socket.read_offset += size;
  const TimePoint arrival_time =
      process_.read_clock() - (context_.get_time() - get_receive_time(socket));
  int request_count = 0;
  for (; !socket.requests.empty() && socket.requests.front().end_offset <= socket.read_offset;
       socket.requests.pop_front()) {
    ++request_count;
  }
  process_.charge_cpu(costs_.read + request_count * scale_ * costs_.request);
  if (socket.read_offset >= socket.input.size() / 2) {
    socket.input.erase(0, socket.read_offset);
    for (Socket::Request& request : socket.requests) {
      request.end_offset -= socket.read_offset;
    }
    socket.read_offset = 0;
  }
  return {static_cast<ssize_t>(size), arrival_time, socket.read_offset != socket.input.size()};
}

ssize_t Kernel::send_output(int descriptor, ByteView data) {
  const SocketPointer socket = find_socket(descriptor);
  if (socket->is_reset) {
    return -EPIPE;
  }
  const TrueTime arrival_time = process_.charge_cpu(costs_.write) + kLatency;
  socket->peer->handle_output(data, arrival_time);
  if (socket->is_client_closed && !std::exchange(socket->has_unacknowledged_output, true)) {
    context_.scheduler.schedule_after(2 * kLatency, [this, socket] {
      socket->is_reset = true;
      update_readiness(socket);
    });
  }
  return std::ssize(data);
}

void Kernel::resize_accept_queue(int descriptor, std::size_t size) {
  if (descriptor == kFirstDescriptor) {
    max_accept_queue_size_ = std::min(size, kAcceptQueueSize);
  }
}

void Kernel::shut_down_output(int descriptor) {
  Socket& socket = *find_socket(descriptor);
  socket.is_output_shut_down = true;
  context_.scheduler.schedule_at(
      process_.charge_cpu({}) + kLatency,
      [peer = std::exchange(socket.peer, nullptr)] { peer->handle_close(); });
}

void Kernel::close_socket(int descriptor) {
  const SocketPointer socket = std::move(find_socket(descriptor));
  free_descriptors_.push_back(descriptor);
  socket->is_watched = false;
  socket->handshake.reset();
  if (socket->peer) {
    std::exchange(socket->peer, nullptr)->handle_close();
  }
}

std::uint32_t Kernel::get_events(const Socket& socket) const {
  if (&socket == sockets_.front().get()) {
    return accept_queue_.empty() ? 0U : EPOLLIN;
  }
  if (socket.is_reset) {
    return EPOLLIN | EPOLLRDHUP | EPOLLERR | EPOLLHUP;
  }
  if (!socket.is_established && !socket.is_client_closed) {
    return 0;
  }
  // The FIN waits behind the input that does not fit into the receive buffer.
  const std::size_t unread_size = socket.input.size() - socket.read_offset;
  if (socket.is_client_closed && unread_size <= buffer_size_) {
    return EPOLLIN | EPOLLRDHUP | (socket.is_output_shut_down ? EPOLLHUP : 0U);
  }
  return unread_size == 0 ? 0U : EPOLLIN;
}

std::uint32_t Kernel::get_watched_events(const Socket& socket) const {
  return socket.is_watched ? get_events(socket) & (socket.interest.events | EPOLLERR | EPOLLHUP)
                           : 0;
}

void Kernel::watch_socket(int epoll, int descriptor, const epoll_event* interest) {
  epoll_ = epoll_ < 0 ? epoll : epoll_;
  const SocketPointer& socket = find_socket(descriptor);
  if (epoll != epoll_) {
    preferred_epoll_ = epoll;
    std::erase(preferred_sockets_, socket);
    preferred_sockets_.insert(preferred_sockets_.end(), interest != nullptr ? 1 : 0, socket);
    return;
  }
  socket->is_watched = interest != nullptr;
  socket->interest = interest != nullptr ? *interest : epoll_event{};
  update_readiness(socket);
}

void Kernel::update_readiness(const SocketPointer& socket) {
  if (!socket->is_in_ready_list && get_watched_events(*socket) != 0) {
    socket->is_in_ready_list = true;
    ready_list_.push_back(socket);
    process_.handle_ready_socket();
  }
}

bool Kernel::has_ready_sockets() {
  for (; !ready_list_.empty() && get_watched_events(*ready_list_.front()) == 0;
       ready_list_.pop_front()) {
    ready_list_.front()->is_in_ready_list = false;
  }
  return !ready_list_.empty();
}

int Kernel::collect_events(int epoll, std::span<epoll_event> events) {
  std::size_t event_count = 0;
  if (epoll != epoll_) {
    for (const SocketPointer& socket : preferred_sockets_) {
      if (const std::uint32_t bits = get_watched_events(*socket);
          epoll == preferred_epoll_ && bits != 0 && event_count < events.size()) {
        events[event_count++] = {bits, socket->interest.data};
      }
    }
    return static_cast<int>(event_count);
  }
  for (std::size_t count = ready_list_.size(); count > 0 && event_count < events.size(); --count) {
    SocketPointer socket = std::move(ready_list_.front());
    ready_list_.pop_front();
    const std::uint32_t bits = get_watched_events(*socket);
    socket->is_in_ready_list = bits != 0;
    if (bits != 0) {
      events[event_count++] = {bits, socket->interest.data};
      ready_list_.push_back(std::move(socket));
    }
  }
  return static_cast<int>(event_count);
}

}  // namespace tallytree::simulation
