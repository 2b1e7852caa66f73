# A follower with a hung disk counted as healthy

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `--safe-to-stop` approved the stop of the follower's peer, and the shard then committed nothing.

**Cause.** Health followed heartbeats and the sent index. An idle group writes nothing that could reveal the disk.

**Fix.** The leader does not count a follower that has stored none of its appends for 2 s. For an idle group, `DiskProbe` syncs one block of an unnamed
file each second. A write that lasts 3 s fails `status`, blocks the stop of a peer and raises `TallytreeDiskStalled`.

**Cost.** One thread and one 4 KiB sync per second in each replica. A file system without `O_TMPFILE` gets a warning and no probe.

**Test.** `test_replica_may_not_stop_while_the_disk_of_a_peer_hangs` and `RaftFailover.FollowerThatAnswersButStoresNothingIsNotHealthy`.
