#pragma once

#include <cstddef>

#include "base/time.h"
#include "io/net/resource_limits.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// docs/api.md states the values. The defaults are those of a gateway with ample resources.
struct ClientLimits {
  // Connections that have presented a token.
  std::size_t max_connection_count = 100'000;
  // The part of max_connection_count for connections with only customer tokens, which also yield to
  // those of other tokens. The rest remains for the handshakes of new connections.
  std::size_t customer_connection_percent = 75;
  // For the buffers and requests of those connections, in addition to max_total_buffered_size.
  std::size_t max_customer_memory_size = std::size_t{128} << 20U;
  // Descriptors in addition to max_connection_count. Monitor and admin tokens may take half of
  // them, and the rest always remain for connections that have not presented a token yet.
  std::size_t reserved_connection_count = 256;
  // For all connections without a token: their state, TLS sessions, and input and output.
  std::size_t max_unauthenticated_memory_size = std::size_t{256} << 20U;
  // A connection without a token ends once its replies have used this much memory in total.
  std::size_t max_unauthenticated_reply_size = std::size_t{64} << 10U;
  // The part of max_total_buffered_size for the requests in flight. A connection may take as much
  // as all connections together leave unused, and at least min_in_flight_count elements. Busy
  // connections so converge to equal shares, and leave one such share for a new one.
  std::size_t request_memory_percent = 50;
  std::size_t min_in_flight_count = 16;
  // Bounds one connection's unwritten output, and separately its queued replies.
  std::size_t max_output_size = std::size_t{128} << 10U;
  // When the buffers and requests of all connections with a token exceed this, the connections that
  // hold the most are closed.
  std::size_t max_total_buffered_size = std::size_t{256} << 20U;
  // From the accept, the revocation of a token, or a request with a customer token, to the next
  // request with a valid token.
  Duration authentication_timeout = 60s;
  // Without a request in flight or a subscription.
  Duration idle_timeout = 1h;
  // For a TLS handshake, an incomplete request, and output that the client does not read.
  Duration stall_timeout = 10s;
  // Replaces idle_timeout during a drain. A connection that was inactive for this long has no reply
  // in transit, and examples/nginx.conf no longer reuses it.
  Duration drain_idle_timeout = 1s;
  // From the arrival of a request that waits for another, or in its socket.
  Duration request_timeout = kRequestTimeout;
  // A batch's unanswered keys fail once its first success is this old, and a shard has answered
  // nothing for this long. A failed shard thus neither delays the other shards' seats for long nor
  // makes them unconfirmed, and a busy one fails no key.
  Duration stalled_shard_timeout = kDeliveryTimeout / 2;
  Duration timeout_check_interval = 1s;
};

// For a gateway, whose clients get all but the descriptors for its parents and files.
[[nodiscard]] ClientLimits create_gateway_limits(const net::ResourceLimits& process_limits,
                                                 bool has_tls);
// For the HTTP port of any other node, and for the dashboard.
[[nodiscard]] ClientLimits create_operator_limits(const net::ResourceLimits& process_limits);

}  // namespace tallytree
