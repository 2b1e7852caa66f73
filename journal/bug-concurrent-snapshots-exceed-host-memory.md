# Replicas of one host could load more snapshots together than fit

**Found by** reasoning about [the memory budget](memory-budget.md).

**Symptom.** A host whose replicas are at their budgets has room for one and a half snapshots. When it returns after a pause, all its replicas receive one.

**Cause.** Each replica counts the host's available memory as its own.

**Fix.** A follower discards a partial snapshot once less than a tenth of its used plus available memory is left. It retries after a random delay of up to 4 s, which doubles up to 64 s,
so the replicas take turns. The monitor samples every 10 ms while another copy of the state would not fit. A lock for each host was rejected: containers share none, and a paused holder would block the others.

In one run each, three followers with 600 MiB together returned to an emulated host of 900 MiB, whose `/proc/meminfo` followed their resident memory. Before the fix they exceeded it by 77 MiB.
With it, 95 MiB stayed free; they discarded four transfers and had their snapshots after 8.2 s instead of 2.5 s.

**Cost.** Discarded transfers. A replica that can never fit the snapshot stays behind and logs a warning at each attempt.

**Test.** `test_follower_postpones_a_snapshot_while_its_host_lacks_memory` replaces `/proc/meminfo`; no test uses a real cgroup. `RaftSnapshotAdmission.FollowerDiscardsASnapshotThatExhaustsTheMemoryAndRetries`.
A first version of the test lowered `RLIMIT_DATA` instead, and the follower still aborted: the pool maps 64 MiB at a time, which exceeds the margin. That limit is not shared, and the budget leaves room under it.
