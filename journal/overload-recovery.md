# The backlog of an outage, late windows, and priorities

## The problem

After [the admission controller](admission.md), claims still took 4.9 to 7.6 s around a root outage of 2 s, where the test allows 4. Quiet sales and confirmations missed their targets in the simulation, and so did clients with unstated timeouts.
All figures with real processes come from four cores of a machine whose load average was 35 to 120. One core's capacity varied from 275,000 to 710,000 claims/s between calibrations. Each simulated figure is one seed.

## The order of a backlog

At 60% load, an outage of 2 s leaves 1.2 s of work, and the queues held 0.5 s. The backlog drained at nearly the capacity, but the rest retried in random order, so some of the oldest claims were served last.
The retry clock made that worse: it spaces the retries and reserves nothing for them.

| Option | Outcome |
|-|-|
| Remember the refused keys, and admit their retries first | Not built. A retry can go to any gateway |
| Serve the keys in a cycle by their hash | Not built. By calculation 3.6 s at full goodput, and only for clients that obey `retry_after_ms` |
| A longer queue after a stall, as a multiple of the current quota | 4.2 to 6.0 s. On a shared core the leader's rate varies by a factor of 2.7 within a second, and each dip trimmed the queue |
| A multiple of the quota from before the stall | 3.3 and 5.1 s. The retries of the oldest claims expired again, 1.4 s after their arrival |
| That, with 1.7 s until the expiry and no queueing time in `retry_after_ms` | 3.0, 3.0 and 4.2 s at a fixed 300,000/s |
| That for every client | 3 of 24 seeds of `recovery` fail: they require attempts of at most 750 ms after a fault |
| **That for clients that state a timeout above 2 s** | Those seeds state none. The simulated `root_outage` takes 3.1 and 3.3 s, without a refusal |

The two targets conflict: an ordered backlog needs long attempts. The libraries send a copy after 750 ms, which by the code is cancelled before it leaves the queue, but counts toward its limit. That was not measured.

The claims that were sent before the stall and expire cost most: each is logged, reported as failed, retried and revoked. They were about a fifth of a profile of the recovery.

## The window of a late lane

A gateway sent its whole window to a shard without a root, and under the prior quota everything to a shard behind a slow link. Once a lane is 100 ms late, it now sends only 1.5 times what its measured answers need.

| Case | Without | With |
|-|-|-|
| The root outage at 300,000/s, three concurrent pairs: slowest claim; `overloaded` replies | 3.0, 3.0 and 4.2 s; 24,000 to 45,000 | 3.0, 3.4 and 3.5 s; none |
| `short_timeouts`, unstated 250 ms: gaps; goodput | 1.61%; 19% | 0.84%; 33% |

In those pairs the limit also slowed the first second after the outage, so it no longer applies while the longer queue drains. On long paths it made 11 of 16 seeds of `latency_step` fail, and 7 of 8 with a wider margin for the latency, so it applies only below a latency of 50 ms.

## Unstated timeouts: the target is missed

A gateway learns such a timeout only when a client leaves. By then the whole window is late, which is at least 2,048 claims, and the target of 0.1% allows about 400 in this case.

| Attempt | Gaps | Goodput |
|-|-|-|
| The window above | 0.84% | 33% |
| Also an inference every 5 ms instead of 50 | 0.82% | 37% |
| Assuming 250 ms for every client that states nothing | 0 | 95% |

The finished code has 0.59% and 50%, and 1.2% with real processes. The last row is not taken: stock clients and bulk jobs would be refused after 100 ms of queueing. The libraries state their timeout.

## Quiet sales

A trace of each refusal of the quiet sale found two causes, and neither was the suspected refusal by the shard.

