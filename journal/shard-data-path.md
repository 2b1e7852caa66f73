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

No aim was met. The steps of the tuning were chosen from profiles, and only some were timed alone:

| Step | Result |
|-|-|
| SipHash of four keys with AVX2 | 16 ns per key instead of 22. Eight lanes on AVX2 spill, and took 32 |
| Decoding a request in place | Copying a decoded request loaded whole words that had just been stored in parts, which stalled |
| A key index with one cache line per bucket | One miss per claim, which the prefetch hides |
| Growing the heap on huge pages | Fewer page faults and TLB misses |
| Packing UUIDs between differing literals | The attempt id made every literal differ, which defeated the old packing. A UUID now takes 17 bytes |
| A receipt of 6 bytes after one of the same sale, instead of 17 | Receipts are no longer merged before they are logged. On a log that is limited by its bandwidth, 6 of 120 `low_bandwidth` seeds then missed 90% goodput, and `zones` seed 2406 had a p99 of 790 ms. With the short form none misses that goodput, and the seed passes |

## The second round: cache misses and page faults

The aim was a third of the leader's CPU time per claim in a tour. **It was not reached: the time fell by about a third in the protocol benchmark,** and by a fifth in one real pair of runs after group 1.

On this virtual machine, a dependent read of 32 to 256 MB takes 170 to 200 ns. Prefetched in batches of 8, 16 and 64 it takes 18, 14 and 7 ns. The first write to a page that the host has not
supplied yet takes 3 ns per byte. The changes therefore remove misses that no prefetch covered, and move page faults off the event loop.

**The machine had a load average of 70 to 175, and one binary's time varied by 40% between runs.** Each gain below is that of the named functions in `perf`, in ns per claim, from one run with and one without
its group of changes. "Real" is a leader at 250,000 claims/s, and "protocol" is `protocol_cpu_benchmark`.

| Group | Change | Gain by itself |
|-|-|-|
| 1 | Arrays below 64 KiB come from the block pool, through a buddy allocator, and a shortage wakes its thread. With many sales every array is that small, so the pool's reserve was unused | Page faults on the event loop: 259 to 15 (real) |
| 1 | An *anchor* per 128 ledger indexes locates a block, instead of a galloping search from a proportional guess. Every step of a confirmation's lookup is a prefetch pass | The lookup: 328 to 180 (real) |
| 1 | The blocks between two `AdvanceTimers` share one timer. Released formats are converted to `AddTimedBlock`, since their expiries depend on the number of timers | The timer heap: 59 to none (protocol). 16 bytes less per block, for 1/32 byte more per seat |
| 1 | A bucket is scanned with SSE2, a ledger points to its `SaleServer`, and the queues prefetch their elements. Not timed apart | Applying claims: 187 to 147; the other operations' handlers: 75 to 56; answers: 62 to 50 (real) |
| 2 | Releases, `AdvanceTimers`, timer updates and memory measurements have prefetch passes, and a block's seats return together | See the row with releases below |
| 2 | A deferred run is prefetched, and delivery timeouts are a ring | Not timed alone. Before, the two took 39 and 7 of a saturated leader's 1,127 |

The leader's user time in `protocol_cpu_benchmark --shards 1 --claims-per-write 30`, in ns per claim. The three builds of a row ran at the same time, once, on three cores that were not equally fast.
This benchmark overstates cache misses, because 110 other nodes run between two steps of the leader. Group 2 was built with the claim options.

| 1,000 sales, Zipf 1, 1 to 4 seats, all confirmed | Before | Group 1, without the queues | Groups 1 and 2 |
|-|-|-|-|
| As such, twice | 2,445; 2,031 | 1,774; 1,295 | 1,509; 1,444 |
| 35% released and 35% expired | 3,362 | 2,695 | 1,664 |
| No skew | 2,599 | 1,189 | 1,467 |
| Keys of 200 bytes | 2,875 | 2,053 | 1,479 |
| 1 to 10 seats | 2,313 | 1,649 | 1,315 |
| 10,000 sales | 3,171 | 3,220 | 2,536 |
| One sale, one seat, no holds | 252 | 255 | 291 |

Real processes on a 32-core machine that ran nothing else, alternating with 0.5.0. The scenarios are `one-shard`, `one-shard-holds` and `one-shard-many-sales-holds`, with 10 gateways,
8 generator threads and 3 s of load. Cells are the goodput in million claims/s, with the offered rate in brackets. Every history passed `check`.

