# Failovers at the peak delay claims beyond 2 s (open)

**Found by** the first run of `tests/faults/peak.py` with [bounds on the stall and the rate](bug-checks-weaker-than-promises.md), at a16cc51: 831 nodes on one machine of 32 cores, at a steal time of 3%.

**Symptom.** Each round fails a combiner, a shard's leader and the root's leader within one second. All 21 checks of the histories passed, with 78 million attempts and at most 10,512 messages/s.
The generator missed its schedule in every round, so the figures are approximate.

| Round | 0 | 1 | 2 | 3 | 4 | 5 | 6, with overloaded shards |
|-|-|-|-|-|-|-|-|
| Stall, ms | 482 | **2,116** | 1,616 | 1,037 | **3,177** | 1,146 | 4,867, within its 6 s |

Round 4 also answered only 68% of the offered rate, and refused 2.8 million attempts as `overloaded`.

**Further runs** of `peak.py` alternated two commits on a separate 32-core machine, three times each. d2c238d passed all three.

| Commit | Worst stall of each run, ms |
|-|-|
| d2c238d | 1,628; 603; 1,785 |
| 0.4.0 (06f8cc3) | 1,559; **3,150**; **2,132** |

**Cause.** Not traced. The refusals suggest that of [the slow recovery from a root outage](bug-retries-outlast-root-outage.md): the machine has no spare CPU time to drain a backlog.
[Runs of 0.3.0](fault-tests.md) had stalls of 252 to 1,663 ms on other days. 0.4.0 also exceeds 2 s, so the delay predates the fixes of 0.5.0.

**Fix.** None was attempted.

**Test.** `peak.py`, which needs an idle machine and is not part of CI. Its bounds are unchanged.
