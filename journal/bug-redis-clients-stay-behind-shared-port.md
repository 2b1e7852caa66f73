# Redis clients of client_port stayed on a gateway that was cut off

**Found by** an independent model-run test of the clients, [behind HAProxy](bug-haproxy-keeps-resp-on-cut-off-gateway.md).

**Symptom.** A client got only `TRYAGAIN`, although another gateway served the same port.

**Cause.** An unready gateway left the port only for new connections, and a Redis client does not reconnect after an error reply.

**Fix.** Once another process has listened on the port for 1 s without it, a gateway ends the connections that it accepted there, after their replies, as in a drain.
While no gateway of the host is ready, clients keep their connections and get `TRYAGAIN`.

**Not fixable on a gateway's own port.** A client that knows one gateway's address reconnects to that gateway, and RESP has no redirection that plain clients follow.
Closing would only replace `TRYAGAIN` by a lost connection. The same holds for `client_port` if the whole host is cut off.

**Cost.** A gateway that is unready for 2 s loses these connections to the others, and does not get them back.

**Test.** `test_redis_client_leaves_a_gateway_that_is_cut_off`.
