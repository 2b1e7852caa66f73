# One busy consumer delayed the alarms of other TypeScript subscriptions

**Found by** an independent model-run test of the client libraries. It is a regression of the [limit on short heartbeats](bug-heartbeats-saturate-typescript-client.md).

**Symptom.** Two of 1,100 consumers awaited a slow call in their loop while a gateway was paused. 28 of 100 other alarms took over 2 s, and up to 3.0 s.

**Cause.** Streams with long heartbeats left a process only when its last stream with short ones went silent. A stream has no silence timer while its consumer holds an event, so it never did.

**Fix.** A stream whose consumer has held an event for 250 ms does not count. The latest alarm then took 1.3 to 1.6 s in four runs. In a fifth it took 2.4 s, probably because of the [rate of reconnections](bug-reconnection-waits-for-paused-gateway.md) on a busy machine. A process that has no other [gets a new one](bug-long-heartbeats-outlast-short-ones.md).

**Failed attempt.** At first, such a stream did not protect the others from an overdue probe either. An independent model-run review showed that a pause of 0.9 s then ended a thousand healthy streams
while all consumers were busy, and delayed alarms by up to 11 s ("an overdue probe ends no stream of a process whose consumers are all busy").

**Cost.** One reading of the clock for each event.

**Test.** "a stream whose consumer holds an event stands in for no other" in `shared_heartbeats.test.ts`.
