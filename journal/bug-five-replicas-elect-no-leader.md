# A group of five elected no leader, although one replica reached a majority

**Found by** an independent model-run test of overlapping faults, on real processes.

**Symptom.** Two root replicas were stopped, and the link between two of the others was cut. The third reached both and had the same log, but there was no election for as long as the cut lasted.

**Cause.** Of two pre-candidates with equal logs, the one with the higher index always yielded. The two that could never win thus refused the one that could.

**Fix.** A replica whose own pre-vote has timed out also grants the request of a replica that it outranks, and keeps its own pre-vote.

**What remains.** If the third replica lacks an entry that one of the others has, Raft's election rule forbids the vote. A fix needs a log transfer between followers, which was not built.
It takes three faults, one more than a group of five promises to survive.

**Cost.** After a failed pre-vote, two replicas can become candidates together, and one then withdraws its vote.

**Tests.** `RaftFiveFailover.ElectsTheOnlyReplicaThatReachesAMajority`, and the expected failure beside it.
