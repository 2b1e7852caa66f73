# The shard's data path for many sales

## Problem

With 1,000 sales and holds, one shard of 0.5.0 served 200,000 claims/s, and with one plain sale 2.7 million. Each sale had its own queues, timers, reports and log operations, so a frame
of 64 claims for 64 sales did 64 times the fixed work, with several cache misses each. In the [first time table](where-the-time-goes.md), the leaders were 98% busy.

## Decision

The log entry is the unit of work, and a sale is only a field of an operation.

- Claims, blocks, receipts, confirmations, releases and timers are flat operations of any sales. Every replica applies them in batches, with three passes of prefetches.
- Claims wait for their blocks in one queue for all sales, and are answered in its order.
- One report carries the lengths of all changed sales, and the [root's cut](root-cpu.md) is those reports concatenated.
- Only apply changes a ledger. A leader keeps its proposed blocks apart, and a receipt counts once it is applied. The speculative copies of the state are gone.
- Periodic work visits only the sales that have changed.
- Formats 1 to 5 are converted where they are read, in `storage/legacy`.

| Alternative | Why not |
|-|-|
| Numbered segments, and slots instead of sale ids, in reports and cuts | Cumulative lengths already make each report idempotent, and slots need a protocol for their reuse. A report has 20 bytes per sale instead of about 6. Not built, so its gain is unmeasured. Removing the block's commit may still need a number per entry |
| One timer queue for all sales | A pause, an edit and degraded time each change one sale's deadlines. The sales keep their queues, and a busy one is visited less often |
| Reserved fields for later features | Operations and snapshot pieces have tags, and the root's structs can be extended, so a feature appends its own without a migration |

## Measurements

One shard, goodput under overload, on a 32-core Zen 3 without AVX-512. **Each figure is a single run on a noisy machine,** and the ranges are of other runs with nearly the same build.

| Claims/s | 0.5.0 | The new data path | After tuning | The aim |
|-|-|-|-|-|
| 1,000 sales with holds | 200,000 | 469,000 | 512,000 to 798,000 | 12 times 0.5.0 |
| One sale | 2.7 million | 2.4 million | 2.3 to 3.2 million | 2 times |
| One sale with holds | 1.0 million | 0.87 million | 1.37 million | 2.5 times |
| 10,000 sales with holds | | 372,000 to 433,000 | | |

No aim is met. The steps of the tuning were chosen from profiles, and only some were timed alone:

| Step | Result |
|-|-|
| SipHash of four keys with AVX2 | 16 ns per key instead of 22. Eight lanes on AVX2 spill, and took 32 |
| Decoding a request in place | Copying a decoded request loaded whole words that had just been stored in parts, which stalled |
| A key index with one cache line per bucket | One miss per claim, which the prefetch hides |
| Growing the heap on huge pages | Fewer page faults and TLB misses |
| Packing UUIDs between differing literals | The attempt id made every literal differ, which defeated the old packing. A UUID now takes 17 bytes |
| A receipt of 6 bytes after one of the same sale, instead of 17 | Receipts are no longer merged before they are logged. On a log that is limited by its bandwidth, 6 of 120 `low_bandwidth` seeds then missed 90% goodput, and `zones` seed 2406 had a p99 of 790 ms. With the short form none misses that goodput, and the seed passes |

## What stands in the way

The leader's profile is flat: applying claims takes 7 to 22%, the lookup of a confirmation's key 12%, and the rest is copies, TLS and TLB misses. With 1,000 sales, nearly every claim
still has a block, a receipt and a confirmation of its own, so it is four operations on four cache lines of its ledger. One block operation for a whole entry, or applying on a second thread, would be next.

## Bugs of the rewrite

| Bug | Found by | Fix | Test |
|-|-|-|-|
| A pause whose drain took the last seat or position replied with the counts from before it | The independent check | A sealed sale is drained once its last block is proposed, and the checkpoint includes that block | `PauseCountsTheLastSeatThatItsDrainAllocates` |
| A delayed copy of a claim was logged after its undelivered receipt, and reopened the attempt | Simulation seed 1671 | The leader remembers the attempt by its ledger index, and ends it again | `simulation.seeds` |

## Not done

- `tour-sustained`, the restart with 50 million keys and the reads with 32 shards have not run with this format. The figures for one machine in `docs/performance.md`, and `plan`'s cost of a claim among many sales, are still those of 0.5.0.
- `tour-compact` on one machine had a granted p99 of 184 and 381 ms, because its 6 gateways were 82 to 91% busy.
- In 4 of 5 noisy pairs, the independent check saw 18 to 25% less throughput than 0.5.0 with pyramid routing. That is not measured on a quiet machine.
- `LogMeter::diagnose_round_trip` has only the simulator's seeds as its tests.
