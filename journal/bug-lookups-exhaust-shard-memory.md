# A burst of lookups exhausts a shard leader's memory (open)

**Found by** an independent model-run test of the APIs under memory limits.

**Symptom.** 1,000 batches that each looked up 1,000 keys of 1,000 seats ended two leaders in turn, under a limit of 512 MiB.

**Cause,** from reading the code. `AnswerQueue` has no limit.

**Possible fix,** not tried. Refuse lookups above a limit of queued bytes.

**Test.** `test_burst_of_large_lookups_fits_into_memory` in `tests/cluster/test_replica_memory.py` is an expected failure, and passes without its trigger.
The leader grows from 43 to over 200 MiB in most runs; the result depends on how fast the gateways read.
