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

**In TypeScript.** Under a limit of 32, of which Node.js uses 20, its slowest claim took 7.6 to 8.0 s, and 12 to 18 s with DNS names. No claim failed in these runs.
Each of hundreds of waiting attempts built a request and a TLS socket every 100 ms, and new attempts overtook them. Now they wait in one queue for each URL, only the first polls, and each new connection wakes the next.
In one run each, the slowest claim took 2.3 s, and 2.2 s with DNS names, against 1.6 s without a limit ("only one of the attempts without a descriptor tries new connections").
