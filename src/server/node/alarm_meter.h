#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "base/metrics/histogram.h"
#include "protocol/gateway/client_port.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree {

// Forwards every call to another ClientHandler, and records the time from each sale's seal to its
// alarm at this gateway. The two times come from different machines' clocks. Not thread-safe.
class AlarmMeter final : public ClientHandler {
 public:
  // Both arguments must outlive this object.
  AlarmMeter(ClientHandler& handler, const Environment& environment)
      : handler_(handler), environment_(environment), started_at_(environment.get_wall_time()) {}

  void complete_claim(RequestToken token, const ClaimResult& result) override {
    handler_.complete_claim(token, result);
  }
  void complete_claims(RequestToken token, ElementMask elements,
                       std::span<const ClaimResult> results) override {
    handler_.complete_claims(token, elements, results);
  }
  void complete_confirmations(RequestToken token, ElementMask elements,
                              std::span<const ClaimResult> results) override {
    handler_.complete_confirmations(token, elements, results);
  }
  [[nodiscard]] bool is_claim_awaited(RequestToken token) const override {
    return handler_.is_claim_awaited(token);
  }
  void complete_operation(RequestToken token, const OperationResult& result) override {
    handler_.complete_operation(token, result);
  }
  void handle_sale_change(const SaleRecord& record) override;
  void handle_offer_change(const SaleRecord& record) override {
    handler_.handle_offer_change(record);
  }
  [[nodiscard]] bool needs_grants() const override { return handler_.needs_grants(); }
  void handle_grant_update() override { handler_.handle_grant_update(); }

  // Omits the sales that were sealed before this object existed.
  [[nodiscard]] const metrics::Histogram& get_delays() const { return delays_; }

 private:
  ClientHandler& handler_;
  const Environment& environment_;
  WallTime started_at_;
  boost::unordered_flat_set<SaleId> recorded_sales_;
  metrics::Histogram delays_;
};

}  // namespace tallytree
