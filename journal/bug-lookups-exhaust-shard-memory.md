# A burst of lookups exhausted a shard leader's memory

**Found by** an independent model-run test of the APIs under memory limits.

**Symptom.** 1,000 batches that each looked up 1,000 keys of 1,000 seats ended two leaders in turn, under a limit of 512 MiB.

**Cause.** Windows limit the number of answers, but not their size, which is 4 KB for such a key.

**Fix.** Once a node has 16 MiB of unsent answers, a child that has more than its equal share of them gets `unavailable` instead of each answer above 256 bytes. That covers combiners, releases and confirmations. A shard refuses such a lookup before it encodes it.

**Rejected.** Refusing on arrival misses the lookups that one barrier releases together. With one limit for all children, a paused gateway would take it from the others.

**Cost.** Requests for claims of more than about 50 seats need a retry during such a burst.

**Test.** `test_burst_of_large_lookups_fits_into_memory`, `DownlinkLimitsTest.BoundsLargeAnswersWithoutDisplacingOtherChildren`.
