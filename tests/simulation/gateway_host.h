#pragma once

#include <array>
#include <boost/container/deque.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "protocol/gateway/gateway.h"
#include "simulation/checker.h"
#include "simulation/node_host.h"

namespace tallytree::simulation {

// The state of one claim's connection that both the client and the gateway see.
struct ClientConnection {
  // Set by the client. No reply is written afterwards.
  bool is_closed = false;
  // Set by the gateway before the callback: the reply's retry_after_ms.
  Duration retry_after{};
  // Set by the gateway for a batch: whether one of its claims is granted.
  bool has_grant = false;
};

[[nodiscard]] inline KeyAction get_key_action(const ChangeHold& change) {
  return change.action == HoldAction::kConfirm ? KeyAction::kConfirm : KeyAction::kRelease;
}

// A gateway together with the client connections that the HTTP and RESP servers would hold. Passes
// every request and completion to the Checker, and checks that each completes once and in time.
class GatewayHost : public NodeHost, public ClientHandler {
 public:
  // Gets kUnavailable if the gateway fails, and nullopt if the client left before the reply.
  using ClaimCallback = std::function<void(std::optional<Status>)>;
  using OperationCallback = std::function<void(const OperationResult&)>;

  static constexpr Duration kRequestTimeout = 2s;

  GatewayHost(Context& context, const TreeConfig& config, Checker& checker);

  [[nodiscard]] bool accepts_requests() const { return is_running() && !is_draining(); }
  // Precondition: accepts_requests(). A callback may run inside the call and must not submit.
  void submit_claim(const Claim& claim, ClaimCallback callback,
                    std::shared_ptr<ClientConnection> connection = nullptr);
  void submit_operation(const Operation& operation, OperationCallback callback);
  // Bypasses the Checker, and may take operation.max_wait longer.
  void read_changes(const ReadChanges& operation, OperationCallback callback);
  // Sends the requests that `submit_requests` submits as one batch, on one connection. They must
  // have the same sale and KeyAction.
  void submit_as_batch(const std::function<void()>& submit_requests);

  // From now on, every process of the gateway reports to `handler` instead of this object and the
  // Checker. Precondition: is_idle().
  void replace_client_handler(std::shared_ptr<ClientHandler> handler);
  // For the requests of that handler. Does nothing unless the gateway runs.
  void call_port(const std::function<void(ClientPort&, TimePoint now)>& call);

  // Answers every pending request with kUnavailable, as the timeout of its batch would.
  void expire_pending_requests() { expire_requests(get_first_pending_token(), last_token_); }

  // While true, clients leave and stall as the scenario says.
  void set_client_faults(bool has_client_faults) { has_client_faults_ = has_client_faults; }
  // If true, a request that starts from now on must not fail, except by overload in that mode.
  void set_availability_required(bool is_required);
  void set_throttling(bool is_throttling) { is_throttling_ = is_throttling; }
  // Until this call, the gateway subscribes to the grants only now and then.
  void require_grants() { requires_grants_ = true; }
  [[nodiscard]] const GrantTable* find_grants() const { return port_->find_grants(); }
  // Throws Violation if a pending request is past its deadline.
  void check_deadlines() const;

  // Returns true if no request and no write is pending.
  [[nodiscard]] bool is_idle() const override;
  [[nodiscard]] bool has_alarm_fired(const std::string& sale) const;
  [[nodiscard]] SeatCount get_offered_position(const std::string& sale) const;
  // Returns the longest latency of a completed claim.
  [[nodiscard]] Duration get_max_claim_latency() const { return max_claim_latency_; }

  void complete_claim(RequestToken token, const ClaimResult& result) override;
  void complete_claims(RequestToken token, ElementMask elements,
                       std::span<const ClaimResult> results) override;
  [[nodiscard]] bool is_claim_awaited(RequestToken token) const override;
  void complete_operation(RequestToken token, const OperationResult& result) override;
  void handle_sale_change(const SaleRecord& record) override;
  [[nodiscard]] bool needs_grants() const override;
  [[nodiscard]] bool is_throttling_clients() const override { return is_throttling_; }
  void handle_grant_update() override;

 private:
  struct StartedOperation {
    Step start = 0;
    Operation operation;
    OperationCallback callback;
    // Of all groups for a change of a sale, of the root for one of a tour, and otherwise 0.
    std::uint64_t start_term_sum = 0;
  };
  struct OpenBatch {
    KeyAction action = KeyAction::kClaim;
    // The elements refer to these.
    std::set<std::string, std::less<>> sales;
    std::deque<std::string> keys;
    std::vector<BatchElement> elements;
    std::shared_ptr<ClientConnection> connection = std::make_shared<ClientConnection>();
  };
  // Has either `claim_callback` or `operation`.
  struct Request {
    TimePoint start_time;  // In active time.
    StartedClaim claim;
    ClaimCallback claim_callback;
    std::shared_ptr<ClientConnection> connection;  // May be null.
    std::unique_ptr<StartedOperation> operation;
    // 0 unless this is a claim in a run with a tour.
    std::uint64_t start_term_sum = 0;
  };

  [[nodiscard]] std::unique_ptr<ProtocolNode> create_node() override;
  [[nodiscard]] SharedSegment map_shared_memory(std::uint64_t id, std::size_t size) override;
  void handle_exit(bool is_drained) override;

  [[nodiscard]] RequestToken get_first_pending_token() const {
    return last_token_ + 1 - pending_requests_.size();
  }
  // Returns the index in pending_requests_. Throws Violation if the request has completed.
  [[nodiscard]] std::size_t get_request_index(RequestToken token) const;
  [[nodiscard]] Request take_request(RequestToken token, Status status);
  void submit_element(KeyAction action, BatchElement element);
  // Answers the pending ones of these requests with kUnavailable, like the timeout of a batch.
  void expire_requests(RequestToken first_token, RequestToken last_token);
  void finish_write(RequestToken token, const Delivery& delivery);

  Checker& checker_;
  Gateway* port_ = nullptr;  // Owned by NodeHost.
  std::shared_ptr<ClientHandler> replacement_handler_;
  // The last one is the current process. The Checker points to them.
  std::deque<GatewayProcess> processes_;
  RequestToken last_token_ = 0;
  // Their tokens count down from the highest one.
  std::map<RequestToken, OperationCallback> change_reads_;
  RequestToken next_change_token_ = UINT64_MAX;
  std::optional<OpenBatch> open_batch_;
  // One element for each token from the oldest pending one to last_token_.
  boost::container::deque<std::optional<Request>, void,
                          boost::container::deque_options_t<boost::container::block_size<32>>>
      pending_requests_;
  boost::unordered_flat_map<RequestToken, Request> pending_writes_;
  // Answered by expire_requests, and not yet completed by the gateway.
  std::set<RequestToken> expired_tokens_;
  // The Statistics counter of each Status of a claim, once it has occurred.
  std::array<std::uint64_t*, UINT8_MAX + 1> status_counters_{};
  std::map<std::string, SaleRecord> records_;
  // The gateway increments its own count just before it answers a claim from a filter.
  std::uint64_t filtered_claim_count_ = 0;
  bool has_client_faults_ = true;
  bool requires_grants_ = false;
  bool is_throttling_ = false;
  // Requests after this one must not fail.
  std::optional<RequestToken> last_fallible_token_;
  Duration max_claim_latency_{};
};

}  // namespace tallytree::simulation
