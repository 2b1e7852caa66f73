# A library announced `holds_resumed` for a failed sale

**Found by** an independent model-run review of the client libraries. It was shown with mock gateways only.

**Symptom.** A sale's holds were paused, the sale failed, and its subscription reconnected. The library delivered `holds_resumed`, although nobody had resumed them.

**Cause.** The libraries infer a missed resumption from a new stream that reports no pause before its first heartbeat. The stream of a failed sale never reports one.

**Fix.** They infer nothing after `failed`. It costs nothing.

**Test.** `TestSubscriptionInfersNoResumptionForAFailedSale`, and its counterpart in `recovery.test.ts`.
