# A disk that failed every sync counted as healthy

**Found by** an independent model-run test of the fixes to the operator's tools.

**Symptom.** In an idle group, `--safe-to-stop` approved the leader while a follower's syncs failed with EIO. That follower exited at the election, and the shard stopped.

**Cause.** `DiskProbe` treated a failed write as a completed one.

**Fix.** The 3 s run from the start of the first failed write until one succeeds. A full disk and a missing `O_TMPFILE` are still tolerated, because the log needs neither space nor that flag.

**Cost.** None.

**Test.** `DiskProbe.FailedSyncDoesNotCountAsCompleted`. [Slow syncs](bug-slow-syncs-pass-disk-probe.md) and [intermittent errors](bug-intermittent-errors-pass-disk-probe.md) were fixed later.
