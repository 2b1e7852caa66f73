#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "auth/token_store.h"
#include "net/stream.h"
#include "pipeline/client_server.h"
#include "pipeline/delivery_reporter.h"
#include "pipeline/operation_order.h"
#include "pipeline/reply_queue.h"

namespace tallytree {

// The protocol-independent part of a client connection: reply order, flow control, delivery
// reports and timeouts. A subclass parses requests and adds one reply for each. Owned by
// ClientServer. Not thread-safe.
class ClientConnection : private net::StreamHandler {
 public:
  explicit ClientConnection(AcceptedConnection accepted);

  // Has no effect after finish.
  void add_reply(Bytes reply);
  // Holds the claim while an earlier operation is pending. Otherwise its reply would wait for the
  // operation's reply, and a read would wait for the claim's delivery report.
  void submit_claim(std::string_view sale, std::string_view key, Quantity quantity,
                    const ClaimEncoding& encoding);
  // Holds the operation while an earlier creation or control of its sale is pending.
  void submit_operation(Operation operation, OperationEncoder encoder);
  // Parses no further request until `operation` completes. For a reply that can be large.
  void submit_exclusive_operation(Operation operation, OperationEncoder encoder);
  // Discards further input, and closes the connection once the queued replies are written.
  void finish();

  [[nodiscard]] ConnectionId get_id() const { return id_; }
  // Returns the last token that the client presented successfully, or nullptr.
  [[nodiscard]] const Credential* get_credential() const { return credential_.get(); }
  // Returns false, with no change, if `token` is not in `tokens`.
  bool authenticate(const TokenStore& tokens, std::string_view token);

 protected:
  struct ParseProgress {
    std::size_t consumed_size = 0;
    bool is_request_complete = false;
  };

  // Handles at most one request. `input` is not empty and starts at the first unconsumed byte.
  virtual ParseProgress parse_request(ByteView input) = 0;
  // Returns the reply for a connection above ClientLimits::max_connection_count.
  [[nodiscard]] virtual Bytes encode_refusal() const = 0;
  // Returns what to write after the last reply of a finished connection.
  [[nodiscard]] virtual Bytes encode_last_bytes() const { return {}; }
  // May edit the last reply of a finished connection, which starts at `output[begin_index]`.
  virtual void mark_last_reply(Bytes& /*output*/, std::size_t /*begin_index*/) const {}
  // Returns true if the connection ends when its token is revoked.
  [[nodiscard]] virtual bool is_bound_to_token() const = 0;
  // Returns true if the connection waits for events, and so has no idle timeout.
  [[nodiscard]] virtual bool is_subscribed() const = 0;

  // Calls finish, after the pending exclusive operation if there is one, unless is_subscribed.
  void finish_unless_subscribed();
  // For handle_input_end: treats the client as gone, and writes no further seat.
  void abandon_replies();
  // For handle_input_end: holds queued claims' replies if the client has closed both directions.
  // To find out, writes `reply_prefix`, with which the next reply must start, and waits for the
  // client's kernel to acknowledge it or to reset the connection.
  void probe_client(ByteView reply_prefix);
  // Makes the kernel detect a client that vanishes while it waits for events.
  void enable_liveness_check();
  [[nodiscard]] net::EventLoop& get_loop() const { return server_.get_loop(); }

 private:
  friend class ClientServer;

  struct HeldClaim {
    ReplyId id;
    Quantity quantity;
    std::uint8_t sale_size;
    std::uint8_t key_size;
  };

  void handle_input() override;
  void handle_write() override;
  void handle_close(const std::string& error) override;

  // Returns false if the claim's reply is no longer pending.
  bool complete_claim(ReplyId id, const ClaimResult& result);
  void complete_operation(ReplyId id, const OperationResult& result);
  void record_claim_result(ReplyQueue::Reply& reply, const ClaimResult& result);

  void process_replies();
  void start_hold_timeout(ReplyId id);
  void release_held_claims();
  void expire_held_requests();
  // The caller must append at least one byte.
  [[nodiscard]] Bytes& get_output();
  void write_replies();
  void check_probe();
  void check_timeouts();
  void release_memory();
  void update_buffered_size();
  void begin_drain();
  void discard_replies();
  // Closes the socket at once and reports every delivery whose outcome is known.
  void close();

  [[nodiscard]] bool can_accept_request() const;
  [[nodiscard]] bool is_idle_for(Duration duration) const;
  [[nodiscard]] RequestToken create_token(ReplyId id) const {
    return (RequestToken{id_} << 32U) | id;
  }

  ClientServer& server_;
  ConnectionId id_;
  int descriptor_;
  // Empty once the connection is closed.
  std::optional<net::Stream> stream_;
  std::shared_ptr<const Credential> credential_;

  ReplyQueue replies_;
  DeliveryReporter deliveries_;
  RingQueue<HeldClaim> held_claims_;
  ByteQueue held_claim_bytes_;
  OperationOrder operation_order_{replies_};
  std::optional<ReplyId> exclusive_operation_id_;

  // This connection's share of ClientServer::buffered_size_.
  std::size_t buffered_size_ = 0;
  bool is_paused_ = false;
  bool is_finish_deferred_ = false;
  bool is_finishing_ = false;
  bool is_output_ended_ = false;
  // The size of the prefix of the next reply that was written as a probe.
  std::size_t probe_size_ = 0;
  // kNever unless a probe is unanswered.
  TimePoint probe_deadline_ = kNever;
  // The last complete request or write.
  TimePoint activity_time_;
  // Each is kNever unless the connection waits for the client.
  TimePoint input_stall_time_ = kNever;
  TimePoint output_stall_time_ = kNever;

  net::DeferredTask reply_task_;
  net::Timer hold_timer_;
  net::Timer probe_timer_;
};

}  // namespace tallytree
