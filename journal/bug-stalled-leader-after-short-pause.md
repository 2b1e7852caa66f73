# A leader with a stalled disk resigned late after a follower's short pause

**Found by** an independent model-run test of the fix for [late resignations](bug-stalled-leader-resigns-late.md), on real processes.

**Symptom.** A shard's follower was paused for 1.5 s under load. After 5 idle seconds the leader's disk stalled, and no seat was granted for 1.51 and 1.56 s in two runs,
against 0.26 s without the pause. No claim failed.

**Cause.** A follower's absence was recorded only after a closed connection or 2 s. A shorter silence counted as sync delay, which extends the stall that the leader tolerates.
So did a stall of the follower's disk. That average decays only while the group writes, and a stalled leader wrote four probes and then nothing.

**Fix.** A silence of 300 ms is an absence, because a follower replies within a heartbeat however slow its disk is. A stalled leader also keeps probing while a follower's average extends its
timeout. After a follower's disk has stalled, the leader therefore resigns within 600 ms: until the probes have lowered the average, that disk may as well be slow.

**Cost.** Empty entries during such a stall.

**Test.** `RaftFailover.EarlierPauseOfAFollowerDoesNotDelayAResignation`, `RaftFailover.EarlierStallOfAFollowersDiskDelaysAResignationOnlyUntilItIsProbed`
and `test_stalled_leader_resigns_in_time_after_a_short_follower_pause`.
