#pragma once

#include <string>

#include "server/api/gateway_service.h"
#include "support/loopback.h"
#include "support/temporary_directory.h"

namespace tallytree {

inline const std::string kClientToken = "client-0123456789abcdef0123456789abcdef0123";
inline const std::string kMonitorToken = "monitor-0123456789abcdef0123456789abcdef012";
inline const std::string kAdminToken = "admin-0123456789abcdef0123456789abcdef01234";

// A gateway's client API on loopback, in front of the caller's ClientPort.
struct ApiServer {
  explicit ApiServer(ClientPort& port, const ClientLimits& limits = {})
      : tokens(write_tokens(secrets)), clients(loop, limits) {
    clients.set_port(port);
  }

  static std::filesystem::path write_tokens(const TemporaryDirectory& directory) {
    directory.write_file("client.token", kClientToken);
    directory.write_file("monitor.token", kMonitorToken);
    directory.write_file("alice.admin.token", kAdminToken);
    return directory.get_path();
  }

  TemporaryDirectory secrets;
  net::EventLoop loop;
  TokenStore tokens;
  ClientServer clients;
  http::Server http_server{clients, tokens};
  GatewayService service{clients, http_server, tokens};
  std::uint16_t http_port = http_server.listen({"127.0.0.1", 0}, nullptr);
  std::uint16_t resp_port = service.listen_resp({"127.0.0.1", 0}, nullptr);
};

}  // namespace tallytree
