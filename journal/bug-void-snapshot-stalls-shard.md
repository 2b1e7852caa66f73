# A snapshot of many voids stalled its shard

**Found by** an independent model-run test of storage.

**Symptom.** With 2.5 million voided keys, one empty disk caused up to 14 elections and 15 s without a seat.

**Cause.** `create_ledger_snapshot` copied and encoded every voided key on the event loop. It did the same with blocks, delivery states, hold statuses, positions and timers.

**Fix.** Each of these is a `ChunkedArray` or a `SortedArray`, whose memory is the encoding of its elements. A snapshot shares the chunks, and a later write copies the chunk that it changes.
A flag marks a chunk as shared, because reading its reference count would race with the storage thread. The snapshot also has the hold counts, so that loading it ends with no pass over every index.
Deleting a ledger frees chunks instead of tree nodes.

Two more loops of a new leader are bounded. `ReturnLog::has_prefix` starts from a checkpoint, and the search for uncommitted receipts ends with the last of them. Both were found by reading, and their stalls were not reproduced.

The longest time without a seat in another sale, in seconds, one run each on a busy machine:

| | Before | After |
|-|-|-|
| A follower loses its disk, with 2.5 million voids | 4.37 | 0.09 |
| The same with 5 million expired holds and 10 million expired offers | 0.19 | 0.03 |
| That sale is deleted | 0.60 | 0.05 |

**Cost.** Disk format 5 has new snapshot pieces. While a snapshot is written or sent, each changed chunk exists twice. A snapshot of an earlier format still loads its holds in one step, at startup.

**Tests.** `test_snapshot_of_voided_keys_delays_no_claim` in `tests/cluster/test_known_stalls.py`, `LedgerMemoryTest.SnapshotSharesTheStateAndHasTheEstimatedSize` and `SharedArrayTest`.
