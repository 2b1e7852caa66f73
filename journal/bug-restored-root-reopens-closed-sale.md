# A restored root reopened a closed sale unnoticed

**Found by** an independent model-run test of restores, and separately by one of overlapping faults.

**Symptom.** The root was restored from a copy made after a sale's last key and before its close or pause, and every node restarted. The sale was open again without `data_loss`, and a key that had got `closed` got a seat.

**Cause.** A shard stored the root's tick only with new keys, and the directory's version only in memory.

**Fix.** A shard leader logs each new version of the directory (`SeenDirectory`), and its `Join` reports the highest. An admin reply does not wait for that commit, because creations, edits and closes must work while the shards are down, so a loss within it remains undetected.

**What is impossible.** The only shard is down from time T, when the root's disks are copied. In execution A a `close` succeeds, as promised for that outage. Every process then stops, the root is restored from the copy, and
every process starts. In B no `close` is sent, and every process stops and starts at the same times. All disks and processes are equal. B loses no disk and must not report `data_loss`, so A cannot.
With a running shard the reply could wait for its commit, which was not built. Both cases are within the earlier limit, a loss of only the commits after the latest stored tick.

**Cost.** One small log entry on every shard for each batch of directory changes: at most 200 a second for offers. One more operation and snapshot piece in disk format 5.

**Test.** `RestoredRoot.LostCloseStopsTheSale`. `LostCloseDuringAnOutageOfTheShardsStopsTheSale` is execution A, and is expected to fail.
