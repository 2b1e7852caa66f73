# Two leaders that were cut off from each other's group stopped every sale

**Found by** an independent model-run test of cuts between replicas.

**Symptom.** The root's leader lost its links to a shard's replicas, and that shard's leader its links to the root's. Claims got 503 for 30 s, until the test ended, without an election.

**Cause.** No follower reached the other group's leader, and [none reached more replicas](bug-three-cuts-separate-leaders.md), so neither leader saw a gain.

**Fix.** A shard's leader that has lacked the root for 4 s, while its gateways reach it, hands over to any follower with a quorum. The root's followers hear that one, so the root then hands over too.

**Cost.** A shard that is cut off from the whole root changes its leader every 5 to 32 s without a gain.

That fix left [two sets of seven cuts](bug-hidden-path-to-the-root.md) unserved.

**Test.** The simulator's mode `cyclic_cuts`.
