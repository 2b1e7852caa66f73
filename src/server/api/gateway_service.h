#pragma once

#include <cstdint>
#include <memory>

#include "protocol/gateway/client_port.h"
#include "server/auth/token_store.h"
#include "server/http/server.h"
#include "server/pipeline/client_server.h"

namespace tallytree {

class EventHub;

// A gateway's client API: the /v1/sales routes and the RESP commands. Draining, revocation and
// statistics are in ClientServer. Not thread-safe.
class GatewayService : public ClientHandler {
 public:
  // Adds the routes to `http_server`. The arguments must outlive this object. Call
  // ClientServer::set_port before the event loop runs.
  GatewayService(ClientServer& clients, http::Server& http_server, const TokenStore& tokens);
  ~GatewayService() override;

  // See ClientServer::listen.
  std::uint16_t listen_resp(const net::Endpoint& endpoint, const net::TlsContext* tls,
                            net::PortSharing sharing = net::PortSharing::kExclusive);

  void complete_claim(RequestToken token, const ClaimResult& result) override;
  void complete_claims(RequestToken token, ElementMask elements,
                       std::span<const ClaimResult> results) override {
    clients_.complete_claims(token, elements, results);
  }
  void complete_confirmations(RequestToken token, ElementMask elements,
                              std::span<const ClaimResult> results) override {
    clients_.complete_confirmations(token, elements, results);
  }
  [[nodiscard]] bool is_claim_awaited(RequestToken token) const override {
    return clients_.is_claim_awaited(token);
  }
  void complete_operation(RequestToken token, const OperationResult& result) override;
  void handle_sale_change(const SaleRecord& record) override;
  void handle_offer_change(const SaleRecord& record) override;
  [[nodiscard]] bool needs_grants() const override;
  [[nodiscard]] bool is_throttling_clients() const override {
    return clients_.is_throttling_clients();
  }
  void handle_grant_update() override;

 private:
  ClientServer& clients_;
  const TokenStore& tokens_;
  std::shared_ptr<EventHub> events_;
};

}  // namespace tallytree
