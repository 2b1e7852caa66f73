# A silent name server prevented every reconnection

**Found by** an independent model-run test of deployments with DNS names.

**Symptom.** With the first of two name servers silent, no node reconnected after a network outage of 4 s, although every lookup succeeded.

**Cause.** Each dial resolved the node's own name and then the peer's. Two lookups of 5 s used up the handshake's 10 s.

**Fix.** A node resolves its own name once, at its start. `AddressCache` keeps each peer's last addresses. A dial uses them at once and refreshes them in the
background, with one lookup per name at a time, so a failed lookup stops nothing either. The certificate check makes an outdated address harmless.

**Rejected.** A longer handshake timeout leaves 10 s in every failover, and no reconnection during a full outage.

**Cost.** After a name has moved, one dial goes to the old address, for up to 500 ms. A node whose own name moves needs a restart, as its listeners always did.
A starting node still needs DNS.

**Test.** `tests/cluster/test_dns_faults.py`, with slow lookups.
