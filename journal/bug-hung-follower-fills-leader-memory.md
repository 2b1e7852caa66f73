# A follower's hung disk filled the leader's memory budget

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** A sale that needs 80% of the budget stopped with `memory_full`.

**Cause.** The leader retains up to 64 MiB plus the state's size of log for a follower that still answers. At the budget, the log no longer grew to the size that ends the retention.

**Fix.** The entries beyond the leader's usual tail, its *backlog*, no longer count against the budget. They use the memory that a follower needs for a snapshot, and are limited to one budget.
Ending the retention at the budget was rejected: keys would be refused until the next sample, and a replica near its budget could not keep the entries that follow a snapshot.

**Cost.** A leader's resident memory can reach twice its budget, as a follower's can. `tallytree_memory_used_bytes` omits the backlog.

**Test.** `test_hung_follower_causes_no_refusal` and `RaftCatchUpMemory.LeaderReportsItsBacklogAndKeepsItWithinTheLimit`.
