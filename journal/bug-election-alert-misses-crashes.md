# `TallytreeFrequentElections` missed a burst of leader crashes

**Found by** an independent model-run test of the fixes to the operator's tools.

**Symptom.** Eight leaders were killed in 8 s, and no alert fired.

**Cause.** Since [the false alert was fixed](bug-false-election-alert.md), the rule summed counters that a crash resets before the next scrape. A counter on the followers
would be reset too when every replica crashes in turn.

**Fix.** The rule also sums the steps of the group's highest term, which is durable. It omits steps of 100 or more, which come from recovery.

**Cost.** A subquery of 60 steps. One recovery step in 10,000 is small enough to count as elections.

**Test.** `deploy/alerts_test.yml`.
