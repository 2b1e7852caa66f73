# A waiting read of a paused sale counted seats from after the resume

**Found by** an independent model-run test of the [longer wait of reads](bug-count-exceeds-acknowledged.md), before its release.

**Symptom.** A read returned `paused` with `count` 100, although the sale was paused at 1 and only 99 seats were acknowledged.

**Cause.** The read's final settlement drained the shards again, which extended its prefixes.

**Fix.** A settlement drains only until every shard has settled it once. From then on it can also end by receipts.

**Cost.** None.

**Test.** `LateReceiptTest.ReadOfAPausedSaleCountsNoSeatFromAfterTheResume`.
