#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "io/net/stream.h"
#include "server/auth/token_store.h"
#include "server/pipeline/client_server.h"
#include "server/pipeline/connection_activity.h"
#include "server/pipeline/connection_memory.h"
#include "server/pipeline/reply_queue.h"
#include "server/pipeline/reply_sender.h"
#include "server/pipeline/request_dispatcher.h"

namespace tallytree {

// The protocol-independent part of a client connection: flow control and closing. A subclass parses
// requests and adds one reply for each. RequestDispatcher fills the ReplyQueue, and ReplySender
// empties it. Owned by ClientServer. Not thread-safe.
class ClientConnection : private net::StreamHandler {
 public:
  explicit ClientConnection(AcceptedConnection accepted);

  // Has no effect after finish.
  void add_reply(Bytes reply);
  // For a reply that costs far more to write than its request to parse. The connection writes and
  // parses nothing before its turn in the ParseBudget, so that claims pass a burst of such replies.
  void add_large_reply(Bytes reply);
  // For a request that needs no token: stops counting the replies that the client has received
  // towards ClientLimits::max_unauthenticated_reply_size.
  void uncharge_delivered_replies();
  // Applies to the following requests.
  void set_client_timeout(ClientTimeout timeout) { dispatcher_.set_client_timeout(timeout); }
  // See RequestDispatcher::try_repeat_refusal.
  [[nodiscard]] bool try_repeat_refusal(const KeyBatch& batch, const BatchEncoding& encoding,
                                        std::uint32_t count) {
    return dispatcher_.try_repeat_refusal(batch, encoding, count);
  }
  // RequestOrder states when these two defer a request. This one returns false if
  // try_repeat_refusal has answered `batch` instead.
  bool submit_batch(const KeyBatch& batch, const BatchEncoding& encoding) {
    is_batch_parsed_ = true;
    has_sent_claim_ |= batch.action == KeyAction::kClaim;
    has_sent_confirmation_ |= batch.action == KeyAction::kConfirm;
    if (try_repeat_refusal(batch, encoding, 1)) {
      return false;
    }
    dispatcher_.submit_batch(batch, encoding);
    return true;
  }
  void submit_operation(Operation operation, OperationEncoder encoder);
  // Parses no further request until `operation` completes. For a reply that can be large.
  void submit_exclusive_operation(Operation operation, OperationEncoder encoder);
  // Delays the replies that are added later until `operation` completes. Unless `is_success`
  // accepts its result, the connection closes without them.
  void submit_precondition(Operation operation, bool (*is_success)(const OperationResult&));
  // Discards further input, and closes the connection once the queued replies are written.
  void close_after_replies();

  // Returns true if the socket has not accepted all output that has left the reply queue.
  [[nodiscard]] bool has_unwritten_output() const {
    return stream_ && stream_->get_unwritten_size() != 0;
  }
  [[nodiscard]] bool has_pending_operation() const { return dispatcher_.has_pending_operation(); }
  [[nodiscard]] ConnectionId get_id() const { return id_; }
  [[nodiscard]] bool is_port_shared() const { return sharing_ == net::PortSharing::kShared; }
  // Returns the last token that the client presented successfully, or nullptr.
  [[nodiscard]] const Credential* get_credential() const { return credential_.get(); }
  // Returns true if `token` is that of get_credential, and is not revoked.
  [[nodiscard]] bool has_presented_token(std::string_view token) const {
    return credential_ != nullptr && !credential_->is_revoked() &&
           credential_->matches_token(token);
  }
  // Returns false, with no change, if `token` is not in `tokens`. At the connection limit, also
  // returns false, after it has added the refusal and called finish.
  bool authenticate_token(const TokenStore& tokens, std::string_view token);
  // For each request with a valid customer token. At the connection limit, returns false like
  // authenticate_token. May close the connections of any customer, except this one.
  bool authenticate_customer(const std::string& tag);
  [[nodiscard]] const ClientPort& get_port() const { return *context_.port; }

 protected:
  struct ParseProgress {
    std::size_t consumed_size = 0;
    bool is_request_complete = false;
  };

  // Handles at most one request. `input` is not empty and starts at the first unconsumed byte.
  virtual ParseProgress parse_request(ByteView input) = 0;
  // Frees what large requests have left in the parser. Returns the size of what it must keep of a
  // partial request.
  virtual std::size_t release_parser_memory() = 0;
  // Returns the `overloaded` reply with which the server ends a connection.
  [[nodiscard]] virtual Bytes encode_refusal(std::string_view detail) const = 0;
  // Returns what to write after the last reply of a finished connection.
  [[nodiscard]] virtual Bytes encode_last_bytes() const { return {}; }
  // May edit the last reply of a finished connection, which starts at `output[begin_index]`.
  virtual void mark_last_reply(Bytes& /*output*/, std::size_t /*begin_index*/) const {}
  // Returns true if the connection ends when its token is revoked.
  [[nodiscard]] virtual bool is_bound_to_token() const = 0;
  // Returns true if the connection waits for events, and so has no idle timeout.
  [[nodiscard]] virtual bool is_subscribed() const = 0;
  // Returns the number of channels, if the protocol allows more than one.
  [[nodiscard]] virtual std::size_t get_channel_count() const { return 0; }
  // Returns true if the client learns of a close in time only from mark_last_reply.
  [[nodiscard]] virtual bool needs_last_reply() const { return false; }
  // Runs while the client has closed its sending direction and a claim's reply is unwritten. Must
  // call abandon_replies or probe_client.
  virtual void withhold_seats() = 0;

