# A follower with a hung disk accumulates snapshots (open)

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** After 8 snapshots, such a follower used 280 MiB and the other one 111 MiB.

**Cause,** from reading the code. Each received snapshot waits in the store's queue of pending writes.

**Possible fix,** not tried. Accept no snapshot while one is unwritten.

**Test.** `test_hung_follower_keeps_at_most_one_snapshot` in `tests/cluster/test_replica_memory.py` is an expected failure, and passes without its trigger.
The follower grows by more than twice its state.
