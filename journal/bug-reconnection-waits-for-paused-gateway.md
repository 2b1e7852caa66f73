# A reconnecting subscription waited for a paused gateway

**Found by** an independent model-run test of the client libraries behind the example proxies. **Open** in part.

**Symptom.** With one of two gateways paused, alarms came up to 13.8 s late behind nginx, and 4.6 s behind HAProxy.

**Cause.** A paused gateway's kernel accepts connections, so a proxy or a shared port can select it again. Each such reconnection waited for the attempt timeout of 3 s.

**Fix.** The libraries send a copy of the request every 750 ms, and keep the first response. The latest of 80 alarms then took 5.3 s behind nginx, and 2.2 s behind HAProxy.

**Second fix.** Each copy could reach the paused gateway again, and the second miss exceeded 2 s. For 1 s after a library has left a silent stream, it now sends a copy every 50 ms,
but at most about 200 a second for all subscriptions together. With half of the gateways paused, all of those 18 or more copies miss once in 250,000 times.
`examples/haproxy.cfg` uses `roundrobin`, because `leastconn` preferred the gateway that the subscribers had just left.

| Two clients with 16 subscriptions each, on a busy machine | Runs | The latest alarm, s |
|-|-|-|
| `client_port` | 20 | 1.1 to 1.6 |
| nginx | 10 | 1.2 to 1.4 |
| HAProxy with `leastconn` | 10 | 1.4 to 2.2 |
| HAProxy with `roundrobin` | 16 | 1.5 to 1.8 |

**What remains.** The limit on the copies. With 200 subscriptions for each client, the latest alarm took 1.6 and 2.1 s, and with 1,000 it took 8.7 to 10.1 s.

**Failed attempt.** At first, the copies were also frequent while all 64 permits were taken. Then 1,000 subscriptions took only 5.4 and 7.1 s, but 3,000 over TLS opened 4,200 to 4,700
connections after an outage, because their own handshakes looked like a paused gateway. They now open 3,500 to 4,000.

**Rejected,** by reasoning. Copies without that limit multiply the handshakes of a client that reconnects many streams, which [was a lasting outage](bug-subscription-reconnection-storm.md).
Short delays for every new subscription would do that to the gateways whenever the root has no leader.

**Cost.** While the root has no leader, a new subscription sends three requests instead of one.

**Test.** `TestSubscriptionSendsCopiesOfAnUnansweredRequest`, `TestReconnectionAfterASilentStreamSendsMoreCopies`, and their counterparts in `recovery.test.ts`.
`test_subscriptions_of_a_single_url_leave_a_paused_gateway_within_2_s` passes with 16 subscriptions for each client, and is expected to fail with 500.
