# `TallytreeFrequentElections` fired after one election

**Found by** an independent model-run test of the operator's tools.

**Symptom.** It fired for every group of five after a restart of the cluster.

**Cause.** The rule measured the term, which recovery raises by up to 1,000,000.

**Fix.** Replicas count the elections that they win, and the rule sums those.

**Test.** `deploy/alerts_test.yml` and `test_election_is_counted_by_its_winner`.
