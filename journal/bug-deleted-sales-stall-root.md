# Starting gateways stall the root after many deletions (open)

**Found by** an independent model-run test of the tree.

**Symptom.** After 900,000 deletions, 24 gateways that started together deposed the root's leader.

**Cause.** `Downlink` sends each new child the whole directory, with a tombstone for every deleted name.

**Fix.** No fix was attempted.

**Test.** `test_gateways_that_start_after_many_deletions_delay_no_claim` in `tests/cluster/test_known_stalls.py`, with fewer names and a lower limit.
