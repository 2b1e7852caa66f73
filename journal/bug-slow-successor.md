# A slow follower and a cut-off replica exchange the lead (open)

**Found by** an independent model-run test of the [new handover policy](bug-handover-policy.md), on real processes. **It is a regression of that policy:**
the former one settled on the healthy replica in one term in 5 of 5 such runs. It could enter the same cycle, but rarely: the test below failed in 2 of 10 runs with it, and in 6 of 6 with the new one.

**Symptom.** `root-1` led and was cut off from one gateway, each sync of `root-0` took 40 ms, and `root-2` was healthy. In 5 of 6 runs the root went through 7 to 11 terms.
In three, the slow replica still led after 15 or 30 s. Where it was measured, the median claim took 48 ms instead of 6. No claim failed, and the alarm was on time.

**Cause.** `CutPolicy::select_successor` breaks a tie by the lowest peer index and ignores the sync delay. The slow leader then hands over to the next index, in `Leader::find_successor`,
whichever children that replica has lost. Only the handovers for a slow disk back off exponentially, so the slow replica leads for longer each time.

**Fix.** None was attempted. A slow leader could skip the replicas that have lost a child, or `select_successor` could break ties by the next index.

**Test.** `test_healthy_replica_succeeds_a_cut_off_leader_despite_a_slow_follower`, an expected failure.
