# A read that was deferred in a pipeline got `unavailable`

**Found by** an independent model-run test of the [longer wait of reads](bug-count-exceeds-acknowledged.md), before its release.

**Symptom.** In the pipeline of a read, an edit and a read of a sale with an unconfirmed seat, the second read got 503 from a healthy cluster.

**Cause.** The gateway gave a read the deadline of its submission, not of its arrival, so the root waited for too long.

**Fix.** A read that can wait has the deadline of its arrival.

**Cost.** A read that is merged with a deferred one can have up to 500 ms less time.

**Test.** `LateReceiptTest.ReadThatWaitedInAPipelineMeetsItsDeadline`.
