# Claims wait far longer than a root outage (open)

**Found by** runs with 800 gateways at 3 million attempts/s on one machine, whose generator fell behind.

**Symptom.** Claims took 5.3 to 16.4 s around a root outage of 2 s. With 16 gateways on one core at 60% of the capacity, the slowest took 4.7 s in one run.

**Cause,** by reasoning. The queues hold 500 ms of the capacity, and the rest of the backlog retries in random order, so one claim can be refused until the whole backlog is gone.
[The refusals](bug-claims-unread-after-starvation.md) also take CPU time from the shards.

**Fix.** Only the cheaper refusals of that entry, which the 4.7 s include. The run with 800 gateways was not repeated.

By calculation, cheaper refusals cannot meet the test's 4 s. An outage of 2 s at 60% of the capacity leaves a backlog that drains in 3 s at best, so an unlucky claim waits for 5 s.
Admitting retries before new claims would bound that, but a gateway cannot tell them apart without remembering the refused keys. That is not built. A [longer `retry_after_ms`](bug-claims-unread-after-starvation.md) does not order them.

A [longer queue after a stall](overload-recovery.md#the-order-of-a-backlog) now meets the bound in the simulator, and with real processes only while they have spare CPU time.

**Test.** `test_cluster_recovers_from_root_outage_under_retries`, an expected failure.
