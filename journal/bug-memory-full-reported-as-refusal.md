# The libraries reported `memory_full` as a refusal without effect

**Found by** an independent model-run comparison of the libraries with `docs/guarantees.md`.

**Symptom.** `memory_full` at a call's first attempt was an `APIError`, and `ClaimRefused` in `examples/checkout.py`. The guarantees call that outcome unknown.
We showed this with a mock gateway, and did not see a real cluster grant such a key.

**Cause.** The libraries counted only their own attempts. After a failover the cluster can have a second copy of a claim, which nothing fences once memory is free.

**Fix.** `memory_full` is always an `UnknownOutcomeError` whose cause has the code, and `OutcomeUnknown` in the example. It is still not retried.

**Cost.** A TypeScript program finds the code in `cause`. Go's `errors.As` finds it as before.

**Test.** `TestMemoryFullIsAnUnknownOutcomeWithoutARetry`, and its counterpart in `client.test.ts`.
