# Adding many seats to a waitlist blocked the sale's reads

**Found by** an independent model-run test of recorded client histories.

**Symptom.** After one edit had made 4 million offers, reads and `pause` got 503 for about 4 s. An edit of 100 million seats stalled the root for 0.6 s, and took 400 MiB in each replica.

**Cause.** One entry queued and assigned every seat. A read waits until the shard has logged every assignment, and those arrive at 4,096 for each commit.

**Fix.** The root stops assigning at a position whose shard has 4,096 assignments that it has not logged. That shard's next report continues. Unassigned seats are stored as runs. Edits and transfers have new tags, and the first of them in a log turns the limit on, so earlier logs replay unchanged.

**Rejected.** A read at the published position would miss offers that one shard has already shown. Limiting only what the root sends leaves its memory and the loop.

**Cost.** A close ends the offers that are still waiting, and a shard without a leader holds up the other shards' offers once 4,096 wait for it. Their timers would not have started before.

**Test.** `test_sale_is_readable_after_an_edit_adds_many_seats`, `SeatTransfersTest.ContinuesAnAssignmentWhenTheShardHasLoggedItsWindow`.
