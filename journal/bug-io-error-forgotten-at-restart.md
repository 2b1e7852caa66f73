# A restart hid an I/O error of the log

**Found by** an independent model-run test of the operator's tools under disk faults.

**Symptom.** Under load, every 300th sync of a follower failed with EIO. It exited and was restarted every 3 s, and `status` was healthy in 14 to 17 of 20 polls. `--safe-to-stop` approved a peer, and the shard then stopped at the next error.

**Cause.** Only the [probe's memory](bug-intermittent-errors-pass-disk-probe.md) held an error, and only one of its own. Under load the log meets nearly every error first, and that ends the process.

**Fix.** A store that fails with a storage error creates the file `io-error`, and the next process's probe counts the minute from its time. The file is not synced, and a disk that refuses it leaves no mark; such a disk also fails the probe.

**Cost.** None.

**Test.** `IoFailureTest.DiskProbeOfTheNextProcessReportsAFailedSync`.
