# Confirmations overloaded the shards' leaders

**Found by** [the benchmark runs of 0.5.0](benchmarks-0.5.0.md): `compact-holds` was overloaded in 4 of 6 runs, and 0.4.0 in none.

**Symptom.** At 3 million claims and as many confirmations a second, the granted p99 was 1.3 to 3.4 s, and some claims failed.

**Cause.** The leader's thread had no CPU time to spare. We reproduced it with one shard and two gateways on five cores, and logged every rule that refuses.
In both traced runs, on contended cores, the first refusals came from the gateways' pending limit, after a real backlog of 500 ms. The leader refused nothing, the log needed no probe, and
the memory headroom was 47 GB. So admission was right, and the [third commit](bug-root-rollback-repeats-numbers.md) did not mislead it.

| Commit | The leader's thread, in profiles at 650,000 to 700,000 claims/s |
|-|-|
| 0.4.0 | About 0.73 cores. `malloc` and `free` took a ninth of that, mostly for the `std::deque` of pending confirmations: its blocks of 512 bytes hold five |
| 5f7761d | About 3% more, which is within the spread. The differences are in the functions that read the chunked blocks and holds |
| ff5c484 | A confirmation's answer also waits for the root, in another `std::deque` with three to a block. The allocator took a sixth |

**Fix.** The leader's three queues with one element per request are `BlockQueue`s, with blocks of 16 KiB. Alternating runs at 650,000/s, built without LTO:

| | Leader's samples | Granted p50, ms | Granted p99, ms |
|-|-|-|-|
| ff5c484 | 6,260; 6,025; 6,199 | 77, 55, 116 | 297, 146, 263 |
| With the fix | 5,234; 5,049; 5,029 | 32, 27, 26 | 67, 90, 89 |

At 750,000/s its granted p99 was 83, 103, 213 and 123 ms, against 148, 108, 107 and 231 of 0.4.0 with LTO.

**At full scale,** by [the earlier method](benchmarks-0.5.0.md#method) with only the two variants of `compact-holds`. Times are in ms, and † marks an invalid run.

| | 0.4.0 | 38d03a8 | 0.4.0, 10% releases | 38d03a8, 10% releases |
|-|-|-|-|-|
| Granted p50 | 25, 14†, 16† | 18, 19, 37 | 34, 37, 29 | 18†, 55†, 40 |
| Granted p99 | 373, 187†, 237† | 87, 210, 62 | 220, 529, 53 | 187†, 198†, 68 |
| Checkout p99 | 627, 349†, 420† | 206, 524, 62 | 451, 384, 99 | 248†, 720†, 116 |
| Retries of claims | 0, 0, 0 | 0, 0, 0 | 0; 126,219 after `unavailable`; 0 | 0, 0, 0 |
| CPU per grant, µs | 4.72, 4.43, 4.43 | 4.48, 4.39, 4.44 | 4.92, 4.87, 4.85 | 4.82, 5.33, 4.89 |
| Busiest shard replica, cores | 1.12, 0.93, 1.01 | 0.85, 0.96, 0.81 | 0.96, 0.99, 0.93 | 0.90, 0.96, 0.84 |
| Steal time, % | 0.1, 0.3, 0.3 | 1.0, 0.1, 7.2 | 3.4, 0.1, 5.7 | 0.1, 2.7, 7.2 |

No claim was refused as `overloaded`, no request failed, and every history passed its check. 38d03a8 has other fixes too, and the code without this one was not run on that machine.
Both variants together, with their exports and checks, took 64 to 74 s against 54 to 59, probably because of the slower export.

**The overload can still occur.** In [later runs](benchmarks-0.5.0.md#the-last-fixes), a16cc51 was overloaded in 1 of 3, as was 5f7761d, which lacks this fix.

**Wrong guesses.** The lowest recent limit applies only after many refusals. The pool's smaller reserve left no page zeroing on the leader's thread.

**Cost.** Up to 32 KiB more for each of the three queues.

**Tests.** `RequestServerTest.PendingConfirmationsShareTheirAllocations` and `ChangeReporterTest.DelayedAnswersShareTheirAllocations`. They guard the allocations, not the rate.
