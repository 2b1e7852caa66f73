# A follower with a hung disk accumulated snapshots

**Found by** an independent model-run test of storage and memory limits.

**Symptom.** After 8 snapshots, such a follower used 280 MiB and the other one 111 MiB.

**Cause.** Each received snapshot waited in the store's queue of pending writes.

**Fix.** While a snapshot is unstored, the follower neither rejects an append nor loads a piece. Only a rejection starts a transfer, so the leader also stops creating snapshots for it.
The same test now ends with one snapshot, and 93 against 88 MiB.

**Cost.** None.

**Test.** `test_hung_follower_keeps_at_most_one_snapshot` and `RaftSnapshotAdmission.FollowerLoadsNoSnapshotWhileOneIsUnstored`.
