# Redis clients behind HAProxy stayed on a gateway that was cut off

**Found by** an independent model-run test of the clients and proxies.

**Symptom.** 2 of 4 redis-py clients got only `TRYAGAIN` for 30 s, although HAProxy had marked their gateway as down.

**Cause.** A health check affects only new connections, and a Redis client does not reconnect after an error reply.

**Fix.** `examples/haproxy.cfg` ends the RESP connections of a gateway that fails four checks. A second rule of the check recognizes a draining gateway,
which gets no new connections and keeps its own.

**Rejected.** `on-marked-down shutdown-sessions` alone cuts the claims in flight of every rolling restart. A gateway that closed its own connections
would replace `TRYAGAIN` by a lost connection for direct clients too, even when no other gateway can serve.

**Cost.** While every gateway is unready for 2 s, RESP clients behind HAProxy are disconnected.

**Test.** `test_haproxy_ends_resp_connections_of_unready_but_not_draining_gateways`.
