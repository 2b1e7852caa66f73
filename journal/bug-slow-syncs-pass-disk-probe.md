# A disk with syncs of 2 to 3 s counted as healthy

**Found by** an independent model-run test of the fixes to the operator's tools.

**Symptom.** In an idle group, `status` and `--safe-to-stop` accepted such a disk. Stopping another replica then failed claims for a few seconds. A later test showed the same under load with syncs of 1.5 s.

**Cause.** `DiskProbe` accepted any write that ended within 3 s. A request has 1.9 s, and waits for the sync in progress and then for its own.

**Fix.** Only a write of at most 300 ms ends the probe's 3 s, and a slower one is repeated at once. A lower timeout for a single write would fail `status` on every isolated slow sync.
The first limit was 950 ms, for two syncs. An independent test found that with the [third commit](bug-root-rollback-repeats-numbers.md), syncs of 500 ms passed it and failed half of the claims.
The second was 380 ms, which left out the root's two syncs. With every disk at 360 ms, 57 of 102 claims got 503 while `status` passed; at 330 ms 2 of 102 did.
The limit now follows from all six syncs of a claim. At 300 ms, the slowest of 114 claims took 1.81 s.

**Cost.** `status` also fails for syncs of 300 to 400 ms in one group alone, which still serves its claims.

**Test.** `DiskProbe.SyncThatOutlastsASixthOfARequestDoesNotCountAsCompleted` and `test_replica_may_not_stop_while_the_syncs_of_a_peer_exceed_2_s`.
