# A failover sent a cancelled claim again

**Found by** an independent model-run test of the client libraries.

**Symptom.** A claim whose only copy was lost was cancelled after 15 ms. At 70 ms the library sent it to another gateway, and it took a seat.

**Cause.** Retries rebuilt the batch without its cancelled calls, but failover copies reused the first body.

**Fix.** Every copy is built anew and keeps its own list of calls, because any copy can be the one that is answered.

**Cost.** One more encoding for each copy.

**Test.** `TestCopyOmitsCancelledCalls`, and the same case in `stale_copy.test.ts`.
