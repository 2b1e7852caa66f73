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

**A second attempt.** On one core with a capacity of about 400,000/s, 1.4 million attempts a second arrived after the starvation. The gateways took 55 to 60% of the core, against 33% without refusals.
Counters showed that a quarter of the refusals took the full path. Half of those had been admitted under a quota that fell again: a gateway's pending limit varied by half between frames.

| Change, at 260,000/s; each row is one concurrent comparison | Goodput without; with, thousands/s | Timeouts, millions |
|-|-|-|
| Up to 64 RESP claims that differ only in the key are refused in one step, and their replies are copied in one loop | 123; 142 | 2.5; 1.3 |
| While a lane's recent refusals exceed its window, it admits only the lowest pending limit of the last 150 to 300 ms | 153; 211 | 1.5; 0.2 |
| The same on a slower host, with a `retry_after_ms` of up to 1,000 in both | 108; 154 | 3.2; 0 |
| Instead, it admits 1.25 windows (not taken: no better, and a shorter queue) | 153; 207 | 1.5; 0.2 |

The longer `retry_after_ms` was not measured by itself, and is not taken. With the first two changes, the reproduction's goodput was 62 and 72% of the capacity, without a failed claim or a gap. Before,
it was 38 and 73%, with 472,000 failed claims and 56,000 gaps in the first run. It needs 67%, so the bug stays open. Single HTTP claims, and claims that alternate between sales, gain only from the second change.

**A third attempt** landed nothing. Pairs ran concurrently on two cores and then exchanged them. The host's other load changed the shards' CPU time per grant between 1.0 and 3.7 µs
within minutes, which can hide a gain of a fifth. The unchanged code passed the reproduction in 4 of 4 runs, at a goodput of 73 to 75% against the required 67%. At a fixed 200,000/s its backlog often stayed or grew.

| Change | Outcome |
|-|-|
| `retry_after_ms` grows up to 2,000 while a lane refuses more claims than it serves | 4 pairs: goodput of 70 to 73%. At a fixed rate it refused 10 instead of 17 million attempts, but the gateways still took 40 to 48% of the core, against 41 to 50% |
| Gateways wake at most every 25 ms while a leader waits for a core | 2 pairs: half as many context switches of the gateways, which took 38 to 42% against 37 to 47%. Goodput was higher in one pair and lower in the other |
| A leader's slices do not shrink with their duration, which includes its wait for a core | 8 pairs: goodput was higher in 4 and lower in 4 |
| Slices of half a window, up to 16,384 | 2 pairs: one gained. In the other, latency passed the clients' timeout, and 597,000 claims failed |

Once latency exceeds a client timeout of 1 s, the timeouts sustain the overload by themselves: with half of a core for the cluster, goodput fell below a third of the offered rate, with or without the longer `retry_after_ms`.

**Cost.** Under such an excess, a larger pending limit applies up to 300 ms later; a larger window applies at once. Each admission has two more comparisons.
Since the first attempt, each claim has one more comparison, and each queued reply one more field.

**Test.** `test_cluster_recovers_from_starvation_after_timeouts`, an expected failure. `OverloadTest` in `tests/unit/api`, `LaneAdmissionTest.LargeExcessDoesNotFillABriefRiseOfTheQuota` and `UplinkTest.RefusesAClaimWithoutItsKeyOnlyWhileEveryShardsLaneIsFull`. What remains is the cause of [the slow recovery](bug-slow-recovery-from-starvation.md), whose test is an expected failure.
