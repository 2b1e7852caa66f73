# A restored root reopened a closed sale unnoticed

**Found by** an independent model-run test of restores, and separately by one of overlapping faults.

**Symptom.** The root was restored from a copy made after a sale's last key and before its close or pause, and every node restarted. The sale was open again without `data_loss`, and a key that had got `closed` got a seat.

**Cause.** A shard stored the root's tick only with new keys, and the directory's version only in memory.

**Fix.** A shard leader logs each new version of the directory (`SeenDirectory`), and its `Join` reports the highest. An admin reply does not wait for that commit, because creations, edits and closes must work while the shards are down, so a loss within it remains undetected.

**Cost.** One small log entry on every shard for each batch of directory changes: at most 200 a second for offers. One more operation and snapshot piece in disk format 5.

**Test.** `RestoredRoot.LostCloseStopsTheSale`.
