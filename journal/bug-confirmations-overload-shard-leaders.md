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

**Wrong guesses.** The lowest recent limit applies only after many refusals. The pool's smaller reserve left no page zeroing on the leader's thread.

**Cost.** Up to 32 KiB more for each of the three queues.

**Tests.** `RequestServerTest.PendingConfirmationsShareTheirAllocations` and `ChangeReporterTest.DelayedAnswersShareTheirAllocations`. They guard the allocations, not the rate.
