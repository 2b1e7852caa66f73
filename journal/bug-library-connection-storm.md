# The libraries stayed down after a network outage

**Found by** an independent model-run test of the client libraries.

**Symptom.** At 500 claims/s over TLS and an outage of 10 s, 4,960 (TypeScript) and 16,833 (Go) of 22,500 claims failed, while the cluster was
healthy.

**Cause.** Each queue started up to 40 batches a second during the outage, and each attempt opened its own connection. The handshakes then took longer
than the attempt timeout, and started again.

**Fix.** An attempt needs a permit, and its timeout starts only then. A batch that waits for one keeps counting as in flight, so the existing doubling
merges later calls. First attempts and retries have separate permits. No claim failed in that run, and the slowest took 4.5 s and 1.0 s after the
outage.

**Rejected.** By reasoning: a connection limit in the HTTP library spends the attempt's timeout in its queue and blocks probes. A permit held across
retries lets one failed shard block everything for 30 s.

**Cost.** At most 128 new batches are in flight. If that many wait for a failed shard, later calls wait too. A call that is still in its queue has no
retry timeout yet, so with a long backlog it can end after twice that time.

**Test.** `attempt_limits_test.go` and `attempt_limits.test.ts`.
