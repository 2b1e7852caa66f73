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

A third review covered the last changes before 0.5.0.

| Commit | Change | Result |
|-|-|-|
| bbe55a1 | After any degraded time, the audit allowed a hold twice its length | It now adds the lesser of that length and the measured degraded time. Random faults do not expose the mutation `hold_extended_in_full` in 3,000 seeds, so a directed trial does: 3 of the first 69 seeds fail, and none of 300 under the old bound |
| c70942d | Any confirmation or release could be indeterminate in a failover | Now only if its key has a void. Reporting every resent one so fails 4 of the first 12 seeds |
| d5ca82a | After a loss, any request for a deletion excused a forgotten void | A refused request no longer does |
| 42d91b1 | One of the 48 `overload` seeds caused a refusal | Half of them now give a shard's claims a CPU cost, and 18 do |
| 290ba31 | Only a unit test detected `hold_returns_queued_twice` | A directed trial resets a shard's session while the root syncs a return. The simulation detects the mutation again |
| 52db0fe | `NeverMakesAGapOfACountedSeat` marks the seat as counted itself | Sound: without the server's call, seed 443 fails. A second test now covers a seat with a retry |
| 5dd4545 | The test of a lost confirmation adds a claim after a slow reply | Sound. With that claim forced, it still fails if the root omits the changes from its `JoinReply` |
| 1758031 | The libraries' tests of a foreign probe drive the pool directly | Sound. They fail if the instance is ignored or a stream is never ended |
| b84b942 | The test of a batch's refusals keeps a free position | Sound. Its assertion is unchanged, and the other answer is documented |
