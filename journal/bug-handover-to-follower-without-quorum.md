# A group of five kept handing over to a follower that could not be elected

**Found by** an independent model-run test of random cuts between real processes.

**Symptom.** Only shard replicas 0 and 4 reached the root, replica 4 was cut off from replicas 1 to 3, and one gateway from replica 0. The shard went through over 40 terms in 15 s.

**Cause.** The leader did not check that its successor reaches a majority, which only a group of five can lack. Another replica won instead, had no root, and handed back.

**Fix.** The handovers for cuts, speed and balancing skip a follower whose probes reach no majority. A tunnel serves the gateway.

**Cost.** None was measured. The count lags a cut by about 1 s, in which one such handover can still happen.

**Test.** `run_follower_without_quorum` in the simulation mode `cyclic_cuts`, with five replicas.
