#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "server/auth/customer_rate_limiter.h"
#include "server/auth/customer_token.h"
#include "server/auth/token_store.h"
#include "server/http/heartbeat_budget.h"
#include "server/http/message.h"
#include "server/pipeline/client_server.h"

namespace tallytree::http {

class Connection;

enum class CustomerAccess : std::uint8_t { kRefused, kAllowed };

// Routes and authorizes HTTP/1.1 requests. Not thread-safe.
class Server {
 public:
  using Handler = std::function<Response(const Request&)>;
  // Must add exactly one reply to the connection, which may complete later.
  using AsyncHandler = std::function<void(const Request&, Connection&)>;

  // Both arguments must outlive this object.
  Server(ClientServer& clients, const TokenStore& tokens);

  // `pattern` is a path with up to two placeholder segments, such as "/v1/sales/{sale}". A kGet
  // route also serves HEAD. No path may match two routes of one method. The handler of a method
  // other than kGet and kPost must evaluate Request::preconditions.
  void add_route(Method method, std::string_view pattern, Access access, Handler handler);
  void add_async_route(Method method, std::string_view pattern, Access access,
                       AsyncHandler handler);
  // Adds a pattern whose requests may have bodies up to kMaxLargeBodySize.
  void allow_large_bodies(std::string_view pattern);
  [[nodiscard]] bool allows_large_body(std::string_view path) const;
  // Lets customer tokens use the only route of `pattern`. Its handler must check that the
  // request is within the scope of Request::customer.
  void allow_customers(std::string_view pattern);
  // Both are empty initially.
  [[nodiscard]] SigningKeyStore& get_signing_keys() { return signing_keys_; }
  [[nodiscard]] const SigningKeyStore& get_signing_keys() const { return signing_keys_; }
  [[nodiscard]] CorsPolicy& get_cors_policy() { return cors_policy_; }
  // See ClientServer::listen.
  std::uint16_t listen(const net::Endpoint& endpoint, const net::TlsContext* tls,
                       net::PortSharing sharing = net::PortSharing::kExclusive);
  // Sets request.credential or request.customer, or adds the refusal and returns false. A route's
  // handler needs this only if its Access depends on the request.
  [[nodiscard]] bool authorize_request(Access access, CustomerAccess customer_access,
                                       Request& request, Connection& connection);
  // Returns the header line that tells this process from the others behind a shared port.
  [[nodiscard]] const std::string& get_instance_header() const { return instance_header_; }

 private:
  friend class Connection;

  struct Route {
    Method method;
    // The pattern's text before, between and after its placeholders.
    std::vector<std::string> literals;
    Access access;
    AsyncHandler handler;
    CustomerAccess customer_access = CustomerAccess::kRefused;
  };

  void dispatch_request(Request& request, Connection& connection);
  void call_route(const Route& route, Request& request, Connection& connection);
  // Applies the limits of customer_. Sets request.customer, or adds the refusal and returns false.
  [[nodiscard]] bool admit_customer(CustomerAccess access, Request& request,
                                    Connection& connection);
  void answer_preflight(const Request& request, Connection& connection) const;
  [[nodiscard]] Response create_routing_error(Request& request) const;

  ClientServer& clients_;
  const TokenStore& tokens_;
  SigningKeyStore signing_keys_;
  CustomerRateLimiter customer_rate_limiter_;
  // That of the request that is being dispatched.
  Customer customer_;
  CorsPolicy cors_policy_;
  std::vector<Route> routes_;
  // The literals of each pattern.
  std::vector<std::vector<std::string>> large_body_patterns_;
  std::array<std::string, 2> decoded_parameters_;
  HeartbeatBudget heartbeat_budget_;
  std::string instance_header_;
};

}  // namespace tallytree::http
