# A handover during a root outage stopped a healthy shard

**Found by** an independent model-run test of overlapping faults.

**Symptom.** The root had no leader, and one gateway was cut off from a shard's leader for 1 s. From then on, retries and confirmations of that shard got 503 at every gateway until the root returned.

**Cause.** The leader handed over to a follower that reached more gateways. A new leader serves only after it has joined the root.

**Fix.** While a leader has lost the root, a follower that does not reach it either counts as losing the root. That excludes the handovers for a gateway and for balancing, and a tunnel serves the gateway.

**Not covered.** A slow leader still hands over, and so does one that searches for a root that its gateways reach.

**Cost.** During a root outage, a cut-off gateway has half of a link's message rate.

**Test.** `CutPolicyTest.UsesATunnelWhileNoSuccessorCouldJoinTheRoot`.
