# The first read after a restart omitted a withheld block

**Found by** an independent model-run test of the [fix for a restored root's old cut](bug-restored-root-commits-old-cut.md), which had caused it.

**Symptom.** A paused sale with holds had sold out or closed, and a shard had not logged its last block. After a restart of the cluster, a read gave `closed` with 12 granted seats, and a later one 20.

**Cause.** For a paused sale, the shard replaced the root's prefix by its own served length. That length was never the shorter one until the root began to withhold blocks.

**Fix.** The shard takes the longer of the two, so the read waits for the block.

**Cost.** None.

**Test.** `RequestServerTest.DrainingSettlementWaitsForABlockThatTheRootWithholds`.
