# A client with many TLS subscriptions never recovered from an outage

**Found by** an independent model-run test of the client libraries.

**Symptom.** A TypeScript client with 1,000 subscriptions was cut off for 2 s. It got no alarm and completed no claim in the next 50 s, and opened 28,000 connections.

**Cause.** Subscriptions took no part in the [limits on attempts](bug-library-connection-storm.md). Their handshakes together outlasted the attempt timeout, and started again.
Probes waited behind them, and each overdue probe ended all of that gateway's streams, also those with heartbeats.

**Fix.** Both libraries open at most 64 streams at a time.
A stream with short heartbeats ignores unanswered probes. TypeScript creates its TLS context once. The same outage then took 1,059 connections, and every alarm was on time.

**Cost.** Subscriptions open at 64 per round trip. A stream with heartbeats leaves a silent gateway after 1 s instead of about 0.6 s.

**Limit.** [The heartbeats and handshakes of thousands of streams](bug-heartbeats-saturate-typescript-client.md) still delayed a TypeScript client's recovery.

**Test.** `TestSubscriptionsThatOpenTogetherAreLimited`, `TestStreamWithHeartbeatsOutlastsUnansweredProbes`, and their counterparts in `attempt_limits.test.ts`.
