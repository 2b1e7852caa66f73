# A replica that kept exiting on a full disk counted as healthy

**Found by** an independent model-run test of the operator's tools under disk faults.

**Symptom.** A follower's volume was full. Each restart found space for a few seconds of writes, in which `--safe-to-stop` approved a peer. The shard then granted nothing for the 10 s of that stop. Prometheus fired no alert during 32 exits.

**Cause.** [The mark of a fatal error](bug-io-error-forgotten-at-restart.md) covered only EIO. Each restart also resets the `for` of every alert.

**Fix.** Every storage error that ends the store leaves the mark, which needs no data block. An alert counts a node's restarts, whatever their cause.

**Cost.** After space is freed, `status` still fails until a minute after the last exit.

**Test.** `IoFailureTest.DiskProbeOfTheNextProcessReportsAFullDisk`, and a case of `deploy/alerts_test.yml`.
