# Reads of a sale with a waitlist exceeded the acknowledged count

**Found by** an independent model-run test of recorded histories under faults.

**Symptom.** After a gateway's crash with 40 seats in flight, every read exceeded the acknowledged count, although the sale delivered 1,000 seats a second.

**Cause.** A shard's count of receipts included those of positions, so the root did not let such a read end by its receipts.

**Fix.** A shard counts only the receipts below its first position, and the root treats these reads like any other.

**Rejected.** Excluding receipts only after the last seat fails for a read that starts earlier and then sees the receipts of positions.

**Cost.** Such a read waits up to 500 ms for later seats, as it does without a waitlist.

**Test.** The simulator's `lost_gateway` mode gives half of its sales a waitlist; 9 of 16 seeds failed without the fix.
