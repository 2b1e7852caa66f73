# Concurrent voids failed without a fault

**Found by** an independent model-run test of the client libraries.

**Symptom.** All of 5,000 concurrent voids over TLS failed in TypeScript, on 10,110 connections. In Go they delayed claims by 8 s.

**Cause.** Voids are not batched, and [nothing limited the connections](bug-library-connection-storm.md).

**Fix.** Voids and reads have 64 permits each, apart from those of batches. The same run opened 250 connections, and no call failed.

**Cost.** A client completes at most 64 voids per round trip.

**Test.** `attempt_limits_test.go` and `attempt_limits.test.ts`.
