#include "server/api/gateway_service.h"

#include "server/api/change_routes.h"
#include "server/api/event_hub.h"
#include "server/api/http_routes.h"
#include "server/api/resp_connection.h"
#include "server/api/tour_routes.h"

namespace tallytree {

GatewayService::GatewayService(ClientServer& clients, http::Server& http_server,
                               const TokenStore& tokens)
    : clients_(clients), tokens_(tokens), events_(std::make_shared<EventHub>(clients)) {
  add_sale_routes(http_server, clients_, *events_);
  add_tour_routes(http_server, clients_, *events_);
  add_change_routes(http_server);
  // Unlike a public route, this one keeps a probing connection beyond the authentication timeout.
  http_server.add_route(http::Method::kGet, "/v1/instance", Access::kAnyToken,
                        [&http_server](const http::Request& /*request*/) {
                          return http::Response{.body = "{}\n",
                                                .extra_headers = http_server.get_instance_header()};
                        });
}

GatewayService::~GatewayService() = default;

std::uint16_t GatewayService::listen_resp(const net::Endpoint& endpoint, const net::TlsContext* tls,
                                          net::PortSharing sharing) {
  return clients_.listen(
      endpoint, tls,
      [this](AcceptedConnection accepted) {
        return std::make_unique<RespConnection>(std::move(accepted), tokens_, clients_.get_port(),
                                                *events_);
      },
      sharing);
}

void GatewayService::complete_claim(RequestToken token, const ClaimResult& result) {
  clients_.complete_claims(token, 1, {&result, 1});
}

void GatewayService::complete_operation(RequestToken token, const OperationResult& result) {
  if (token == RootMonitor::kProbeToken) {
    events_->complete_probe(result);
  } else {
    clients_.complete_operation(token, result);
  }
}

void GatewayService::handle_sale_change(const SaleRecord& record) {
  events_->publish_record(record);
}

void GatewayService::handle_offer_change(const SaleRecord& record) {
  events_->publish_offers(record);
}

bool GatewayService::needs_grants() const { return events_->needs_grants(); }

void GatewayService::handle_grant_update() { events_->handle_grant_update(); }

}  // namespace tallytree
