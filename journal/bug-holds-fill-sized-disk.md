# Expired holds fill a disk of the documented size (open)

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** After 2 million holds and 6 million offers had expired, the replicas' disks filled and the shard stopped.

**Cause,** from reading the code. The sizing formula counts only keys, and compaction ignores the free space.

**Possible fix,** not tried. Count seats and positions in the formula, or store them as runs.

**Test.** `test_expired_holds_fit_into_the_documented_disk_size` in `tests/cluster/test_snapshot_size.py` is an expected failure, and passes without its trigger.
It fills no disk: with 10 expired seats for each key, the snapshot has 219 bytes per key where the formula allows 68. A corrected formula must also go into the test.
