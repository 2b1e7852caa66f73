# Claims stayed unread after a starvation (partly fixed)

**Found by** an independent model-run test of overloads.

**Symptom.** A cluster of 16 gateways on one core got 60% of its capacity, and was starved for 6 s. With a client timeout of 1 s, the backlog kept growing in the 20 s afterwards.

**Causes.**

1. Claims waited in the socket, where flow control cannot refuse them: behind [the limit on refusals](bug-gateway-stops-reading.md), and behind 16,384 pending requests of their connection.
2. Without either limit, the gateways took 64% of the core for refusals that arrived too late. Each took locks, two hashes, a route and a queued reply.

**Fix.** For 1.9 s after a refusal, a connection's pending requests did not stop its reading. That part is [undone](bug-overload-sustains-itself.md), and every figure below includes it. While every shard's lane is full, a claim that follows a refusal only increments
that reply's repeat count. A sealed sale is excluded, because its filter needs the key.

| The reproduction | Backlog at the end of the starvation and 20 s later, thousands |
|-|-|
| With both changes and no limiter; calibrated at 293,000 and 468,000/s | 824 to 6; 1,383 to 5 |
| The final code, while the host withheld much CPU time; calibrated at 173,000, 208,000 and 185,000/s | 564 to 685; 666 to 910; 592 to 1,332 |

**What remains.** In the last three runs most attempts were refused in time (9 to 19 million, against 2 to 3 million timeouts), but the backlog did not shrink. A refusal still costs about a tenth of
what the whole cluster spends on a grant, so the retries of a backlog of 3 to 4 s of capacity leave a goodput near 55%. The final code was not measured on a quiet host. In one concurrent pair on the slow host, it behaved like the code without a limiter.

**Failed attempts.** Removing the limits alone: goodput fell to 60,000/s of 250,000 offered. Removing the log's probe as well changed nothing. Not built: a `retry_after_ms` above 500, and skipping the parser for a repeated command.

**Cost.** Each claim has one more comparison, and each queued reply one more field.

**Test.** `OverloadTest` in `tests/unit/api`, and `UplinkTest.RefusesAClaimWithoutItsKeyOnlyWhileEveryShardsLaneIsFull`. What remains is the cause of [the slow recovery](bug-slow-recovery-from-starvation.md), whose test is an expected failure.
