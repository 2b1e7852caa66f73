// The receiving path of a Stream: reading, the TLS handshake, decryption and delivery.
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <utility>

#include "io/net/buffer_pool.h"
#include "io/net/socket_input.h"
#include "io/net/stream_connection.h"
#include "io/net/system_call.h"

namespace tallytree::net {
namespace {

constexpr std::size_t kReadSize = std::size_t{128} << 10U;
// See Stream::share_read_size. Below this size, the system calls cost more than the requests.
constexpr std::size_t kMinReadSize = std::size_t{4} << 10U;
// See Stream::Connection::read_message.
constexpr int kMaxReadCount = 64;
// OpenSSL answers each KeyUpdate at once, and a handler's limits count only plaintext.
constexpr std::size_t kMaxTlsAnswerSize = std::size_t{4} << 10U;

// Every stream of a thread receives into these buffers. Only unconsumed input is copied out.
struct ReadBuffers {
  std::array<char, kReadSize> received;
  std::array<char, kReadSize + TlsSession::kMaxCarrySize> decrypted;
};

ReadBuffers& get_read_buffers() {
  thread_local const auto kBuffers = std::make_unique_for_overwrite<ReadBuffers>();
  return *kBuffers;
}

}  // namespace

void Stream::Connection::read_message() {
  const std::uint64_t previous_size = consumed_size_;
  for (int count = 0; count < kMaxReadCount; ++count) {
    if (!read_input() || consumed_size_ != previous_size || !is_reading() || !is_delivering()) {
      return;
    }
  }
}

bool Stream::Connection::read_input() {
  ReadBuffers& buffers = get_read_buffers();
  const std::size_t share_count =
      is_read_size_shared_ ? std::max<std::size_t>(loop_.get_ready_count(), 1) : 1;
  const std::size_t max_size = std::max(kReadSize / share_count, kMinReadSize);
  const auto [size, arrival_time, has_backlog] =
      receive_input(socket_, {buffers.received.data(), max_size});
  if (size < 0) {
    if (errno != EAGAIN) {
      close(describe_error(errno));
    }
    return false;
  }
  read_size_ += size;
  input_timer_.record_read(arrival_time, has_backlog, loop_.get_now());
  const ByteView data(buffers.received.data(), size);
  const std::size_t previous_input_size = input_.size();
  has_input_ended_ = size == 0;
  if (!is_accepted_ || size == 0 || is_established()) {
    process_input(data);
  } else if (has_backlog && !is_handshake_answered_ && poll_socket(POLLRDHUP)) {
    // A client that has left gets no public-key operation.
    handle_input_end();
  } else {
    start_handshake_step(data);
  }
  const bool is_full = static_cast<std::size_t>(size) == max_size;
  if (is_full || has_backlog) {
    loop_.skip_deferral();
  }
  // Small TLS records and those without data cost far more per byte.
  return is_full && input_.size() >= previous_input_size + max_size / 2;
}

void Stream::Connection::start_handshake_step(ByteView ciphertext) {
  // Charging in advance also bounds the queue of steps.
  tls_memory_size_ =
      std::max(tls_->get_memory_size(), TlsSession::kMaxHandshakeMemorySize) + ciphertext.size();
  handshake_step_ = std::make_shared<HandshakeStep>(
      HandshakeStep{.session = tls_,
                    .input = Bytes(ciphertext),
                    .mailbox = loop_.get_mailbox(),
                    .handle_completion = [weak_self = weak_from_this()] {
                      if (const auto self = weak_self.lock(); self && self->handshake_step_) {
                        self->finish_handshake_step();
                      }
                    }});
  submit_handshake_step(handshake_step_,
                        pool_entry_ ? pool_entry_->get_source_connection_count() : 1);
  update_pool_entry();
}

void Stream::Connection::finish_handshake_step() {
  const std::shared_ptr<HandshakeStep> step = std::move(handshake_step_);
  input_timer_.record_handshake_step(loop_.get_now());
  if (!step->output.empty()) {
    is_handshake_answered_ = true;
    acquire_buffer(output_.get_ciphertext());
    output_.get_ciphertext() += step->output;
  }
  update_watcher();
  if (!tls_->is_established() || state_ != State::kOpening || output_.get_appended_size() != 0) {
    write_task_.schedule();
  }
  process_input(step->input);
}

void Stream::Connection::process_input(ByteView data) {
  if (state_ == State::kLingering) {
    data = {};
  } else if (tls_ && !has_input_ended_ && (!is_accepted_ || tls_->is_established())) {
    data = decrypt_input(data);
    has_input_ended_ = tls_->has_received_close_notify();
    // A ticket leaves together with the reply to a request that came with the handshake.
    const bool is_ticket_held =
        is_accepted_ && state_ == State::kOpening && !data.empty() && tls_->is_version_1_3();
    if (!is_ticket_held && (!output_.get_ciphertext().empty() || state_ != State::kOpen)) {
      write_task_.schedule();
    }
  }
  if (tls_ && !tls_->get_error().empty()) {
    // The alert tells the peer why; it is lost if the socket's buffer is full.
    const Bytes& alert = output_.get_ciphertext();
    if (!is_write_blocked_) {
      send(socket_.get_descriptor(), alert.data(), alert.size(), MSG_NOSIGNAL);
    }
    close(tls_->get_error());
    return;
  }
  if (tls_answer_size_ > kMaxTlsAnswerSize) {
    close("TLS: the peer does not read the answers to its KeyUpdate messages");
    return;
  }
  report_open();
  if (has_input_ended_) {
    report_peer_shutdown();
  }
  deliver_input(data);
  if (has_input_ended_) {
    handle_input_end();
  }
  update_pool_entry();
}

ByteView Stream::Connection::decrypt_input(ByteView ciphertext) {
  ReadBuffers& buffers = get_read_buffers();
  const bool is_open = state_ != State::kOpening;
  const bool had_partial_record = is_open && tls_->has_partial_record();
  const std::size_t output_size = output_.get_ciphertext().size();
  const ByteView plaintext(buffers.decrypted.data(), tls_->decrypt(ciphertext, buffers.decrypted));
  if (!had_partial_record || !plaintext.empty()) {
    record_wait_time_ = loop_.get_now();
  }
  tls_answer_size_ = is_open && output_size != 0
                         ? tls_answer_size_ + output_.get_ciphertext().size() - output_size
                         : 0;
  return plaintext;
}

void Stream::Connection::report_open() {
  if (state_ == State::kOpening && is_established()) {
    state_ = State::kOpen;
    update_watcher();
    handler_->handle_open();
  }
}

void Stream::Connection::deliver_input(ByteView data) {
  if (state_ != State::kOpen || data.empty()) {
    return;
  }
  input_timer_.record_delivery();
  if (input_.empty()) {
    input_ = data;
  } else {
    stored_input_.erase(0, stored_input_.size() - input_.size());
    input_ = stored_input_.append(data);
  }
  const bool is_borrowed = input_.data() == data.data();
  if (is_delivering()) {
    handler_->handle_input();
  }
  if (input_.empty() || state_ != State::kOpen) {
    input_ = {};
    release_buffer(stored_input_);
  } else if (is_borrowed) {
    input_ = stored_input_.assign(input_);
  }
}

void Stream::Connection::handle_input_end() {
  if (state_ == State::kLingering) {
    close({});
  } else if (state_ != State::kClosed && !is_established()) {
    close("the connection ended during the TLS handshake");
  } else {
    update_watcher();
    report_input_end();
  }
}

void Stream::Connection::report_input_end() {
  if (has_input_ended_ && is_delivering() && !std::exchange(is_input_end_reported_, true)) {
    handler_->handle_input_end();
  }
}

void Stream::Connection::notify_handler() {
  report_open();
  if (is_delivering() && !input_.empty()) {
    handler_->handle_input();
  }
  if (input_.empty()) {
    release_buffer(stored_input_);
  }
  report_input_end();
  // A new client has usually sent already, and a deferring loop would read it one wakeup later.
  if (std::exchange(is_first_read_due_, false) && is_reading()) {
    read_message();
  }
  update_pool_entry();
}

}  // namespace tallytree::net
