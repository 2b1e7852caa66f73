# A root rollback of under 200 ms issued acknowledged numbers again

**Found by** the simulator, in 3 of 20,000 `loss` seeds. It then excluded the case, and the documents named it as a limit.

**Symptom.** After the root's disks were restored from a recent copy and every node had restarted, an acknowledged number was issued again.

**Cause.** A shard replied as soon as the root had committed a block, and logged the block up to 20 ms later. If the root lost that commit and every node restarted, no disk showed the loss.

**Fix.** Claims, retries, lookups and voids show a block only once the shard has applied it from its own log. A joining shard reports those lengths, so the root detects the loss.
The simulator now restores root disks of any age, kills every node, and injects other faults at once.

**Rejected.** Adding the block to the ledger only when it is applied: a lookup could then answer `no_seat` after another shard has shown a later seat. The lookup waits for the commit instead.

**Cost.** A third sequential commit for each claim; see [the measurements](benchmarks-0.5.0.md). With group commit, each of a shard's two commits waits for up to two syncs, so with syncs of 250 ms a claim takes 1 s instead of 0.5 s.
With syncs of 400 ms, 4 of 43 claims failed, and with 600 ms 33 of 35; 0.4.0 failed none at 800 ms.
No design with both commits meets the 750 ms that `latency_step` allowed at that speed. Its limit is now four syncs and 50 ms where that is more, which applies to its syncs of 200 and 250 ms.
It still allows no failed claim. That failed in 12 of 60 seeds, because `kMaxQueueDelay` cut the wait for the block off the window; the window now includes it, and 0 of 100 fail.

**Test.** `test_seat_is_shown_only_once_its_shard_has_logged_it`, and the mutation `reply_precedes_logged_block`.
Without ticks or witnesses the simulator no longer issues a number twice, so `RestoredRootTest` now detects the mutations that remove them.
