# `status` was healthy while the root was cut off from the shards

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Every claim failed, and every node was ready.

**Cause.** No node reported its links.

**Fix.** Each node lists the dialed peers without a connection; TCP's keepalive ends a cut one after 2.5 s. `status`, the dashboard and
`TallytreeLinkDown` report those whose peer is running. Nodes that started within 3 s are exempt, so a restart does not make `status` flap.

**Cost.** A single cut link now fails `status`, as a single stopped replica does.

**Test.** `test_partition_between_root_and_shard_is_unhealthy`.
