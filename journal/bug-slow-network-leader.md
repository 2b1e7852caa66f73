# A leader stayed behind a slow link, and a lossy host caused elections

**Found by** independent model-run tests of real processes with delayed and dropped packets.

**Symptom.** A leader with a round trip of 140 ms to the other hosts kept its role, and their claims took 430 ms. A host with 20% packet loss
still caused 2 to 5 elections a minute under the [handover policy](bug-handover-policy.md).

**Cause.** The policy compared only reachability. It could not wait out three lost transmissions in a row either, because a handover was the only way to deliver the alarm.

**Fix.** Replicas probe each other (`PeerProber`), since a leader alone cannot tell its own slow link from a group that is far apart. The upper quartile of the round trips shows delay and loss alike.
A slow leader hands over, and a slow follower is avoided, as with a [slow disk](bug-slow-successor.md). Where lost links soon return, a [tunnel](bug-two-cuts-withhold-alarm.md) replaces the handover.

**Failed attempts.** At first every probe counted. A leader whose log saturated its links then looked slow, and 7 of 12 seeds of `low_bandwidth` and 2 of 12 of `zones` changed leaders during an overload.
Probes now do not count during an overload or a follower's catch-up, so a slow leader stays for as long as its shard is overloaded.
A load just above the log's bandwidth fills the links before it exceeds the window, which caused a handover in about 10 of 120 seeds of `low_bandwidth`. A queue that the log's own probe has revealed therefore counts
as an overload too, and discards the earlier round trips; none of those seeds then hands over.
A queue of 20 to 60 ms delays the round trips and makes no commit late, which still caused handovers in `zones` seed 4 and `low_bandwidth` seeds 17 and 42. A leader with such round trips now probes its log
first, and hands over only if the empty log is slow too.
With damping only after a returned link, each group still had one handover at its first long loss, which failed the lossy host's test in 4 of 20 runs. A replica's slow probes now start
the damping too, and 30 of 30 runs passed. A lossy host without a replica can still cause that one handover in each group.

**Cost.** 16 small frames a second between two replicas.

**Tests.** The simulation mode `slow_host`, `test_lossy_machine_deposes_no_healthy_leader`, `PeerProberTest` and `CutPolicyTest.PrefersATunnelAfterAShortLoss`.