| Cause | Change | Refused before | After |
|-|-|-|-|
| Its claims expired in the queue at the same age as the busy claims before them | A busy claim expires after a third of a short timeout, and a quiet one after three quarters. A batch's quiet and busy claims are queued separately | One sale, 250 ms: 0.5%. The tour, 1 s: 6.5% | 0; 0 |
| In the first 300 ms, the answers had not yet shown the capacity, so the third largest sale counted as busy | The capacity then counts as at least a quarter of the demand | The tour, 250 ms: 1.3% | 0 |

## Confirmations at a saturated gateway

In `gateway_cpu` with a tour, 2,000 connections and 250 ms, 44,468 checkouts failed. A connection that has sent a confirmation and no claim is now *preferred*.

| Option | Failed checkouts |
|-|-|
| It is never shed, and gets one read of the full size in each iteration | 28,388. A few such connections cannot keep up with 256 others |
| **Up to 32 further passes over the preferred connections, in each iteration that leaves input unread** | 0, also with 2.5 s |

They have their own epoll instance, because the urgent one would wake a batching gateway for each confirmation. A connection with claims too gets no priority: its replies wait for those anyway.

## Deleted and kept

| Mechanism | Without it | Verdict |
|-|-|-|
| `RefusalLimiter`, its CPU sampler and timer, `kContendedRefusalInterval`, `kMaxRefusalDelay` and `kSaturatedFraction` | In four concurrent pairs of a starvation with clients that ignore the hint, the slowest claim took 7.5, 6.6, 8.2 and 14.8 s, against 7.0, 6.4, 8.9 and 14.6. Three simulated cases are identical | Deleted |
| The gateway's trimming | 1 of 12 seeds of `zones` misses its latency | Kept |
| The combiner's and the leader's trimming | Removed together, 3 more of 300 seeds of `recovery` miss their goodput after a starvation | Kept |
| The lowest recent limit | 36 seeds pass, but it was added for [a gain with real processes](bug-claims-unread-after-starvation.md), which was not measured again | Kept |

3 of the first 150 seeds of `recovery` miss a target with the trimming too, and 4 did on an earlier commit. All have clients that obey `retry_after_ms`; the cause was not traced.

## The recovery tests

They stay expected failures, because none had 20 passing runs.

| Test | Passes |
|-|-|
| `..._from_starvation_under_retries` | 9 of 11 |
| `..._from_starvation_at_half_of_its_goodput` | 9 of 10 |
| `..._from_starvation_after_timeouts` | 7 of 8. Two more runs shared their cores with a benchmark, and failed |
| `..._from_root_outage_under_retries` | 1 of 13; the others took 4.2 to 13.7 s. No claim failed |

Each test takes its load from a calibration, and this machine's speed changed within a run. The failed runs of the second and third had calibrated about 600,000 claims/s, where most had 450,000.
The root outage also fails at that usual figure, with 4.2 and 4.5 s. By calculation it needs a goodput of 85% of the calibrated capacity in the first 2 s, and traced runs had about 65 to 75%.
At a fixed 250,000/s, four concurrent pairs took 6.6, 10.3, 4.1 and 3.3 s before these changes, and 7.8, 8.1, 3.4 and 3.1 s after. A quiet machine was not available.

## A machine's loss and return

`bench/run machine-loss` and `machine-return`, reduced to 400,000 claims/s and two shards. All replicas shared four cores.

| Case | Outcome |
|-|-|
| The machine of all leaders stops silently | The slowest claims of four failovers took 80 to 106 ms, of which about 55 are the detection. Three earlier runs had spikes of up to 505 ms, also without a fault |
| It returns with empty disks, at 51 million keys | Ready after 50 s. The p99 of a second was up to about 104 ms, against 72 before |
| It returns with disks that are 4 s old | Ready after 9.3 s; 64 ms against 49. Three later seconds had 91 to 103 ms, for an unknown reason |

These p99s are estimated from intervals of 10 ms. A re-elected leader kept the CPU rate of its previous term, however low, and the prior is below a fast shard's load.
The first quota now covers the rate that the replica has applied, at 60% load. That was found by reading, and has only a unit test.
