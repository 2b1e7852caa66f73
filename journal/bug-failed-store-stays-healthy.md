# An idle replica whose store had failed stayed ready

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A follower's disk filled while it prepared log segments. `status` stayed healthy and approved the stop of its peer. The first claim then ended the replica, and the shard stopped.
After a failed compaction, deleted keys also stayed on disk.

**Cause.** Only `LogStore::get_durable_write` reports a failure, and `LogWriter` called it only while a write was pending.

**Fix.** Every flush calls it, so the replica exits with the cause at once.

**Cost.** None.

**Test.** `RaftStoreFailure.EndsAnIdleReplica`.
