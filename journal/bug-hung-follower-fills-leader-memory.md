# A follower's hung disk fills the leader's memory budget (open)

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** A sale that needs 80% of the budget stopped with `memory_full`.

**Cause,** from reading the code. The leader retains up to 64 MiB plus the state's size of log for a follower that still answers. At the budget, the log no longer grows to the size that ends the retention.

**Possible fix,** not tried. End the retention when the follower's disk stalls, or at the budget.

**Test.** `test_hung_follower_causes_no_refusal` in `tests/cluster/test_replica_memory.py` is an expected failure, and passes without its trigger.
The budget is the documented memory of the keys.
