# The replica with a hung disk was never safe to stop

**Found by** an independent model-run test of the fixes to the operator's tools.

**Symptom.** `--safe-to-stop` refused the follower whose disk had to be replaced, although both peers were healthy.

**Cause.** Since [its leader no longer counts it](bug-stalled-disk-counted-as-healthy.md), the group has a ready but unhealthy replica, and the count did not say which.
`disk_stalled` cannot say it either, because the leader of an idle group still counts that replica.

**Fix.** A leader's status lists its `unhealthy_followers`, and the check allows for the candidate if it is one of them.

**Cost.** One field in `/v1/status`.

**Test.** `test_follower_whose_disk_hangs_may_stop` and `ClusterHealthTest.OnlyTheFollowerThatTheLeaderOmitsMayStop`.
