# Long voided keys repeat the compaction without end (open)

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** After 500,000 voids of keys of 255 bytes, every replica rewrote its snapshot as long as any claim arrived.

**Cause,** from reading the code. `estimate_ledger_size` assumes 48 bytes for a voided key, so a new snapshot already exceeds twice the estimate plus 64 MiB.

**Possible fix,** not tried. Count the keys' bytes.

**Test.** `test_long_voided_keys_cause_no_repeated_snapshots` in `tests/cluster/test_snapshot_size.py` is an expected failure, and passes without its trigger.
It stops at the third snapshot.
