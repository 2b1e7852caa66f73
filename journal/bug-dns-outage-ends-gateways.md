# A DNS outage ended the gateways that share a client port

**Found by** an independent model-run test of deployments with DNS names.

**Symptom.** While lookups failed, a stall of 2.3 s ended 6 of 6 gateways.

**Cause.** An unready gateway leaves `client_port`. To listen again it resolved its own name on the event loop, and nothing caught the error.

**Fix.** `NodeServer` resolves its listen address once, for every port and for its connections to peers.

**Rejected.** Catching the error leaves the port closed during the outage, and a slow lookup would still block the loop.

**Cost.** None.

**Test.** `tests/cluster/test_dns_faults.py`, with failing lookups.
