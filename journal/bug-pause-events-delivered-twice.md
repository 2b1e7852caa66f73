# The libraries delivered a pause and its resumption twice

**Found by** an independent model-run test of the client libraries.

**Symptom.** While a shard was down, a reconnected subscription stalled, and then delivered `holds_paused` and `holds_resumed` again.

**Cause.** To detect a missed resumption, the libraries read the sale. That read needs every shard, and its result was newer than the events that
waited in the stream.

**Fix.** The stream alone decides: it reports a pause before its first heartbeat, so a heartbeat without one means that the holds have resumed.

**Cost.** A missed resumption is delivered 250 ms after the reconnection.

**Test.** `TestSubscriptionInfersAResumptionOnlyFromItsStream`, and its counterpart in `recovery.test.ts`.
