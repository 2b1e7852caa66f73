# A leader with a stalled disk resigned late after a follower's short pause

**Found by** an independent model-run test of the fix for [late resignations](bug-stalled-leader-resigns-late.md), on real processes.

**Symptom.** A shard's follower was paused for 1.5 s under load. After 5 idle seconds the leader's disk stalled, and no seat was granted for 1.51 and 1.56 s in two runs,
against 0.26 s without the pause. No claim failed.

**Cause.** A follower's absence was recorded only after a closed connection or 2 s. A shorter silence counted as sync delay, which extends the stall that the leader tolerates.
So did a stall of the follower's disk. That average decays only while the group writes, and a stalled leader wrote four probes and then nothing.

**Fix.** A silence of 300 ms is an absence, because a follower replies within a heartbeat however slow its disk is. A stalled leader also keeps probing while a follower's history extends its
timeout.

That history was at first a moving average, which loses a quarter every 80 ms, so after a stall of a follower's disk the resignation still took up to 600 ms. It is now the longest of the follower's last eight syncs,
which the probes replace in about 110 ms. Four would not do: with syncs that are uniform from 0 to 500 ms, four in a row on both followers are three times faster than the leader's about once in 7,000 long syncs, by calculation.
With eight, three slow disks caused no election in 1,500 seeds of `slow_disks`.

**Cost.** Empty entries during such a stall.

**Test.** `RaftFailover.EarlierPauseOfAFollowerDoesNotDelayAResignation`, `RaftFailover.EarlierStallOfAFollowersDiskDoesNotDelayAResignation`
and `test_stalled_leader_resigns_in_time_after_a_short_follower_pause`.
