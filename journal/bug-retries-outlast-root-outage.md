# Claims wait far longer than a root outage (open)

**Found by** runs with 800 gateways at 3 million attempts/s on one machine, whose generator fell behind.

**Symptom.** Claims took 5.3 to 16.4 s around a root outage of 2 s. With 16 gateways on one core at 60% of the capacity, the slowest took 4.7 s in one run.

**Cause,** by reasoning. The queues hold 500 ms of the capacity, and the rest of the backlog retries in random order, so one claim can be refused until the whole backlog is gone.
[The refusals](bug-claims-unread-after-starvation.md) also take CPU time from the shards.

**Fix.** Only the cheaper refusals of that entry, which the 4.7 s include. The run with 800 gateways was not repeated.

**Test.** `test_cluster_recovers_from_root_outage_under_retries`, an expected failure.
