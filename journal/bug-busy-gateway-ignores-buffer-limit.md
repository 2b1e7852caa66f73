# A busy gateway did not enforce its buffer limit

**Found by** an independent model-run test of the APIs under memory limits.

**Symptom.** Beside one connection that sent without a pause, concurrent uploads of 1 MB ended a gateway.

**Cause.** Each input above the limit sets the eviction timer again, so it never fires.

**Fix.** Input above the limit evicts at once, because one iteration can read many times the limit. Growth from replies still uses the timer, which is no longer set again.

**Cost.** One comparison per read.

**Test.** `test_busy_gateway_survives_incomplete_large_commands` in `tests/cluster/test_gateway_memory.py`.
