#include "io/net/stream.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/invariant.h"
#include "io/net/address.h"
#include "io/net/stream_connection.h"

namespace tallytree::net {

Stream::Stream(EventLoop& loop, Socket socket, const TlsContext* tls, StreamHandler& handler,
               UnauthenticatedPool* pool)
    : connection_(std::make_shared<Connection>(loop, tls, std::string(), nullptr,
                                               Urgency::kDeferrable, handler)) {
  if (pool != nullptr) {
    connection_->pool_entry_.emplace(*pool, get_source_key(socket), [raw = connection_.get()] {
      raw->shared_from_this()->close("evicted at the limit for unauthenticated connections");
    });
  }
  connection_->attach_socket(std::move(socket));
}

Stream::Stream(EventLoop& loop, const ConnectOptions& options, const TlsContext* tls,
               StreamHandler& handler)
    : connection_(std::make_shared<Connection>(
          loop, tls, options.tls_name.empty() ? options.endpoint.host : options.tls_name,
          options.tls_ticket, options.urgency, handler)) {
  connection_->connect(options);
}

Stream::~Stream() { connection_->release_resources(); }

ByteView Stream::get_input() const { return connection_->input_; }

void Stream::consume_input(std::size_t size) {
  TALLYTREE_ASSERT(size <= connection_->input_.size());
  connection_->input_.remove_prefix(size);
  connection_->consumed_size_ += size;
}

const InputTimer& Stream::get_input_timer() const { return connection_->input_timer_; }

std::size_t Stream::get_buffer_size() const {
  // During handle_input, the input may not be stored yet, and empty storage is not released yet.
  const std::size_t input_size = connection_->input_.size();
  return (input_size == 0 ? 0 : std::max(input_size, connection_->stored_input_.capacity())) +
         connection_->output_.get_memory_size();
}

void Stream::release_input_memory() {
  Bytes& storage = connection_->stored_input_;
  if (!storage.empty() && storage.capacity() > 2 * connection_->input_.size()) {
    Bytes(connection_->input_).swap(storage);
    connection_->input_ = storage;
  }
}

void Stream::pause_reading() {
  connection_->is_paused_ = true;
  connection_->input_timer_.record_pause(connection_->loop_.get_now());
  connection_->update_watcher();
}

void Stream::resume_reading() {
  if (std::exchange(connection_->is_paused_, false)) {
    connection_->record_wait_time_ = connection_->loop_.get_now();
    connection_->input_timer_.record_resume(connection_->loop_.get_now());
    connection_->update_watcher();
    connection_->notify_task_.schedule();
  }
}

void Stream::stop_reading() {
  connection_->is_reading_stopped_ = true;
  pause_reading();
}

bool Stream::is_record_stalled_since(TimePoint time) const {
  const TlsSession* session = connection_->get_established_session();
  return session != nullptr && session->has_partial_record() && connection_->is_reading() &&
         connection_->record_wait_time_ <= time;
}

void Stream::share_read_size() { connection_->is_read_size_shared_ = true; }

void Stream::set_urgency(Urgency urgency) { connection_->watcher_.set_urgency(urgency); }

Bytes& Stream::get_output() {
  connection_->write_task_.schedule();
  return connection_->output_.get_plaintext();
}

std::uint64_t Stream::get_appended_size() const { return connection_->output_.get_appended_size(); }

std::uint64_t Stream::get_written_size() const { return connection_->output_.get_written_size(); }

bool Stream::has_unacknowledged_output() const {
  return get_written_size() < connection_->output_.get_writable_end() || get_send_queue_size() != 0;
}

std::size_t Stream::get_send_queue_size() const { return connection_->get_queue_size(SIOCOUTQ); }

bool Stream::has_received_fin() const { return connection_->poll_socket(POLLRDHUP); }

bool Stream::is_reset() const { return connection_->poll_socket(POLLERR); }

void Stream::guard_output() { connection_->guarded_size_ = get_appended_size(); }

void Stream::set_write_limit(std::uint64_t limit) {
  connection_->output_.set_write_limit(limit);
  connection_->write_task_.schedule();
}

void Stream::close_after_output() {
  if (connection_->state_ < Connection::State::kFinishing) {
    connection_->state_ = Connection::State::kFinishing;
    connection_->update_watcher();
    connection_->write_task_.schedule();
  }
}

std::shared_ptr<DetachedOutput> Stream::detach_output() {
  const TlsSession* session = connection_->get_established_session();
  if (!connection_->detached_output_ && session != nullptr && session->has_record_layer()) {
    connection_->detached_output_ =
        std::make_shared<DetachedOutput>(connection_->socket_.get_descriptor(), connection_->tls_);
  }
  return connection_->detached_output_;
}

bool Stream::is_output_flushed() const {
  return get_unwritten_size() == 0 && connection_->output_.get_ciphertext().empty();
}

void Stream::append_ciphertext(ByteView ciphertext) {
  connection_->write_task_.schedule();
  connection_->output_.get_ciphertext() += ciphertext;
}

void Stream::mark_authenticated() { connection_->pool_entry_.reset(); }

void Stream::set_handler_memory_size(std::size_t size) { connection_->handler_memory_size_ = size; }

std::string Stream::get_peer_name() const {
  const TlsSession* session = connection_->get_established_session();
  return session != nullptr ? session->get_peer_name() : std::string();
}

bool Stream::has_peer_host(const std::string& host) const {
  const TlsSession* session = connection_->get_established_session();
  return session != nullptr && session->has_peer_host(host);
}

bool Stream::is_peer_trusted(const TlsContext& tls) const {
  const TlsSession* session = connection_->get_established_session();
  return session != nullptr && session->is_peer_trusted(tls);
}

TlsTicket Stream::get_tls_ticket() const {
  const TlsSession* session = connection_->get_established_session();
  return session != nullptr ? session->get_ticket() : nullptr;
}

std::string Stream::get_remote_address() const {
  return format_endpoint(SocketAddress::get_remote(connection_->socket_).get_endpoint());
}

void Stream::set_liveness_timeout(Duration timeout) {
  connection_->liveness_timeout_ = timeout;
  connection_->apply_liveness_timeout();
}

RetransmissionState Stream::get_retransmission_state() const {
  return read_retransmission_state(connection_->socket_, connection_->liveness_timeout_);
}

void Stream::enable_reset_on_close() { connection_->enable_reset_on_close(); }

void Stream::set_write_notification(bool is_enabled) {
  connection_->has_write_notification_ = is_enabled;
}

}  // namespace tallytree::net
