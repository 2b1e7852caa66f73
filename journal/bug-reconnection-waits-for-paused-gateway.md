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

**Third fix.** While all 64 permits were taken, each miss still cost 750 ms. A request now also gets a copy once a later one has opened a stream at the same URL in a quarter of its wait.
The client's own handshakes delay all requests alike, so they cause none. The frequent copies end 1 s after the last opening; with the 1 s counted from each reconnection's start, TypeScript's last
subscriptions still took 4.2 s.

| The latest alarm behind `client_port`, s, on a busy machine | 200 subscriptions for each client | 500 | 1,000 |
|-|-|-|-|
| Before | 1.6, 2.1 | | 8.7 to 10.1 |
| Go, with the 1 s from each start | 1.3 | 1.3 | 1.9 |
| TypeScript | 1.3, 1.7 | 1.6, 2.1 | 2.1, 2.2 |

After an outage of 2 s, 3,000 subscriptions over TLS opened 3,300 to 3,400 connections, against 3,400 to 3,700 before.

**What remains.** The CPU time of a reconnection in TypeScript, most of all over TLS. It also shows after two faults: if a crashed gateway makes the alarm wait its full 700 ms and another pauses
just before the end, the 1 s of silence leaves 300 ms. The last of 100 subscriptions over TLS then got the alarm after 1.7 to 2.1 s, depending on the machine's load, and in Go after 1.7 s.

**Failed attempt.** At first, the copies were also frequent while all 64 permits were taken. Then 1,000 subscriptions took only 5.4 and 7.1 s, but 3,000 over TLS opened 4,200 to 4,700
connections after an outage, because their own handshakes looked like a paused gateway. They now open 3,500 to 4,000.

**Rejected,** by reasoning. Copies without that limit multiply the handshakes of a client that reconnects many streams, which [was a lasting outage](bug-subscription-reconnection-storm.md).
Short delays for every new subscription would do that to the gateways whenever the root has no leader.

**Cost.** While the root has no leader, a new subscription sends three requests instead of one.

**Test.** `TestSubscriptionSendsCopiesOfAnUnansweredRequest`, `TestReconnectionAfterASilentStreamSendsMoreCopies`, and their counterparts in `recovery.test.ts`; `stream_copies_test.go` and `stream_copies.test.ts`.
`test_subscriptions_of_a_single_url_leave_a_paused_gateway_within_2_s` passes with 16 subscriptions for each client, and is expected to fail at times with 500.
