# A slow follower and a cut-off replica exchanged the lead

**Found by** an independent model-run test of the [handover policy](bug-handover-policy.md), on real processes. It was a regression of that policy.

**Symptom.** `root-1` led and was cut off from one gateway, each sync of `root-0` took 40 ms, and `root-2` was healthy. In 5 of 6 runs the root went through 7 to 11 terms.
In three, the slow replica still led after 15 or 30 s, and the median claim took 48 ms instead of 6.

**Cause.** The handover for a cut ignored the successor's disk, and the handover for a disk ignored the successor's lost children.

**Fix.** Both consider both. A slow leader prefers a follower that has lost no child, and then reports itself as slow, for 32 s at first. A cut-off leader prefers
a [tunnel](bug-two-cuts-withhold-alarm.md) to a slow successor, so the exchange also ends if there is no third candidate.

**Cost.** A slow disk is known only once its replica has led, so the lead can still pass through it once.

**Test.** `test_healthy_replica_succeeds_a_cut_off_leader_despite_a_slow_follower`.
