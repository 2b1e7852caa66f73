# A TypeScript stream with long heartbeats had no short ones to share

**Found by** an independent model-run test of the client libraries. It is a regression of the [limit on short heartbeats](bug-heartbeats-saturate-typescript-client.md).

**Symptom.** A client started 20 subscriptions after 1,000 others, which then ended. Behind a proxy, a paused gateway delayed 6 to 9 of the 20 alarms, by up to 4.7 s.

**Cause.** The interval is chosen once for each connection. Nothing kept a stream with short heartbeats at each gateway process, so the others noticed its silence only after 3 s.

**Fix.** Every 50 ms, the library reconnects one stream of each process that has only long heartbeats, to the same URL and with short ones. The latest alarm then took 0.9 s behind nginx, and 1.5 s behind HAProxy.

**Rejected,** by reasoning. Behind an HTTP proxy, probes of the process reach it only by chance. Shorter intervals for all streams would saturate the client again.

**Cost.** A few reconnections, each of which restarts a feed, and up to 250 more streams with short heartbeats.
The 3 s remain if that reserve or a gateway's [budget](bug-heartbeats-saturate-gateway.md) is spent, or if the last short stream ends while its gateway is already silent.

**Test.** "a process without short heartbeats gets them by a reconnection", and the test of its limits, in `shared_heartbeats.test.ts`.
