# `check` passed a run in which a gateway never raised the alarm

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A gateway that reached a majority had no alarm 8 s after the sell-out, and `check` reported no violation.

**Cause.** It judged each subscription only until its end, and a gateway that misses the alarm ends its subscriptions.

**Fix.** The last subscription of a gateway that never fired owes the alarm until the end of the run.

**Cost.** None.

**Test.** `CheckerTest.DetectsGatewayThatEndsItsSubscriptionAndAcceptsNoOther`.
