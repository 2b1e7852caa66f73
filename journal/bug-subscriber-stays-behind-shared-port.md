# Subscriptions stayed on a paused gateway behind a shared port

**Found by** an independent model-run test of the client libraries.

**Symptom.** With `client_port`, up to 3 of 30 subscribers got the alarm 13 to 15 s late.

**Cause.** Only probes of the URL detected a silent gateway, and the host's other gateway answered them.

**Fix.** The libraries request a heartbeat every 250 ms, and reconnect after 1 s without one. They keep the timeout of 20 s unless the response
confirms the interval. The consumer's time does not count.

**Rejected.** That interval for every stream would cost a gateway up to 800,000 writes a second.

**Cost.** Four writes a second for each library subscription, [within a budget](bug-heartbeats-saturate-gateway.md). A new subscription that reaches a paused gateway behind a shared port [waits for
a copy](bug-reconnection-waits-for-paused-gateway.md).

**Test.** `TestSubscriptionLeavesAStreamWithoutHeartbeatsAlthoughProbesSucceed`, its counterpart in `recovery.test.ts`, and `test_stream_recovery.py`.
