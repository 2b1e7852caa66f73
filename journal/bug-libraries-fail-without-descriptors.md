# With few spare file descriptors, the libraries failed claims

**Found by** an independent model-run test of the client libraries.

**Symptom.** With a limit of 64 descriptors, 2,000 claims/s over 200 sales and TLS, thousands of 24,000 claims ended with `UnknownOutcomeError` after 30 s
on a healthy cluster. TypeScript needed no fault, and Go an outage of 4 s.

**Cause.** An attempt that found no idle connection failed at once with EMFILE. That freed its permit, so waiting calls did not merge, and marked the gateway
unreachable, which added copies and probes.

**Fix.** Such an attempt keeps its permit and waits, within its timeout, for the gateway's next idle connection. It also tries a new one every 100 ms.
In one run each, no claim failed; the slowest took 3.1 s in TypeScript, and 4.2 s in Go with the outage.

**Cost.** None while descriptors are free. Without them, the library still takes every descriptor that its process closes.

**Test.** `clients/go/descriptors_test.go` and `clients/typescript/test/descriptors.test.ts`.

**With DNS names.** A later independent test found that Go still failed 1,017 of 60,000 claims under a limit of 32, because the error of a lookup hides `EMFILE`.
After a lookup failure other than "no such host", it now dials the name's previous address (`TestLookupWithoutADescriptorDoesNotFailAConnectionToAKnownHost`).
TypeScript failed no claim in that test, but its slowest took 12.3 s instead of 7.3 s. That is not traced.
