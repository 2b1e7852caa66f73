# Where a silent failover's time goes

## Problem

At the full-size peak, a paused leader machine stalled the tour for 152 to 398 ms, against a target of 200.

## The phases

One shard and two gateways served the tour's scenario at 150,000 claims/s, on three cores of a busy machine. The shard's leader was stopped three times, 3 s apart. A temporary patch logged the phases, in ms after the signal.

| Phase | First fault | Second | Third |
|-|-|-|-|
| The first follower's timeout | 36 | 50 | 47 |
| The second one's, and the pre-vote | 50 | 60 | 57 |
| The vote, with its syncs | 82 | 61 | 58 |
| The first commit | 115 | 67 | 65 |
| The join with the root, and the announcement | 117 | 70 | 66 |
| The stall | 431 | 147 | 157 |
| The slowest claim before the fault | 39 | 46 | 52 |

The first fault had a vote and a commit of over 30 ms each; we did not find why its stall was so much longer. Otherwise the election and the first commit take under 10 ms.
A stall is the timeout, the usual latency, and about 35 ms for the resent backlog. At full size the usual p99 is 60 to 200 ms and the timeout was [100 to 148](measured-timeouts.md#the-shortest-timeout-is-the-groups), so
no change of the election can meet the target there. A follower now logs the timeout that expired.

Before the changes below, a full-size run lost the root's leader for about 200 ms, and a shard's for about 85. The root's election took 5 ms, and its timeout was not logged. 200 ms is the minimum plus the limit of the slow peak,
which one delay of 75 ms in the previous minute sets; that cause is not confirmed. The shards do not find a new root late: with three shards, two combiners, 60,000 claims/s and the data in memory,
eight stops of the root's leader stalled claims for 67 to 72 ms, with timeouts of 50 to 57. On the shared disk, three such stops stalled them for 439, 67 and 69.

## Changes

**A real failure no longer lengthens the next timeout.** The time of every election counted as the leader's lateness. A silence now ends at the *former* leader's next frame, which a lost machine never sends; a deposed leader therefore sends one to every peer.
The estimator's slow peak could raise the next timeout from 50 ms to 200 for a minute. Over three faults in a row, the first follower's timeout expired at 48, 53 and 117 ms before the change, and at 36, 50 and 47 after it;
for the root at 43, 48 and 100, and then at 38, 47 and 50. These are single runs.
`shared_cores` has no election in 60 seeds, before or after.

The first version gave a voter the ordinary timeout on its candidate, and a candidate with syncs of 500 ms then lost its term. That timeout still includes the current silence.

**Both followers get a burst at once.** On separate hosts no follower trails by design. But `CatchUpPacer` limited whichever follower was second to 1.5 times the log's growth of the previous 12 ms, also a current one.
At the start of a sale and after a failover, commits therefore depended on one follower. Pacing now starts only once a frame has left entries unsent.

**Survivors share the leaders.** Between equal logs the lowest replica index won, so one host got all leaders of a lost one. [The order of replicas](regions.md#options) now spreads them.
Balancing required every replica to be healthy, and now only the successor. A handover restarts a snapshot's transfer to the third replica, which the backoff bounds.

| Not built | Reason |
|-|-|
| A smaller margin than four times the recent lateness | It trades directly against [wrong suspicions](measured-timeouts.md#elections-on-a-saturated-host) |
| A margin without the follower's own stalls | It gains only if both followers stall for longer than the leader, which is the busiest |
| No grace period for the second follower | It gains at most 10 ms, and a paused follower could grant a pre-vote with the leader's frames unread |
| TCP's acknowledgements as evidence of a live machine | A stopped process still sends them |
