# Expired holds filled a disk of the documented size

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** After 2 million holds and 6 million offers had expired, the replicas' disks filled and the shard stopped.

**Cause.** The sizing formula and `plan` counted only keys. A snapshot also had 17 bytes for each expired seat, and 29 for each expired offer.

**Fix.** Offers and returns are [stored as runs](bug-offers-exhaust-memory.md), with which that sale fits the former formula. Keys of one seat that return one by one form no runs, so the formula now
also has the worst case of each seat, position and void. `plan` prints the key counts with holds and with positions, from the constants of the reservation.

Compaction still ignores the free space, and a disk below the formula still stops its replica.

**Cost.** A return that is in no run takes 20 bytes instead of 16, and such an offer 20 instead of 12.

**Tests.** `test_expired_holds_fit_into_the_documented_disk_size` in `tests/cluster/test_snapshot_size.py`, `LedgerMemoryTest.SnapshotFitsTheDocumentedDiskSize` and `CapacityTest.CountsVoidsHoldsAndPositionsAsDocumented`.
