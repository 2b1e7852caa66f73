// Private to Stream. stream_input.cpp defines the receiving path, stream_connection.cpp the rest.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/net/detached_output.h"
#include "io/net/handshake_pool.h"
#include "io/net/output_queue.h"
#include "io/net/stream.h"
#include "io/net/tls_session.h"

namespace tallytree::net {

// The state of a Stream. Each entry from the event loop holds a reference, so the handler can
// destroy the Stream in a callback; `handler_` is null from then on.
class Stream::Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(EventLoop& loop, const TlsContext* tls, const std::string& server_host,
             const TlsTicket& ticket, Urgency urgency, StreamHandler& handler);

 private:
  friend class Stream;

  enum class State : std::uint8_t {
    // Connecting, or in the TLS handshake.
    kOpening,
    kOpen,
    // After close_after_output: writing the last output, then waiting for the peer to close.
    kFinishing,
    kLingering,
    kClosed,
  };

  void connect(const ConnectOptions& options);
  void finish_connecting(Socket socket, const std::string& error);
  void attach_socket(Socket socket);
  // May evict this connection, so the caller must expect State::kClosed.
  void update_pool_entry();
  void apply_liveness_timeout();
  [[nodiscard]] bool is_reading() const {
    return socket_.is_open() && !has_input_ended_ && !handshake_step_ && !is_reading_stopped_ &&
           (!is_paused_ || state_ != State::kOpen);
  }
  [[nodiscard]] bool is_delivering() const { return state_ == State::kOpen && !is_paused_; }
  [[nodiscard]] bool is_established() const {
    return socket_.is_open() && !handshake_step_ && (!tls_ || tls_->is_established());
  }
  [[nodiscard]] const TlsSession* get_established_session() const {
    return is_established() ? tls_.get() : nullptr;
  }

  void update_watcher();
  // Returns whether a poll(2) event in the mask `event` is set now.
  [[nodiscard]] bool poll_socket(std::int16_t event) const;
  // Returns the result of the ioctl `request`, such as SIOCINQ, or 0 after a failure.
  [[nodiscard]] std::size_t get_queue_size(unsigned request) const;
  // Reports a FIN or a close_notify that has arrived, even behind unread input. The caller must
  // expect State::kClosed.
  void detect_peer_shutdown();
  void handle_events(std::uint32_t events);
  // Reads once, and again only while the handler waits for the rest of a large message. A backlog
  // on one connection then delays neither the others nor timers, and after a pause each peer still
  // delivers a message before a timeout can conclude that it is silent.
  void read_message();
  // Returns whether the socket may hold more input, and the read was mostly application data.
  bool read_input();
  void start_handshake_step(ByteView ciphertext);
  void finish_handshake_step();
  // `data` is what the socket has returned.
  void process_input(ByteView data);
  // Returns the plaintext, which is valid until the next read.
  ByteView decrypt_input(ByteView ciphertext);
  void report_open();
  // Offers the stored input followed by `data` to the handler, and stores what remains.
  void deliver_input(ByteView data);
  void handle_input_end();
  void report_input_end();
  // The handler may close the stream, so the caller must expect State::kClosed.
  void report_peer_shutdown();
  // Makes the callbacks that are due without a socket event.
  void notify_handler();
  void write_output();
  void close(const std::string& error);
  void release_resources();
  // After a close, the kernel would keep the output of a peer that does not read for minutes.
  void discard_unsent_output();
  void enable_reset_on_close();

  EventLoop& loop_;
  StreamHandler* handler_;
  bool is_accepted_;
  bool is_first_read_due_;
  State state_ = State::kOpening;
  bool is_paused_ = false;
  bool is_reading_stopped_ = false;
  bool is_read_size_shared_ = false;
  bool has_input_ended_ = false;
  bool is_input_end_reported_ = false;
  bool is_peer_shutdown_reported_ = false;
  // Unlike TlsSession::has_sent_handshake, this is valid during a step.
  bool is_handshake_answered_ = false;
  bool is_write_blocked_ = false;
  bool has_write_notification_ = true;
  Duration liveness_timeout_{};
  // When the stream began to wait for its partial TLS record, if it has one.
  TimePoint record_wait_time_;
  std::uint64_t consumed_size_ = 0;
  // The total bytes read from the socket, and the total that detect_peer_shutdown has examined.
  std::uint64_t read_size_ = 0;
  std::uint64_t examined_size_ = 0;
  // The ciphertext that answers the peer's TLS messages, since the output was last empty.
  std::size_t tls_answer_size_ = 0;
  // The appended size at the last Stream::guard_output.
  std::uint64_t guarded_size_ = 0;
  // A suffix of `stored_input_`, or during handle_input possibly of the thread's ReadBuffers.
  ByteView input_;
  Bytes stored_input_;
  InputTimer input_timer_;
  OutputQueue output_;
  // Belongs to another thread while `handshake_step_` is set, and possibly after a close.
  std::shared_ptr<TlsSession> tls_;
  std::shared_ptr<DetachedOutput> detached_output_;
  std::shared_ptr<HandshakeStep> handshake_step_;
  std::unique_ptr<Connector> connector_;
  std::optional<UnauthenticatedPool::Entry> pool_entry_;
  std::size_t handler_memory_size_ = 0;
  std::size_t tls_memory_size_ = 0;
  Socket socket_;
  Watcher watcher_;
  DeferredTask notify_task_;
  DeferredTask write_task_;
  Timer linger_timer_;
};

}  // namespace tallytree::net
