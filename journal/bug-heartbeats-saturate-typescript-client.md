# Heartbeats saturated a TypeScript client

**Found by** the model that fixed the [reconnection storm](bug-subscription-reconnection-storm.md).

**Symptom.** 3,000 idle subscriptions took three quarters of a core without TLS, and the client recovered slowly from an outage.

**Cause.** Each stream had four heartbeats a second, and each heartbeat passed through five asynchronous generators.

**Fix.** A repeated heartbeat only restarts its timer. A client requests 250 ms for about 1,000 streams, and 2 s for the rest. Those reconnect when the last stream with
short heartbeats from the same `Gateway-Instance` goes silent.

| Cumulative, without TLS, on a busy machine | Subscriptions | Share of a core |
|-|-|-|
| Before | 3,000 | 0.73 to 0.80 |
| One health timer for each gateway, not each stream | 3,000 | 0.74, 0.85 |
| No generator for a repeated heartbeat, except the stream's own iterator | 3,000 | 0.46, 0.50 |
| `data` events instead of that iterator | 3,000 | 0.30, 0.31 |
| | 8,000 | 0.95 |
| Short heartbeats for 1,000 streams | 6,000 | 0.21 |

**Cost.** A stream beyond the first 1,000 [needs one with short heartbeats](bug-long-heartbeats-outlast-short-ones.md) at its process.
It infers a missed `holds_resumed` after 2 s instead of 250 ms.

**Limit.** A reconnection over TLS took 2 to 4 ms of CPU time, so 3,000 still need about 10 s after an outage, and over 20 s with half a core.

**Test.** "repeated heartbeats create no promises" in `recovery.test.ts`, and `shared_heartbeats.test.ts`.
