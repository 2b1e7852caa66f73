# Starting gateways stalled the root after many deletions

**Found by** an independent model-run test of the tree.

**Symptom.** After 900,000 deletions, 24 gateways that started together deposed the root's leader.

**Cause.** `Downlink` sent each new child up to four parts of 4,096 records in one flush.

**Fix.** Once a flush has sent 4,096 records, children that lack more than 512 wait for the next flush, and get their echoes and answers without an update. Shards and short updates, such as an alarm, never wait.

**Rejected.** Deferring only the children that lack more than one part let the last parts of all children leave together.

**Cost.** Children that start together synchronize one after another.

**Test.** `test_gateways_that_start_after_many_deletions_delay_no_claim`, `DownlinkLimitsTest.SendsOnePartOfALongDirectoryPerFlush`.
