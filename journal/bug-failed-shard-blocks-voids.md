# One failed shard blocked a library's voids of the other shards

**Found by** an independent model-run test of the client libraries.

**Symptom.** With one shard down and 200 voids a second, those of the healthy shard took 28 s. The libraries' new limit of 64 voids in flight had introduced this.

**Cause.** Each void of the failed shard kept its turn until the gateway's deadline.

**Fix.** Once a shard has had no leader for 0.9 s, the gateway refuses its voids at once, as it does the keys of a batch.

**Rejected.** Separate limits for retries do not help above 32 first attempts a second.

**Cost.** Such a void gets `unavailable` even if the shard returns within its deadline.

**Test.** `test_voids_of_a_failed_shard_do_not_wait`.
