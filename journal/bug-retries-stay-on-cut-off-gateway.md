# Behind a TCP load balancer, every retry went to the cut-off gateway

**Found by** an independent model-run test of the client libraries.

**Symptom.** One of two gateways was cut off, and the balancer gave it no new connection. 6 to 8 of 24 clients, in both languages, failed a claim after 30 s.

**Cause.** The gateway answered `unavailable` at once and kept the connection, so each retry and probe used it again.

**Fix.** While no URL is ready, a library probes an unready one on a new connection, at most twice a second. If that succeeds, it closes its idle connections. No claim then failed.

**Rejected,** by reasoning. Closing the connection of each 503 would add a TLS handshake to every retry during an outage of the root.

**Cost.** Two handshakes a second for each client during an outage. Behind a single nginx that still uses a cut-off gateway, the idle connections can be replaced as often.

**Test.** `TestCallLeavesAConnectionToAnUnreadyGatewayBehindAReadyURL`, and its counterpart in `balancing.test.ts`.
