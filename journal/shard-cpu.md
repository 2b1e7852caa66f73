# A shard's CPU time per claim

## The problem

A shard leader spent 0.92 µs per claim and was nearly saturated at 750,000 claims/s. It hashed and looked up each key
twice, kept two queue elements per claim, and answered each by itself. After an outage, a window of 150,000 claims could
become gaps and be retried at once, each for five times the cost of a plain claim.

The 32-vCPU machine had a load average of 35 to 130 and up to 47% steal, so equal runs differ by 30%. Versions therefore
ran at the same time, and only the figures of one row compare. Latency could not be measured.

## Changes

`protocol_cpu_benchmark --shards 1`, the median of three runs in ns per claim, without and with each change. The followers
are the sum of two. This benchmark takes its page faults in the measured thread, which a real replica does not.

| Change | Sales | Leader | Followers |
|-|-|-|-|
| Runs of origins, originals, refusals, held claims and receipts; one hash, eight keys at a time; one lookup | 1 | 763 to 579 | 663 to 694 |
| | 1,000 | 1,860 to 1,711 | 1,153 to 1,106 |
| One probe per insertion, a prefetch of its second cache line, branch-free growth, the last block inside the ledger | 1 | 451 to 446 | 533 to 492 |
| | 1,000 | 1,612 to 1,486 | 1,054 to 1,042 |
| Each step prefetches only its own cache lines, not a sale's 21; smaller queues | 1,000 | 1,612 to 1,493 | 1,059 to 1,122 |
| Gaps and revivals as ranges in the log and a hash table in memory, with the first row (`--gaps`: a claim, its gap and its retry; two runs) | 1 | 3,770 to 2,310 | 810 to 1,040 |

- **One lookup.** An open sale's leader logs a claim without looking at its index, and finds a known key when it applies
  the entry. A retry then costs a log write instead of a ReadIndex, like a new key, which is why the followers pay more
  with `--gaps`. Compaction bounds the log. In every other state, and near the last seat, the lookup still comes first.
- **The hash** is still SipHash-2-4 with the sale's key, since stored sales depend on it. libsodium hashes one key at a
  time, so `key_hasher.cpp` has an AVX-512 version, tested against it. Other processors use libsodium.
- **A follower submits its write before it applies** earlier entries, which takes about 0.15 ms per entry at peak. Not
  measured by itself.

Real processes, with 24 gateways and one shard for 4 s: `perf` samples of the event loop, in ns per claim. The later binary
also has the new TLS record layer and Unix sockets; AES-GCM alone was a tenth of a leader's samples before.

| Load | Replica | Before | After |
|-|-|-|-|
| One sale, 500,000/s | Leader | 675, 694, 678 | 377, 400, 374 |
| | A follower | 221, 244, 216 | 175, 185, 172 |
| 1,000 sales, 375,000/s | Leader | 1,347, 1,656, 1,426 | 1,001, 1,078, 1,055 |
| | A follower | 449, 505, 447 | 377, 398, 405 |

## Pauses and page faults

One thread applied 1,125 claims every 1.5 ms until it had 25 million keys. CPU time per entry, one run each:

| Version | Mean ns per claim | p99 ms | p99.9 | Maximum | Entries over 2 ms, of 22,222 |
|-|-|-|-|-|-|
| Before | 197 | 0.84 | 2.39 | 4.65 | 49 |
| After | 150 | 0.60 | 1.69 | 3.15 | 1 |

A real replica's event loop had no sample in `init_pages_in_batches` while claims arrived; the block pool's thread has them
all, about 0.16 µs per claim and replica. That is the price of 60 new bytes per key on this virtual machine, and no code
avoids it. The thread now replaces the first half of its reserve only once allocations pause, which moves 12 MiB per
replica out of an on-sale's burst. The effect on latency was not measured.

## What did not help

| Attempt | Result |
|-|-|
| Batches of 128 keys instead of 32 | 144 and 131 ns per applied claim, against 115 and 126 |
| The same, prefetching 16 keys ahead of the insertion | 119 and 127. Half of the time is the index slot's TLB and cache miss, however it is scheduled |
| Inlining the decoder's reads by moving its errors out of line | Leader 328 against 298 ns; within the noise |
| Raft links paced at 0.2 ms, with rounds still at 1.5 ms; rounds of 1.7 ms; rounds of 0.75 ms | The shard's commit took 2.3, 2.5 and 3.5 ms at p50, against 1.7, in the order of each run's steal time |

The guess behind the last row was that each of the pacers in series adds half an interval. But the quietest run committed
in 1.7 ms at the shard and 1.3 ms at the root, with 0.2 ms between them. Waiting for a round explains up to 0.75 ms of each,
which leaves the link pacers little. The log writer had under a tenth of its replica's samples, and
the `stat` calls of the file check were not among its five largest symbols, so they stay.

## What is left

A claim still costs a leader 2.7 times as much with 1,000 sales as with one; the target was 1.5. Grouping an entry's claims
by sale was not built, because it removes none of that work:

- Reports, blocks and cuts are already one per sale and entry. The popular sales are cached, and each of the others has
  about one claim in an entry.
- A run of answers or receipts needs consecutive requests of one gateway. A gateway's batch has about five claims for each
  shard, nearly all for different sales.

The time is spread over seven visits to a cold sale's state: arrival, apply, report, block, logged block, receipt and
logged receipt. Only longer batches make those rarer, and a saturated leader gets them by itself.

## The reserve ran out in the middle of the on-sale

In most runs of `on-sale-peak`, latency rose after about 0.4 s. We had blamed the gateways' CPU time. A profile in steps of 60 ms showed that all twelve replicas had then used half
of their 24 MiB, and that their pools' threads zeroed huge pages on up to 3 of the shards' 8 cores. The reserve became 48 MiB ([since undone](bug-base-memory-exceeds-documented.md)), at most an eighth of the memory budget, and is
refilled during a burst only below a quarter. That covers about 600,000 keys per shard; a longer burst pays as before. Alternating runs, with at most 0.1% steal time:

| Reserve | The shards' peak cores | Granted p99, ms | Highest p99 of 30 ms before 0.35 s; after |
|-|-|-|-|
| 24 MiB | 5.3, 4.6 | 38, 26 | 29, 24; 47, 31 |
| **48 MiB** | 3.7, 3.7 | 22, 22 | 27, 23; 24, 54 |

Not tried: `SCHED_IDLE` for the thread. Linux treats its core as idle, so a woken leader could wait there for a page fault of 7 ms.

The refill then began 50 ms after the sell-out, on 6 of the 8 cores and during the filter's build: the sold-out p99 was 35 and 37. An idle pool now refills 10 MiB/s. With that, the granted p99 was
25, 29 and 22 and the sold-out p99 25, 32 and 20, against 133 and 45, and 39 and 52, before these changes; steal time was at most 0.3%. The first two figures are from a shorter peak.
The first 30 to 60 ms after the sell-out still have a p99 of 40 to 74 ms. The builder's huge pages and the reserve's last quarter are suspects; neither was measured.
