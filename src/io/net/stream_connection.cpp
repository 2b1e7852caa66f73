#include "io/net/stream_connection.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "io/net/close_notify.h"
#include "io/net/system_call.h"

namespace tallytree::net {
namespace {

constexpr Duration kLingerTimeout = 1s;

}  // namespace

Stream::Connection::Connection(EventLoop& loop, const TlsContext* tls,
                               const std::string& server_host, const TlsTicket& ticket,
                               Urgency urgency, StreamHandler& handler)
    : loop_(loop),
      handler_(&handler),
      is_accepted_(server_host.empty()),
      is_first_read_due_(is_accepted_),
      watcher_(
          loop, [this](std::uint32_t events) { shared_from_this()->handle_events(events); },
          urgency),
      notify_task_(loop, [this] { shared_from_this()->notify_handler(); }),
      write_task_(
          loop, [this] { shared_from_this()->write_output(); }, Phase::kWrite),
      linger_timer_(loop, [this] { shared_from_this()->close({}); }) {
  if (tls != nullptr) {
    tls_ = std::make_shared<TlsSession>(*tls, server_host, output_.get_ciphertext(), ticket);
  }
}

void Stream::Connection::connect(const ConnectOptions& options) {
  connector_ =
      std::make_unique<Connector>(loop_, options, [this](Socket socket, const std::string& error) {
        shared_from_this()->finish_connecting(std::move(socket), error);
      });
}

void Stream::Connection::finish_connecting(Socket socket, const std::string& error) {
  connector_.reset();
  if (!socket.is_open()) {
    close(error);
  } else if (tls_ && !tls_->get_error().empty()) {
    close(tls_->get_error());
  } else {
    attach_socket(std::move(socket));
  }
}

void Stream::Connection::attach_socket(Socket socket) {
  socket_ = std::move(socket);
  apply_liveness_timeout();
  update_watcher();
  notify_task_.schedule();
  write_task_.schedule();
}

void Stream::Connection::update_pool_entry() {
  if (pool_entry_) {
    if (tls_ && !handshake_step_) {
      tls_memory_size_ = tls_->get_memory_size();
    }
    // Each handshake thread has a malloc arena, and the arenas can peak at different times.
    pool_entry_->set_memory_size(kBaseMemorySize + handler_memory_size_ + stored_input_.capacity() +
                                 output_.get_memory_size() +
                                 kHandshakeThreadCount * tls_memory_size_);
  }
}

void Stream::Connection::apply_liveness_timeout() {
  if (socket_.is_open() && liveness_timeout_ > 0s) {
    set_socket_option(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_socket_option(socket_, IPPROTO_TCP, TCP_KEEPIDLE,
                      std::max(1, static_cast<int>(liveness_timeout_ / 2s)));
    set_socket_option(socket_, IPPROTO_TCP, TCP_KEEPINTVL, 1);
    set_socket_option(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT,
                      static_cast<int>(liveness_timeout_ / 1ms));
  }
}

void Stream::Connection::update_watcher() {
  if (socket_.is_open()) {
    watcher_.watch(socket_.get_descriptor(), (is_reading() ? EPOLLIN | EPOLLRDHUP : 0U) |
                                                 (is_peer_shutdown_reported_ ? 0U : EPOLLRDHUP) |
                                                 (is_write_blocked_ ? EPOLLOUT : 0U));
  }
}

bool Stream::Connection::poll_socket(std::int16_t event) const {
  pollfd entry{.fd = socket_.get_descriptor(), .events = event};
  return poll(&entry, 1, 0) == 1 && (entry.revents & event) != 0;
}

std::size_t Stream::Connection::get_queue_size(unsigned request) const {
  int size = 0;
  return ioctl(socket_.get_descriptor(), request, &size) == 0 ? size : 0;
}

void Stream::Connection::detect_peer_shutdown() {
  if (!poll_socket(tls_ ? POLLRDHUP | POLLIN : POLLRDHUP)) {
    return;
  }
  if (poll_socket(POLLRDHUP)) {
    loop_.request_batch_hooks();
    report_peer_shutdown();
    return;
  }
  const std::uint64_t end_size = read_size_ + get_queue_size(SIOCINQ);
  if (std::exchange(examined_size_, end_size) == end_size ||
      !may_end_with_close_notify(socket_, end_size - read_size_)) {
    return;
  }
  // Only decryption identifies the record. That reads beyond a pause, so it is the exception.
  loop_.request_batch_hooks();
  std::uint64_t previous_size = 0;
  do {
    previous_size = read_size_;
    read_input();
  } while (state_ != State::kClosed && read_size_ != previous_size && read_size_ < end_size);
}

void Stream::Connection::report_peer_shutdown() {
  if (state_ != State::kClosed && !std::exchange(is_peer_shutdown_reported_, true)) {
    update_watcher();
    handler_->handle_peer_shutdown();
  }
}

void Stream::Connection::handle_events(std::uint32_t events) {
  if ((events & EPOLLRDHUP) != 0) {
    report_peer_shutdown();
  }
  if (state_ == State::kClosed) {
    return;
  }
  if ((events & EPOLLOUT) != 0) {
    is_write_blocked_ = false;
    write_task_.schedule();
  }
  if (is_reading() && (events & (EPOLLIN | EPOLLERR | EPOLLHUP)) != 0) {
    read_message();
  } else if (handshake_step_ && (events & EPOLLRDHUP) != 0 && !is_handshake_answered_) {
    handle_input_end();
  } else if ((events & (EPOLLERR | EPOLLHUP)) != 0) {
    const int error_number = get_pending_error(socket_);
    close(describe_error(error_number == 0 ? ECONNRESET : error_number));
  } else if (handshake_step_) {
    // Input during a step is rare, so the step does not change the watcher in advance.
    update_watcher();
  }
}

void Stream::Connection::write_output() {
  if (!socket_.is_open() || is_write_blocked_ || handshake_step_ || state_ == State::kLingering) {
    return;
  }
  const std::uint64_t previous_size = output_.get_written_size();
  if (previous_size < guarded_size_ && !is_peer_shutdown_reported_) {
    detect_peer_shutdown();
    if (state_ == State::kClosed) {
      return;
    }
  }
  const int result = output_.write_to(socket_, tls_.get());
  const bool is_finished = result == 0 && state_ == State::kFinishing && is_established() &&
                           output_.get_written_size() == output_.get_appended_size();
  if (is_finished && tls_) {
    // The peer needs no close_notify to parse complete output, so a full buffer may drop it.
    tls_->send_close_notify();
    std::ignore = output_.write_to(socket_, tls_.get());
  }
  is_write_blocked_ = result == EAGAIN;
  if (is_finished) {
    shutdown(socket_.get_descriptor(), SHUT_WR);
    state_ = State::kLingering;
    linger_timer_.set_timeout(has_input_ended_ ? 0s : kLingerTimeout);
  }
  update_watcher();
  if (has_write_notification_ && output_.get_written_size() > previous_size) {
    loop_.request_batch_hooks();
    handler_->handle_write();
  }
  if (result != 0 && result != EAGAIN) {
    close(result == EPROTO && tls_ ? tls_->get_error() : describe_error(result));
  }
  update_pool_entry();
}

void Stream::Connection::close(const std::string& error) {
  StreamHandler* handler = handler_;
  const bool is_complete = state_ == State::kLingering;
  release_resources();
  if (handler != nullptr) {
    loop_.request_batch_hooks();
    handler->handle_close(is_complete ? std::string() : error);
  }
}

void Stream::Connection::release_resources() {
  state_ = State::kClosed;
  handler_ = nullptr;
  connector_.reset();
  handshake_step_.reset();
  watcher_.stop();
  if (pool_entry_) {
    pool_entry_.reset();
    discard_unsent_output();
  }
  if (detached_output_) {
    std::exchange(detached_output_, nullptr)->close();
  }
  socket_.close();
  linger_timer_.cancel();
}

void Stream::Connection::discard_unsent_output() {
  if (get_queue_size(SIOCOUTQNSD) != 0) {
    enable_reset_on_close();
  }
}

void Stream::Connection::enable_reset_on_close() {
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

}  // namespace tallytree::net
