# An overload outlasts the sell-out (partly fixed)

**Found by** `test_overload_of_a_shard_ends_at_the_sell_out`, which failed 3 of 16 runs, and an independent model-run test that also contended the gateways' cores.

**Symptom.** With a shard on a twentieth of a core, claims were refused or timed out for over 1 s after the alarm.

**Causes and fixes,** from temporary log lines in the leader, the fetcher and the connections:

| Cause | Fix | Test |
|-|-|-|
| At 16,384 pending claims, further ones waited in the socket. Clients timed out, and the winners among them came back to the starved shard | Lifting that limit during an overload is [undone](bug-overload-sustains-itself.md). The runs below include it | None |
| The leader refused the first chunk request until its last block was logged. The retry took 130 to 190 ms | The build starts at once, and only its result needs the block | `FilterServerTest.BuildOverlapsTheCommitOfTheLastBlock` |
| A starved leader starts claims in bursts, and the CPU samples between them were dropped as stalls. It measured 200,000 to 250,000/s and served about 85,000 | Only a mostly idle leader's sample is dropped | `RateControllerTest.StarvedLeaderMeasuresItsMeanRateAndNotThatOfItsBursts` |

| Runs | Failures | The overload ended after, ms |
|-|-|-|
| The test's load, with the first two fixes and no limiter | 0 of 6 | 173 to 459 |
| Twice the seats and contended gateways, with all three and no limiter | 0 of 4 | 546 to 616 |
| The same with the final code, at a steal time near 50% | 1 of 1 | 2,341 |
| The test with the final code, at a steal time of 49 to 62% | 12 of 20 | 391 to 4,675 |
| Alternating at 37 to 56%: before; after | 2 of 3; 0 of 3 | 545 to 3,377; 313 to 607 |

**What remains.** The test is an expected failure, with its load and limits unchanged. In one traced failure the filter was complete 530 ms after the seal, but the leader then started only about 256 claims
in each turn of 70 ms. The filter's false positives and the winners' retries waited for it, and every later reply on their connections waited for them. The generator was also up to 600 ms late in such runs.

With [cheaper refusals and a steadier admission](bug-claims-unread-after-starvation.md), 20 of 20 runs passed on a host with little steal time, and the overload ended after 185 to 485 ms. That proves no fix:
0.4.0 passed 5 of 5 there. With 45 busy processes instead of 19, as a substitute for steal time, it ended after 331 to 760 ms in ten runs, against 477 to 2,330 ms in four of 0.4.0. Two of the ten still had a latency
above 1 s in their last second. Not built: answering `sold_out` without a ReadIndex once the filter is built, which would save the false positives two turns of the scheduler.

Five later runs with contended gateways, on cores that nothing else used, ended their overloads after 440 to 774 ms. With 40 busy processes, slices that do not shrink with their duration
did not help: 2 of 8 alternating runs exceeded 1 s with them, and 2 of 8 without. Most of those runs had little load left at the sell-out, so the comparison is weak.

**Wrong guess.** The log's probe idles a starved leader for about 100 ms, but no trace showed it to be the cause, so it is unchanged.

**Cost.** A build that ends before the block's commit is discarded and repeated. A leader that is busy with other work during a stall lowers its rate.
