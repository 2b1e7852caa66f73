# A leader with a stalled disk resigns late after a follower's short pause (open)

**Found by** an independent model-run test of the fix for [late resignations](bug-stalled-leader-resigns-late.md), on real processes.
It is not a regression of the [handover policy](bug-handover-policy.md): before both changes, the same faults stalled claims for 1.17 s.

**Symptom.** A shard's follower was paused for 1.5 s under load. After 5 idle seconds the leader's disk stalled, and no seat was granted for 1.51 and 1.56 s in two runs,
against 0.26 s without the pause. No claim failed.

**Cause.** `Leader::poll_failure` records a follower's absence only after a closed connection or `kAbsenceTimeout`, which is 2 s. A shorter silence still counts as sync delay,
and so extends the stall that the leader tolerates. By the code, a short cut or a short stall of the follower's disk does the same; neither was run.

**Fix.** None was attempted. The leader could record the absence once the follower has not replied for `kMaxElectionTimeout`.

**Test.** `test_stalled_leader_resigns_in_time_after_a_short_follower_pause`, an expected failure.
