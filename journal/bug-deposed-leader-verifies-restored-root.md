# A deposed shard leader vouched for a restored root

**Found by** an independent model-run test of overlapping faults.

**Symptom.** A shard's leader was paused and replaced, and its successor acknowledged seats. The root was restored from an earlier copy, and waited for that shard, whose other replicas were down. When the old leader resumed, the root issued those numbers again through another shard.

**Cause.** The old leader sent a `Join` within its grace period. It lacked the successor's blocks, so the root found no contradiction and counted its log as verified.

**Fix.** After the `JoinReply`, a shard leader confirms a ReadIndex and sends a `JoinConfirmation`. Only that ends the root's wait for the shard.

**Rejected.** A ReadIndex before the `Join` would delay every failover, and a `Join` can wait in the queue through a pause.

**Cost.** One message for each session. After a restart of the root, the first grant waits for two more round trips.

**Test.** `JoinConfirmationTest`.