| | 0.5.0 | Now | Ratio of the medians | The aim |
|-|-|-|-|-|
| 1,000 sales with holds | 0.27, 0.39, 0.34 (0.4) | 0.76, 1.02, 1.03 (1.5) | 3.0 | 12 |
| 10,000 sales with holds | | 0.70, 0.72, 0.58 (1.0) | 1.45 times the cost of 1,000 | 1.3 |
| One sale | 2.3, 3.4, 3.1 (3.5) | 3.8, 4.0, 3.4 (4.5) | 1.25 | 2 |
| One sale with holds | 0.93, 1.20, 1.16 (1.3) | 1.77, 1.73, 1.61 (2.4) | 1.5 | 2.5 |
| A follower's restart with 30 million keys, in s | 3.46, 3.20, 3.26 | 2.46, 2.40, 2.47 | 1.3 | 2 |
| Bytes per key after it | 65.2, 64.3, 64.6 | 64.7, 64.7, 64.7 | 1 | 1 |

No aim for speed is met. 0.5.0 nearly kept up in its second run, which may therefore understate it. At 700,000 claims/s over 1,000 sales, the granted p99 was 14, 17 and 23 ms without a refusal.
An earlier series, before the end of group 2 and with more overload, had 0.82, 0.96 and 0.87 million against 0.26, 0.32 and 0.22. The build from before this round did not run on that machine.

## What stands in the way

A saturated leader spends about 1 µs per claim with its confirmation, and a follower 0.35. No function has a tenth of that.

| Part of a saturated leader's samples, before group 2 was complete | % |
|-|-|
| The kernel, half of it page faults of the heap, which another thread now takes | 22 |
| The confirmation's lookup | 9 |
| Applying the claim | 7 |
| Copies, two fifths of them in Raft's frames, TLS and the output queue | 6 |
| Decoding, admitting and logging the claim | 7 |
| Dozens of functions with at most 2.5% each | 49 |

- **The key index is bound by TLB misses.** In the replay of 20 million keys, applying a claim took 67 ns, of which 34 were the bucket's prefetch and its load, although 64 are prefetched together.
  A replay cannot sort its keys by table, because each duplicate changes the ledger indexes of all later keys. That also bounds the restart.
- **A confirmation reads four random cache lines that depend on each other:** bucket, record, block and status. Storing the status or the block with the record would end the sharing of immutable records with snapshots.
- **One sale with holds still takes 0.6 µs.** Removing everything that is per sale would therefore give a factor of 1.7, not 3.

| Not built | Why |
|-|-|
| Slots instead of sale ids | The lookups of a sale's id are 3% of a saturated leader |
| One block operation per entry; receipts as ranges of answers | Applying both is 4% of the leader, and that time is mostly in their ledgers' cache lines, which either form still changes |
| One service clock for all sales | The timers' updates are about 5% with 1,000 sales. They grow with the busy sales, so this is the next step for 10,000 |
| Applying on a second thread | Every request reads the ledgers that apply changes, so the threads would have to join for each batch of about 10 µs. Frames, TLS and sockets could move without that, and are about a fifth of the leader |

## Bugs of the rewrite

| Bug | Found by | Fix | Test |
|-|-|-|-|
| A pause whose drain took the last seat or position replied with the counts from before it | The independent check | A sealed sale is drained once its last block is proposed, and the checkpoint includes that block | `PauseCountsTheLastSeatThatItsDrainAllocates` |
| A delayed copy of a claim was logged after its undelivered receipt, and reopened the attempt | Simulation seed 1671 | The leader remembers the attempt by its ledger index, and ends it again | `simulation.seeds` |

## Not done

- The reads with 32 shards have not run with this format, and the restart only with 30 million keys. Apart from one shard's, the figures for one machine in `docs/performance.md` are still those of 0.5.0.
- `plan` still charges a gateway 2 µs per attempt among many sales. In HTTP batches at 700,000 claims/s and as many confirmations, the gateways took 1.3 µs per request, and the leader 0.6 of the 0.7 that `plan` assumes.
- `tour-compact` on one machine had a granted p99 of 184 and 381 ms, because its 6 gateways were 82 to 91% busy.
- In 4 of 5 noisy pairs, the independent check saw 18 to 25% less throughput than 0.5.0 with pyramid routing. That is not measured on a quiet machine.

