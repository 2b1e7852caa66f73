# Expired holds delayed the erasure of deleted keys

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** Beside 2 million expired holds, a deleted sale's keys stayed on disk for 49 s instead of at most 25 s.

**Cause.** `ErasureSchedule` waited 1 s per MiB of the whole snapshot, and the documented time counts only keys.

**Fix.** It waits for `StateMachine::estimate_key_size`. The smaller snapshot alone had brought that case to 16 s, but not one with a million voided holds.

**Cost.** Under continuous deletions, erasures write more than 1 MiB/s, by the ratio of the snapshot to its keys.

**Tests.** `test_keys_are_erased_in_time_beside_expired_holds` in `tests/cluster/test_snapshot_size.py`, and `LedgerMemoryTest.OnlyKeysDelayAnErasure`.
