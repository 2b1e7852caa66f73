# A library's pending claims delayed its confirmations

**Found by** an independent model-run test of the client libraries.

**Symptom.** Without a root leader, and with 200 claims a second over 200 sales, a Go client's confirmations took 11.5 s in the median. The libraries'
new limit on attempts in flight had introduced this.

**Cause.** Claims, confirmations, releases and lookups shared their permits, and each batch of claims kept one until the gateway's deadline.

**Fix.** Each operation has its own permits, in both libraries. The median is 4 ms in that run.

**Cost.** A client with a backlog of all four operations has up to four times as many batches in flight.

**Test.** `TestStalledOperationsDelayNoConfirmation`, and its counterpart in `attempt_limits.test.ts`.
