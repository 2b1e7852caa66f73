# Gateways that come and go

## The drain period

A gateway closed its ports as it failed readiness, so no load balancer could leave it first. It now serves for 2 s more, twice the time that the example
HAProxy check needs. SIGINT skips the period, and a supervisor that stops a whole cluster sends that, since no other gateway could take over.

nginx has no active health checks, so it notices a gateway only by a failed connection. The test restarts two gateways in turn behind it:

| `examples/nginx.conf` | Result, one run each |
|-|-|
| With `fail_timeout=1s` | No request fails, but [a later run did](bug-nginx-exclusion-outlasts-drain.md) |
| With the default of 10 s | 502, because both gateways are marked as failed |
| Without `non_idempotent` | No request fails either. It stays for a connection that closes after nginx has sent a claim, which this run did not hit |

## Removal

A parent accepts any child with a valid certificate, so that gateways can be added without changing it. A removed gateway's certificate stays valid,
so `cluster.toml` lists the removed ids, and `plan` never reuses one. The alternatives were not built: accepting only listed children would make
every addition depend on a reload, and rotating the CA takes three distributions.

## Large packets

With only a gateway's large packets dropped, its connection stalled at the first large frame and timed out. The next one opened, because the TLS
handshake, the hello and heartbeats are small, and the gateway was ready until its next large frame. `tests/faults/test_readiness.py` showed this within 6 s.

Each hello is now followed by 9,216 bytes, more than a jumbo frame, so such a connection never opens. A delay before a reconnected gateway is ready would
only have slowed the flapping, and a readiness that follows the claims' results has no input once the load balancer has left. A connection that
predates the fault still counts until its first large frame.

## One client port

The gateways of a host share it with `SO_REUSEPORT`, and keep their own ports for monitoring. A gateway listens there only while it is ready, since a
health check of the shared port reaches any of them. It accepts its backlog before it leaves; a TCP handshake that is incomplete at that moment can still be reset.
It is off by default: two clusters of one user with the same port would silently share it.
