# A leader was safe to stop although its followers were cut apart

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The approved stop left the group without a leader.

**Cause.** The check used only the leader's view of its followers.

**Fix.** The remaining replicas need connections to each other and to every ready node that the stopping one reaches. A combiner's children need a
connection to their other parent.

**Cost.** The check also polls the nodes that dial the candidate.

**Test.** `test_replica_may_not_stop_while_its_peers_are_cut_apart`, `test_combiner_may_not_stop_while_a_child_is_cut_off_from_its_backup` and
`ClusterHealthTest`.
