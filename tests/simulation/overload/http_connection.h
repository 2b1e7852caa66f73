#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "simulation/checker.h"
#include "simulation/overload/http_codec.h"
#include "simulation/overload/server_host.h"

namespace tallytree::simulation {

// One claim, confirmation or release, over all its attempts.
struct ClientRequest {
  // Returns true if the request has no final answer, or none yet.
  [[nodiscard]] bool has_failed() const {
    return status == Status::kOverloaded || status == Status::kUnavailable;
  }

  Claim claim;
  KeyAction action = KeyAction::kClaim;
  bool is_quiet = false;
  std::uint8_t attempt_count = 0;
  std::uint8_t refusal_count = 0;
  // That of the last attempt; kUnavailable after a timeout.
  Status status = Status::kUnavailable;
  // That of a granted claim's hold, or the one that a confirmation names.
  WallTime expires_at = 0;
  TrueTime start_time{};
  // Of the final answer, or of the last failure.
  TrueTime end_time = TrueTime::max();
};

// A client's pipelined connection to a gateway. It passes every attempt to the Checker, and every
// reply that the gateway writes, also after the client has left.
class HttpConnection final : public SocketPeer,
                             public std::enable_shared_from_this<HttpConnection> {
 public:
  struct Completion {
    ClientRequest* request;
    // Empty after a timeout.
    std::optional<KeyReply> reply;
  };
  // Gets the attempts that end together.
  using CompletionHandler = std::function<void(const std::vector<Completion>&)>;

  // The references must outlive the scheduler's last run.
  HttpConnection(Context& context, Checker& checker, const OverloadPlan& plan, ServerHost& gateway,
                 const CompletionHandler& handle_completions);

  [[nodiscard]] bool is_open() const { return close_time_ == TrueTime::max(); }
  [[nodiscard]] TrueTime get_close_time() const { return close_time_; }
  // Must precede the other calls. A connection with `is_single_use` closes after its replies.
  void connect_socket(bool is_single_use);
  // Returns true if no other request waits for write_requests.
  bool queue_request(ClientRequest& request);
  void write_requests();

  void handle_output(ByteView data, TrueTime arrival_time) override;
  void handle_close() override;

 private:
  struct Attempt {
    ClientRequest* request;
    // For a confirmation or release, only `start` is set.
    StartedClaim started;
  };
  struct HttpRequest {
    TrueTime write_time{};
    std::vector<Attempt> attempts;
  };

  void write_request(std::span<ClientRequest* const> requests);
  void check_reply(const Attempt& attempt, const KeyReply& reply);
  void receive_replies(const std::vector<std::vector<KeyReply>>& responses);
  void schedule_timeout();
  // Completes the unanswered attempts with `reply`.
  void close_connection(const std::optional<KeyReply>& reply = std::nullopt);

  Context& context_;
  Checker& checker_;
  const OverloadPlan& plan_;
  ServerHost& gateway_;
  const CompletionHandler& handle_completions_;
  // Null once the gateway has closed it.
  Kernel::SocketPointer socket_;
  std::vector<ClientRequest*> queued_requests_;
  // The first written_count_ have a reply that is on its way, or that found the client gone.
  std::deque<HttpRequest> requests_;
  std::size_t written_count_ = 0;
  // The part of a response that the gateway has written.
  Bytes output_;
  TrueTime close_time_ = TrueTime::max();
  bool is_single_use_ = false;
  bool is_timeout_scheduled_ = false;
};

}  // namespace tallytree::simulation
