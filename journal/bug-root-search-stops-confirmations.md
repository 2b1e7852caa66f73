# A shard that was cut off from the root stopped confirming after 5 s

What this entry leaves open was [fixed later](bugs-root-outages.md).

**Found by** an independent model-run test of releases during a partition, and again by a test of overlapping faults.

**Symptom.** Every link between a shard and the root was cut, and the gateways reached both. After about 5 s, confirmations and releases got 503 until the cut had healed. 0.4.0 had no such search.

**Cause.** [The search for a hidden path](bug-hidden-path-to-the-root.md) hands over to each follower in turn, and a new leader serves only after it has joined the root.

**Fix.** A serving leader with running holds or offers does not hand over without evidence of a better path.

**Not covered.** Without running holds, as in a paused sale, the search still ends the shard's answers to winners' retries and to confirmations.
A second independent test showed the same after 3 s with running holds, if the leader is also cut off from a follower. That handover stays, because it repairs [three cuts](bug-three-cuts-separate-leaders.md), and this case takes ten.

**Rejected.** Removing the search: a shard without holds would again grant nothing although a path remains.

**Cost.** While holds run, a path that only a follower has to the root's followers is not found, so that shard grants no seat until a cut heals.

**Test.** `RestoredShardTest.ConfirmationsContinueThroughALongCutFromTheRoot`, and the expected failure beside it.
