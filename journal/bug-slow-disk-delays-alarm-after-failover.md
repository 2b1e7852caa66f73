# A slow disk delays the alarm beyond 2 s after a failover of the root

**Found by** an independent model-run test of double faults, in 4 of 317 runs. [Fixed since for syncs of up to 600 ms](alarm-bound.md); the rest of this entry predates that.

**Symptom.** The alarm came 2.04 to 2.21 s after the last grant. The root's leader had failed, and its successor's syncs took about 600 ms.

**Cause.** With one replica of three down, every step waits for the slow disk: the vote, the new term's first entry, and the alarm's own entry. If the slow replica wins
the election and its sync outlasts the election timeout, it resigns, and a second election follows. The unit test has that worse case:

| Sync, ms | 0 | 100 | 200 | 300 | 400 | 500 | 600 |
|-|-|-|-|-|-|-|-|
| Alarm after the last grant, ms | 187 | 484 | 780 | 1,080 | 2,584 | 3,184 | 3,784 |

**Not attempted.** A leader could stay while every quorum needs its disk, which changes the replication protocol. Three syncs of 600 ms and the failure's detection would still take about 2 s.

**Test.** `LateAlarm.FailoverWithASlowDiskMeetsTheBound`, an expected failure.
