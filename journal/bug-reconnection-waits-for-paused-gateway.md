# A reconnecting subscription waited for a paused gateway

**Found by** an independent model-run test of the client libraries behind the example proxies. **Open** in part.

**Symptom.** With one of two gateways paused, alarms came up to 13.8 s late behind nginx, and 4.6 s behind HAProxy.

**Cause.** A paused gateway's kernel accepts connections, so a proxy or a shared port can select it again. Each such reconnection waited for the attempt timeout of 3 s.

**Fix.** The libraries send a copy of the request every 750 ms, and keep the first response. The latest of 80 alarms then took 5.3 s behind nginx, and 2.2 s behind HAProxy.

**What remains.** Each copy can reach the paused gateway again, and the second miss exceeds 2 s. A client with one URL cannot choose a gateway, so no delay between the copies gives a bound.

**Rejected,** by reasoning. Shorter delays multiply the handshakes of a client that reconnects many streams, which [was a lasting outage](bug-subscription-reconnection-storm.md).

**Cost.** While the root has no leader, a new subscription sends three requests instead of one.

**Test.** `TestSubscriptionSendsCopiesOfAnUnansweredRequest` and its counterpart in `recovery.test.ts`. `test_subscriptions_of_a_single_url_leave_a_paused_gateway_within_2_s` is expected to fail.
