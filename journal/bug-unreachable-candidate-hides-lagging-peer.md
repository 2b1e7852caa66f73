# An unreachable replica was safe to stop beside a lagging one

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `--safe-to-stop` approved a follower that did not answer the command, although the other follower was not caught up.

**Cause.** The check assumed that the leader does not count such a candidate either, and so tolerated one missing replica.

**Fix.** It reads the leader's `unhealthy_followers`, also for the spare replica of a group of five.

**Cost.** None.

**Test.** `ClusterHealthTest.UnreachableFollowerThatTheLeaderCountsMayNotStopBesideALaggingOne`.