  // Calls finish, after the pending exclusive operation if there is one, unless is_subscribed.
  void close_unless_subscribed();
  // Treats the client as gone, and writes no further seat.
  void abandon_replies();
  // Returns true if the client has closed its sending direction, and probe_client has not run.
  [[nodiscard]] bool is_probe_due() const { return is_client_shut_down_ && !sender_.has_probed(); }
  // Has no effect unless is_probe_due. Parses no request meanwhile. See ReplySender::probe_client.
  void probe_client(ByteView reply_prefix);
  [[nodiscard]] bool is_reply_partly_sent() const { return replies_.is_head_partly_sent(); }
  // See ReplyQueue::begin_tagging.
  void begin_tagging(ReplyQueue::TagEncoder encoder) { replies_.begin_tagging(encoder); }
  [[nodiscard]] bool is_tagging() const { return replies_.is_tagging(); }
  // Makes the kernel detect a client that vanishes while it waits for events.
  void enable_liveness_check();
  [[nodiscard]] net::EventLoop& get_loop() const { return context_.loop; }

 private:
  friend class ClientServer;

  void handle_open() override { is_open_ = true; }
  void handle_input() override;
  void handle_peer_shutdown() override;
  void handle_write() override;
  void handle_close(const std::string& error) override;

  [[nodiscard]] bool is_anonymous() const { return credential_ == nullptr && !customer_entry_; }
  void refuse_connection();
  [[nodiscard]] bool can_accept_request() const;
  [[nodiscard]] bool has_reply_capacity() const;
  // Finishes the connection if the LoadShedder selects it.
  void shed_late_input();
  void report_departure();
  // May close the connection.
  void check_client_shutdown();
  void process_replies();
  // May close connections of customers, including this one.
  void update_buffered_size();

  // For ClientServer.
  void check_timeouts();
  void check_revocation();
  void release_memory();
  void begin_drain();
  // Closes the socket at once and reports every delivery whose outcome is known.
  void close();

  [[nodiscard]] bool is_idle_for(Duration duration) const;

  ClientServer& server_;
  ClientContext& context_;
  ConnectionId id_;
  net::PortSharing sharing_;
  // Empty once the connection is closed.
  std::optional<net::Stream> stream_;
  std::shared_ptr<const Credential> credential_;
  // Set while the connection is open, and has presented customer tokens and no other.
  std::optional<net::UnauthenticatedPool::Entry> customer_entry_;

  // Runs process_replies.
  net::DeferredTask reply_task_;
  ReplyQueue replies_;
  RequestDispatcher dispatcher_;
  ReplySender sender_;
  ConnectionActivity activity_;
  ParseBudget::Waiter parse_waiter_{reply_task_};

  // Reset by process_replies once the operation is complete.
  std::optional<ReplyId> exclusive_operation_id_;
  // kNever while credential_ is valid.
  TimePoint authentication_deadline_;
  // The total before the first valid token.
  std::size_t unauthenticated_reply_size_ = 0;
  // The last result of release_parser_memory.
  std::size_t parser_size_ = 0;
  // This connection's share of ClientServer::memory_.
  ConnectionMemory memory_;
  // See LoadShedder::Client.
  bool has_unknown_wait_;
  // Set once the TLS handshake, if any, is complete.
  bool is_open_ = false;
  // Whether the request that is being parsed has called submit_batch.
  bool is_batch_parsed_ = false;
  bool has_sent_claim_ = false;
  bool has_sent_confirmation_ = false;
  // Set while the connection has sent a confirmation and no claim. A saturated gateway reads such a
  // connection before others and does not shed it, because its holds would expire.
  bool is_preferred_ = false;
  bool is_client_shut_down_ = false;
  bool is_paused_ = false;
  // Set from add_large_reply until parse_waiter_ has had its turn.
  bool is_output_deferred_ = false;
  // Set during a drain, while the connection waits for the request whose reply announces the close.
  bool is_last_request_awaited_ = false;
  bool is_finish_deferred_ = false;
  bool is_finishing_ = false;
  bool is_output_ended_ = false;
};

}  // namespace tallytree
