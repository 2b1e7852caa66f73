#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "io/net/connector.h"
#include "io/net/event_loop.h"
#include "io/net/input_timer.h"
#include "io/net/output_queue.h"
#include "io/net/retransmission_state.h"
#include "io/net/socket.h"
#include "io/net/tls_context.h"
#include "io/net/unauthenticated_pool.h"

namespace tallytree::net {

class DetachedOutput;

// Callbacks run only from the event loop, never inside a Stream method. Any of them may destroy
// the stream.
class StreamHandler {
 public:
  virtual ~StreamHandler() = default;

  // The TCP connection, and the TLS handshake if any, are complete. Output may be appended earlier.
  virtual void handle_open() {}
  // Stream::get_input has grown, or is not empty after resume_reading.
  virtual void handle_input() = 0;
  // The peer has closed its sending direction, and all earlier input has been offered to
  // handle_input. Writing is still possible; the stream stays open until the handler closes it.
  virtual void handle_input_end() = 0;
  // The peer has closed its sending direction, possibly behind unread input. Runs once, also while
  // reading is paused and after close_after_output, and before handle_input_end.
  virtual void handle_peer_shutdown() {}
  // Stream::get_written_size has grown. BatchHooks run again afterwards.
  virtual void handle_write() {}
  // The last callback. `error` describes a reset or another failure, and is empty after
  // close_after_output. get_written_size is final.
  virtual void handle_close(const std::string& error) = 0;
};

// A buffered TCP connection, with TLS if `tls` is not null. `tls` is used only during
// construction. Has no idle timeout and no limit on either buffer: the handler enforces both. The
// destructor closes the connection at once and discards unwritten output. Not thread-safe.
class Stream {
 public:
  // An upper bound for an idle plaintext stream together with its handler.
  static constexpr std::size_t kBaseMemorySize = 4096;

  // The server side of an accepted connection, whose TLS handshake runs on other threads. Until
  // mark_authenticated, `pool` accounts for it unless null, and reports its eviction through
  // handle_close.
  Stream(EventLoop& loop, Socket socket, const TlsContext* tls, StreamHandler& handler,
         UnauthenticatedPool* pool = nullptr);
  // The client side. A failure to connect is reported through handle_close.
  Stream(EventLoop& loop, const ConnectOptions& options, const TlsContext* tls,
         StreamHandler& handler);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream();

  // Returns the unconsumed input. The bytes stay valid, even if consumed, until control returns
  // to the event loop.
  [[nodiscard]] ByteView get_input() const;
  void consume_input(std::size_t size);
  // Has the kernel's information only for a socket from a Listener.
  [[nodiscard]] const InputTimer& get_input_timer() const;
  // Returns the capacity that the unconsumed input and the unwritten output occupy.
  [[nodiscard]] std::size_t get_buffer_size() const;
  // Frees the capacity that consumed input has left behind. Invalidates the results of get_input.
  void release_input_memory();
  // While paused, there is no handle_input and no handle_input_end; a reset is still reported.
  void pause_reading();
  void resume_reading();
  // Like a pause that never ends, and close_after_output discards no input either.
  void stop_reading();
  // Returns whether the stream has waited for the rest of one TLS record since `time`.
  [[nodiscard]] bool is_record_stalled_since(TimePoint time) const;
  // Divides the size of a read by the number of ready descriptors. Many such streams with a backlog
  // then lengthen an iteration, and so delay timers and other input, about as much as one does.
  void share_read_size();
  void set_urgency(Urgency urgency);

  // Returns the buffer to append output to, and schedules a write for the end of the iteration.
  // The caller must not change earlier bytes or keep the reference across callbacks.
  [[nodiscard]] Bytes& get_output();
  // Returns the total bytes appended since construction.
  [[nodiscard]] std::uint64_t get_appended_size() const;
  // Returns the total appended bytes that the kernel has accepted. With TLS it counts complete
  // records only, so in both modes the peer cannot have received a byte beyond this offset.
  [[nodiscard]] std::uint64_t get_written_size() const;
  [[nodiscard]] std::size_t get_unwritten_size() const {
    return get_appended_size() - get_written_size();
  }
  // Returns whether the peer's kernel has yet to acknowledge an appended byte below the write
  // limit.
  [[nodiscard]] bool has_unacknowledged_output() const;
  // Returns the bytes that the kernel has accepted and the peer's kernel has not acknowledged.
  [[nodiscard]] std::size_t get_send_queue_size() const;
  // Returns whether the peer's FIN has arrived. A close_notify ends the input without one.
  [[nodiscard]] bool has_received_fin() const;
  // Returns whether a reset has arrived, even if the loop has not yet caused handle_close.
  [[nodiscard]] bool is_reset() const;
  // Polls the socket directly before each write of the output appended so far, so that a FIN or a
  // close_notify that has arrived causes handle_peer_shutdown first. The loop's events can be
  // arbitrarily old by then.
  void guard_output();
  // Writes nothing beyond the total size `limit`. TLS records that are already encrypted beyond it
  // advance by one byte per write. OutputQueue::kNoWriteLimit ends the limit.
  void set_write_limit(std::uint64_t limit);
  // Stops delivering input, writes the remaining output, closes the sending direction, and calls
  // handle_close once the peer has closed too or after 1 s. Input is discarded meanwhile, because
  // closing with unread input would reset the connection and could destroy the last reply.
  void close_after_output();

  // Returns null unless the stream is open and has a TlsRecordLayer. The sizes above omit what the
  // result writes.
  [[nodiscard]] std::shared_ptr<DetachedOutput> detach_output();
  // Returns whether the kernel has accepted all output, so that a DetachedOutput may write.
  [[nodiscard]] bool is_output_flushed() const;
  // Takes over what a DetachedOutput could not send.
  void append_ciphertext(ByteView ciphertext);

  // Removes the stream from its UnauthenticatedPool.
  void mark_authenticated();
  // Charges the pool for memory that this stream's input has caused outside its own buffers. Call
  // from handle_input.
  void set_handler_memory_size(std::size_t size);

  // Returns the common name of the peer's verified certificate, or an empty string.
  [[nodiscard]] std::string get_peer_name() const;
  // Returns whether the peer's certificate is valid for the DNS name or IP address `host`.
  [[nodiscard]] bool has_peer_host(const std::string& host) const;
  // Returns whether the CAs of `tls` accept the certificate that the peer presented.
  [[nodiscard]] bool is_peer_trusted(const TlsContext& tls) const;
  // On the client side, returns the latest ticket for ConnectOptions::tls_ticket, or null.
  [[nodiscard]] TlsTicket get_tls_ticket() const;
  // Returns "address:port", for logs.
  [[nodiscard]] std::string get_remote_address() const;
  // Fails the connection when the peer's kernel acknowledges nothing for `timeout`, even if idle.
  void set_liveness_timeout(Duration timeout);
  // Precondition: set_liveness_timeout was called.
  [[nodiscard]] RetransmissionState get_retransmission_state() const;
  // Makes the close discard the kernel's output and send a reset.
  void enable_reset_on_close();
  // handle_write is enabled initially. Disabling it saves one pass of BatchHooks per write.
  void set_write_notification(bool is_enabled);

 private:
  class Connection;

  std::shared_ptr<Connection> connection_;
};

}  // namespace tallytree::net
