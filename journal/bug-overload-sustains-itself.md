# Bulk clients sustained an overload

**Found by** an independent model-run test of the changes to overload handling.

**Symptom.** Three connections pipelined claims under backpressure, without a refusal. After a burst of 3 s from others, a third of all claims was still refused 12 s later.

**Cause.** An [attempted fix](bug-claims-unread-after-starvation.md) lifted a connection's limit of 16,384 pending requests for 1.9 s after each refusal. The bulk connections then filled the lane,
which caused the next refusal.

**Fix.** That change is undone. It needed no fault to do harm, and had not ended the overloads that it was for.

**Rejected.** Lifting the limit only while the oldest request is old renews itself too, because a full lane makes it old. Not tried: refusing a connection's own excess without admitting it to the lane.

**Cost.** Claims can again wait unread behind 16,384 pending ones of their connection.

**Test.** `OverloadTest.RefusalDoesNotEndTheBackpressureOnPendingClaims`.
