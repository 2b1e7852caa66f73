# A handover during a root outage stopped a healthy shard

**Found by** an independent model-run test of overlapping faults.

**Symptom.** The root had no leader, and one gateway was cut off from a shard's leader for 1 s. From then on, retries and confirmations of that shard got 503 at every gateway until the root returned.

**Cause.** The leader handed over to a follower that reached more gateways. A new leader serves only after it has joined the root.

**Fix.** A shard's follower that does not reach the root counts as losing it, whatever the leader's own link. That excludes the handovers for a gateway and for balancing, and a tunnel serves the gateway.
The first fix applied that only once the leader had lost the root. A second independent test hit the 100 ms in which a silent root is neither reached nor lost.

**Not covered.** A slow leader still hands over, and so does one that searches for a root that its gateways reach.

**Cost.** During a root outage, a cut-off gateway has half of a link's message rate. If the followers are cut off from the root's leader, and the leader from every root replica and gateway,
the shard serves again after 4.3 s instead of 0.8 s.

**Test.** `CutPolicyTest.UsesATunnelWhileNoSuccessorCouldJoinTheRoot`.
