# A returning replica stalled claims

**Found by** an independent model-run test of overloads.

**Symptom.** At 60% of the capacity, claims stalled for 1.6 to 5 s while the followers of one machine caught up.

**Cause.** A catch-up took CPU time whether or not either machine had any to spare. [The first pacing](catch-up.md) still allowed entries 26 MB/s, four times the log's rate in that test,
and snapshots 260 MB/s. It also ended whenever a commit took 40 ms, which a shortage of CPU time causes.

**Fix.** `CatchUpPacer` paces snapshots too. Every 100 ms it halves the rate if the leader or the follower waits for a core a fifth of the time, or the leader is 75% busy, and otherwise raises it by a quarter.
The rate never falls below 1.5 times the log's, or 8 MB/s, so the follower still catches up. While it is reduced, the pacing ends only after 300 ms without a commit.

Three cores stood for three machines, with the leaders of four shards on the first. The load was 580,000 claims/s, and the replicas of the third returned after 18 s. The machine was shared with other work.

| Two runs each | Slowest claim before the return, ms | In the 8 s after it |
|-|-|-|
| Before the fix | 113, 145 | 562, 555 |
| With the fix | 114, 147 | 146, 174 |
| With the fix, and no outage (one run) | 129 | 125 |

At 750,000 claims/s, claims took 1.2 to 1.4 s before the fix, with it, and without any outage: that load exceeds what three replicas can serve there, which no pacing changes.
Groups of five and separate machines were not measured again.

**Cost.** Without spare CPU time, a snapshot and the entries after it take about twice as long as the log needed to produce that state, or until the load falls. In the runs above, the
former pace made the replicas ready after 5 s; with the fix they were not ready after 8 s. A snapshot under load starts at 33 MB/s and needs 1 s to reach its full rate.

**Test.** `RaftSnapshotPacing.*` and `RaftCatchUpPacing.ShortageOfCpuTimeLowersTheMinimumRate` check the rates. No test measures the stall itself, which takes five idle cores and a calibrated load.
