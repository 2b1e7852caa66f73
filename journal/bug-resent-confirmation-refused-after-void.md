# A confirmation took effect and was then refused with `voided`

**Found by** an independent model-run test with random faults and its own history checker, once in 457,000 operations.

**Symptom.** A lookup showed `confirmed`, and the key's only confirmation then got `voided`. A refused request must have no effect.

**Cause.** The confirmation committed, its answer was lost in a failover, and an admin voided the key. The next leader answered the resent copy from the key's status, which no longer shows the confirmation.

**Fix.** `RequestLane` reports `voided` for a resent confirmation or release as `kIndeterminate`, which clients see as `unavailable`. Their retry gets `voided`. Claims and lookups keep that answer.

**Cost.** One more attempt for such a request.

**Test.** `RequestLaneTest.ReportsVoidedAsIndeterminateOnlyForAResentHoldRequest`.
