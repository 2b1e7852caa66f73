# Long voided keys repeated the compaction without end

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** After 500,000 voids of keys of 255 bytes, every replica rewrote its snapshot as long as any claim arrived: 1,400 MiB in 15 s.

**Cause.** `estimate_ledger_size` assumed 48 bytes for a voided key, so a new snapshot already exceeded twice the estimate plus 64 MiB.

**Fix.** A snapshot [is the ledger's own memory](bug-void-snapshot-stalls-shard.md), so the estimate is the sum of the arrays' sizes. It costs nothing.

**Tests.** `test_long_voided_keys_cause_no_repeated_snapshots` in `tests/cluster/test_snapshot_size.py`, and `LedgerMemoryTest.SnapshotSharesTheStateAndHasTheEstimatedSize`.
