# Replaced checks of the simulator allowed more than their cause

**Found by** a model-run review of four commits that had each changed a check after a failed seed.

| Commit | Real cause | It allowed | Now |
|-|-|-|-|
| 30640a4 | A gateway hears of a new leader up to three links later | The whole recovery timeout of 10 s | Three polls and round trips after everything else is healthy: about 150 to 200 ms. The longest in 6,000 seeds was under 60 ms |
| 30640a4 | A batch of the final audit can exceed a quota that an overload has reduced | Any number of refusals, if each batch had one answer | One refusal. The second attempt is in a batch below the smallest quota |
| 60c6dd0 | In `none` seed 34933 at 0e9c1c7, a shard leader had no connection to the root's leader for its first 71 ms, while its followers had one. That is a cut, so the handover was right | Any change of any leader, until every shard had joined | One term for each shard whose leader has not joined at the start, within 300 ms |
| 686851e | The residual backlog can belong to one of two shards | The time for that worst case, in every seed | The time for the largest backlog that a shard really has |
| 08474a2 | The model charged replicas 100 µs a message | No target changed | Unchanged |

The last model now charges 5 µs to send and 5 µs to receive, which matches the 7 to 10 µs measured on loopback, and gateways pay more than before. With 100 µs on every node, 17 of 20 seeds
miss the p99 of 150 ms. The present model's highest p99 in 100 seeds is 110 ms, and none of them reaches its limit on the slowdown.

**Test.** These are the tests. No mutation shows the tighter bounds.

## Later changes

A second review covered the changes to the simulator after 06f8cc3.

| Change | Result |
|-|-|
| Batches time out | It rarely found [its bug](bug-release-outlives-batch-timeout.md), and no test required the event. It now has a directed trial. Without its probe, a release fails 66 of 300 `cut` seeds |
| Small limits on a page's steps | Sound. A collector that skips one shard's rows between steps fails 47 of 200 `none` seeds |
| Root rollbacks of any age, among other faults | Stricter than before. It lacked a restored disk with [an uncommitted cut](bug-restored-root-commits-old-cut.md) |
