# A leader with a stalled disk resigned late

**Found by** an independent model-run test of storage faults, on real processes.

**Symptom.** After a follower had been down and had caught up, a leader whose disk stalled kept its role for 1.5 s instead of 300 ms.

**Cause.** A leader tolerates a stall of three times its followers' sync delay. The follower's absence counted as such a delay, and the average decays only while the group writes.

**Fix.** `SyncComparison` discards the measurements of a follower that was absent, once it has caught up. It costs nothing. An absence of under 2 s [still counted](bug-stalled-leader-after-short-pause.md).

**Test.** `SyncComparisonTest.ForgetsTheDelayOfAnAbsentFollowerOnceItHasCaughtUp`.
