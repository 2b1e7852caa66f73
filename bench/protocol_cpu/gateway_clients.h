#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "protocol/gateway/gateway.h"
#include "virtual_host.h"

namespace tallytree::bench {

// What the client of a claim does with its seats.
enum class Outcome : std::uint8_t { kKeep, kConfirm, kRelease, kDisconnect };

struct ClaimId {
  std::uint32_t key_number = 0;
  std::uint16_t sale_index = 0;
  Outcome outcome = Outcome::kKeep;
  std::uint8_t quantity = 1;
};

// What the clients of all gateways have requested, or have received.
struct Counts {
  friend bool operator==(const Counts&, const Counts&) = default;

  std::uint64_t claims = 0;
  std::uint64_t confirmations = 0;
  std::uint64_t releases = 0;
  std::uint64_t reads = 0;
};

// Shared by the clients of all gateways.
struct ClientState {
  std::vector<std::string> sale_names;
  std::size_t key_size = 0;
  // Unless 0, the sales are in a tour, and this many customers take turns.
  std::uint32_t customer_count = 0;
  // The time from a grant to its confirmation or release.
  Duration checkout_delay{};
  Counts completed;
  // The sum over the completed reads.
  HoldCounts read_holds;
};

// The clients of one gateway. They queue requests, which the gateway's next step submits.
class GatewayClients final : public ClientHandler {
 public:
  // All three arguments must outlive this object. `host` runs a Gateway.
  GatewayClients(VirtualHost& host, ClientState& state, const TimePoint& now);

  void create_tour();
  void create_sale(const std::string& name, const SaleSettings& settings);
  void queue_claim(ClaimId claim);
  void queue_read(std::size_t sale_index) { reads_.push_back(sale_index); }
  // Queues the confirmations and releases whose checkout_delay has passed.
  void queue_checkouts();
  // Queues the claims whose client has disconnected.
  void queue_retries();
  // Wakes the gateway for the queued requests, unless `is_deferrable` and it is about to wake.
  void write_requests(bool is_deferrable);
  void run_step();

  void complete_claim(RequestToken token, const ClaimResult& result) override;
  void complete_confirmations(RequestToken token, ElementMask elements,
                              std::span<const ClaimResult> results) override;
  void complete_operation(RequestToken token, const OperationResult& result) override;
  void handle_sale_change(const SaleRecord& /*record*/) override {}

 private:
  struct KeyRequest {
    ClaimId claim;
    KeyAction action = KeyAction::kClaim;
    WallTime expires_at = 0;
    // For a confirmation or release.
    TimePoint send_time;
  };

  void queue_request(const KeyRequest& request);
  void submit_requests();

  VirtualHost& host_;
  Gateway& gateway_;
  ClientState& state_;
  const TimePoint& now_;
  std::vector<KeyRequest> requests_;
  // The keys of requests_, concatenated.
  std::string keys_;
  std::vector<BatchElement> elements_;
  // By RequestToken.
  std::deque<ClaimId> submitted_claims_;
  std::vector<std::size_t> reads_;
  std::deque<KeyRequest> checkouts_;
  std::vector<ClaimId> retries_;
};

}  // namespace tallytree::bench
