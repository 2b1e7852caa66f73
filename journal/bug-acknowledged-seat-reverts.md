# An acknowledged seat became unconfirmed

**Found by** an independent model-run test of recorded histories under faults.

**Symptom.** A former shard leader led again, and a page showed a seat as `acknowledged`. After a power loss it was `unconfirmed`.

**Cause.** A leader records a receipt before its commit, and a page waits only for the receipts of the current term. An uncommitted one stayed in that
replica, and in its snapshots.

**Fix.** When a leader first uses a sale, it logs each acknowledgement that it has but that is not committed. Pages wait for those too.

**Rejected.** Discarding them cannot restore the gaps that they replaced, and the replies were in fact written.

**Cost.** One pass over the sale's delivery map in each term, which reads 24 bytes for every 64 seats.

**Test.** `RequestServerTest.NextTermLogsTheReceiptsThatAnEarlierOneHasNotCommitted`.
