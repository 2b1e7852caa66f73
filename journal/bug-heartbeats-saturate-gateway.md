# The heartbeats of idle subscriptions saturated a gateway

**Found by** an independent model-run test of the client libraries.

**Symptom.** 18,000 idle streams with a heartbeat every 250 ms, as the libraries request it, took a gateway's whole core. Its claims took 198 ms.

**Cause.** The gateway granted every requested interval, so nothing bounded the rate of these writes.

**Fix.** `HeartbeatBudget` grants short intervals up to 8,000 heartbeats a second in total. A further stream gets 15 s, which its response states, and the
libraries then keep their timeout of 20 s. Its first heartbeat still comes after the requested interval, because the libraries infer a missed resumption from it.

**Rejected.** By reasoning: an equal share for every stream changes the interval of open streams, and exceeds 2 s at 16,000 streams anyway.

**Cost.** Beyond 2,000 library subscriptions per gateway, only probes detect a paused gateway, which needs
[more behind a shared port](bug-slow-heartbeats-hide-paused-gateway.md). A stream keeps its interval until it ends.

**Test.** `test_heartbeat_budget.py`. `TestSubscriptionKeepsAStreamWithALongerHeartbeatInterval` and its counterpart in
`recovery.test.ts` cover the libraries.
