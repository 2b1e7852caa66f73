# A disk that failed only some syncs counted as healthy

**Found by** a model's reading of the fix for [failing disks](bug-failing-disk-counted-as-healthy.md), and confirmed by a unit test.

**Symptom.** A replica counted as healthy as long as one probe in 3 s succeeded, although the first error of its log ends it.

**Cause.** A successful write reset `DiskProbe`.

**Fix.** An error marks the disk as stalled for 60 s.

**Cost.** After a single error, `status` fails and a peer is not safe to stop for a minute.

**Test.** `DiskProbe.SuccessfulSyncDoesNotHideARecentError`.
