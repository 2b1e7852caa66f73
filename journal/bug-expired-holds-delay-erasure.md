# Expired holds delay the erasure of deleted keys (open)

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** Beside 2 million expired holds, a deleted sale's keys stayed on disk for 49 s instead of at most 25 s.

**Cause,** from reading the code. `ErasureSchedule` waits 1 s per MiB of the whole snapshot, and the documented time counts only keys.

**Possible fix,** not tried. Derive the delay from the keys' size.

**Test.** `test_keys_are_erased_in_time_beside_expired_holds` in `tests/cluster/test_snapshot_size.py` is an expected failure, and passes without its trigger.
The key remains after 12 s.
