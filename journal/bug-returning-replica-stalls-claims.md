# A returning replica stalls claims (open)

**Found by** an independent model-run test of overloads.

**Symptom.** At 60% of the capacity, claims stalled for 1.6 to 5 s while the followers of one machine caught up.

**Cause.** A catch-up takes CPU time whether or not the leader has any to spare.

**Fix.** Partial: [the catch-up is paced](catch-up.md). In two later runs of the original case, at about 550,000 claims/s, the slowest claim took 360 and 2,077 ms,
against 159 and 101 ms before the return. The leaders went from 0.67 to 0.77 cores in both.

**Test.** None shows the stall: it takes five cores, a calibrated load and a minute. `tests/unit/raft/catch_up_pacing_test.cpp` covers the pacing only.
