# A ribbon filter, fetched once per host

## Problem

The filter of [winners-filter.md](winners-filter.md) made the on-sale's sold-out p99 72 to 310 ms, against 23 to 26 without a
filter. From 1 s after the alarm it was 8 to 32 ms (target 6), and 1,902 ms with the shards paused. A gateway grew by up to 14 MB,
and on 18 cores the overload ended 1.5 to 1.9 s after the alarm.

All figures are from a 32-core virtual machine with 800 gateways and an idle lead-in of 3 s, one value per run. Latencies are in ms.
The variants were selected by an environment variable in one binary, which also recorded when each node saw the seal and the alarm.

## Where the CPU time went

A profile of the 0.8 s after the alarm, in cores, with 3.65 MB per gateway:

| Work | The gateways' 16 cores | The other 16 |
|-|-|-|
| `memmove` | 0.9, 0.8 | 1.3, 1.5 |
| AES-GCM | 0.7, 0.9 | 0.7, 0.8 |
| The kernel's copy | 0.6, 0.7 | 4.5 on memory that the host had not backed yet; then 0.5 |
| Page faults and zeroing; CRC | 0.5, 0.5; 0.2, 0.2 | |
| Lookups, which miss every cache | 1.0, 1.1 | |

No single item can be removed: the bytes cross cold memory four times, on cores that were already 13/16 busy. Once those cores are
saturated, each runnable gateway gets an equal share, which is less than the busiest ones need. The four gateways with the most slow
replies were the four busiest in every run, and the busiest has 1.8% of the traffic, so it sets the p99. Its queue was also
the growth in memory.

| Option, all with the ribbon filter | Steal, % | Sold-out p99 |
|-|-|-|
| Each gateway fetches 64 KiB every 16 ms | 2.4, 2.7, 7.8 | 365, 156, 973 |
| Memory that is resident in advance | 3.0 | 193 |
| 124 KiB every 31 ms | 0.7 | 395 |
| That, sent with the claims' answers, and clients deferred throughout | 0.4 | 420 |
| All of these | 1.0 | 348 |

Wrong guesses: that page faults dominate, and that wakeups do. Fetching first at the busiest gateways was not built: the same
2.9 GB must still move within a second, and those gateways suffer from the others' work, not from their own.

## One copy per host

The gateways of a host map one segment and reserve its chunks with a compare-and-swap. Sixty of them fetch one chunk each, so
the filter is complete about 50 ms after the build, and the lookups of all hit the same cache lines. A gateway that is alone runs
the same code on private memory. On separate machines the saving is the number of gateways per host; that was not measured.

The final design, alternating with 0.1.0, at 0 to 1% steal. Each run with a part switched off is a single one.

| `on-sale-peak` | Sold-out p99 | From 1 s after the alarm | Largest gateway, MB | Alarm |
|-|-|-|-|-|
| 0.1.0 | 24, 22, 24, 27 | | 16.2 | 43, 48, 54, 39 |
| No filter | 36 | 23 | 20.5 | 100 |
| A copy per gateway | 445 | 19 | 26.6 | 969 |
| **A copy per host** | 20, 22, 21, 25 | 4.5, 4.5, 4.5, 4.5 | 22.7 | 85, 75, 52, 83 |

On 18 cores no attempt was refused or took over 750 ms after the alarm, in three runs; with a copy per gateway that lasted 2.7 s. The late p99
there is 6.5, 7.0 and 8.0, and the largest gateway has 25 MB.

The segment is a file in `/dev/shm`, because an anonymous one would have to be passed by an owner that may be starved or dead.
Each gateway unlinks it after 2 s. If all are killed before that, the next segment's creator removes it.

**No gateway may wait for a kernel lock.** Our own trace first appended one line per gateway to a file. In runs with that trace the alarm
reached clients up to 230 ms, and once 2.4 s, after the gateway had read it, also without any filter. Our reading is a convoy: each
handover of the file's lock waits until one low-priority process gets a core. The segment is therefore created without a name and linked when complete.

## Which filter

Replies keep their order, so a false positive delays those behind it. Weighted by traffic, a connection carries 7,170 claims/s.
A false positive thus delays the 14 later claims of its own write and 36 more in a round trip of 5 ms. For 1% of the replies that allows 0.02%
false positives, where the Bloom filter had 0.42%. Debian has no xor, fuse or ribbon filter for C++.

| Filter | Bits per seat | False positives, % |
|-|-|-|
| Blocked Bloom | 12 | 0.42 |
| Homogeneous ribbon, 13 columns, 57 seats per 64 rows | 14.6 | 0.012, 0.012, 0.012 |
| **58** | 14.35 | 0.013, 0.011, 0.013 |
| 59 | 14.1 | 0.012, 0.033, 0.012 |
| 60 | 13.9 | 0.11, 0.52, 0.04 |

A homogeneous ribbon filter needs no seed and no second attempt, so every leader still builds the same bytes. Stored by column, its first
4/13 already stop 94% of the new keys, against 31% for a Bloom filter. A lookup among 400 copies takes about 195 ns, against 170.
By itself, with a copy per gateway, it gave a p99 of 4.5 ms once the transfer had ended.

The build costs about 100 ns per key. At the former 8,192 keys per millisecond it took a leader's whole core: on 18 cores the
sold-out p50 of the first 200 ms was 148, against 28 without a filter. It now hashes and prefetches in batches, keeps its cursor, and a busy leader
builds 2,048 keys per millisecond. That p50 became 35.

The build now starts at the seal instead of the alarm. One series, with the trace that disturbed the gateways:

| Start | Filter complete after the seal | The same on 18 cores | With `busy-clients-http` | Root proposes the alarm after |
|-|-|-|-|-|
| At the alarm | 403, 315, 224, 238 | 469 | 968 | 118, 95, 34, 41 |
| **At the seal** | 228, 186, 184, 190, 176, 176 | 226 | 531 | 94, 62, 58, 32, 43, 35 |

## Shards without a leader

A false positive that waits 1.9 s delays 13,600 replies. A p99 within 6 ms would then need a rate of 7 × 10⁻⁷, which is at least 20.4 bits
per seat or 5.1 MB, so no filter of 4 MB can do it. The gateway instead refuses such a claim as soon as no parent offers its shard.
The price is that a winner who retries during a failover gets `unavailable` at once and must retry again. The rule applies only
while the gateway answers most claims from filters, and only with the shard's whole filter, so never to a winner's first attempt.

With the ribbon filter alone, the late p99 of `after-alarm-shards-paused` was 1,860 and a gateway reached 42 MB. With this rule they are
5.9, 5.0 and 5.4, and 23 MB. Replies still wait until the pause is detected, 200 ms after the first claim that meets it. The p99 of the three 200 ms windows
after the pause is 70 to 180, and 4.5 from then on. A pause therefore meets the target only over a period of about 4 s or more.

Those figures are from a version that failed such claims as soon as the shard was unreachable. It also failed winners during every ordinary
failover, which the simulator found at 10,000 seeds. A winner's reply matters more than a loser's latency, so the gateway now waits for 0.9 s
first. The price is that a connection with such a claim stalls for about the first second of an outage.

## The alarm

Milliseconds after the seal, at the last node of each kind:

| Run | Root proposes | Combiner | Gateway reads it | Subscriber |
|-|-|-|-|-|
| `on-sale-peak` | 71, 57, 38, 59 | 75, 62, 42, 66 | 86, 76, 54, 83 | 86, 76, 54, 84 |
| `busy-clients-http`, before | 500 | 519 | 1,474 | 2,180 |
| `busy-clients-http`, now | 500, 500, 500 | 539, 505, 505 | 638, 611, 724 | 784, 761, 795 |

The root and the combiners never queued the alarm behind claims. The root waits for the slowest winner's receipt, up to its 500 ms. A saturated gateway
reads the alarm in one iteration of its event loop and writes it at that iteration's end, and an iteration read 128 KiB from each of 40 connections.
The client connections now share one read size per iteration. That change, the shared filter and a trace without the lock were not measured separately;
the row "before" has the locking trace, but a run without any trace also took 2,099.

**On `on-sale-peak` the alarm is still later than in 0.1.0.** The wait for the last receipt is 38 to 71 ms, and the way down takes 15 to 25.
The same load without filters had a wait of 80 in one run, so the build is probably not the cause. With a copy per gateway, the start at the seal does
delay the receipts, to the full 500 ms.

## In proportion to the claims

A gateway now fetches a number of bytes for each claim of the sale. With own addresses, busy clients and no shared memory, single runs had a sold-out p99 of 942 ms at 256 bytes, and of 90 and 836 at 64.
The shared filter gave 64 to 71, so it stays. Each private copy was on huge pages, which 800 gateways zeroed at the seal. That is a likely cause of the slow runs, and they now use small pages; the two runs since had 11% steal and prove nothing.

## One gateway allocates the shared memory

With 800 gateways and 15 million seats, claims sent at the sell-out took up to 862 ms, where 0.2.0 took at most 156. We first suspected the filter's build, and then a read
that waits for the receipts behind it; a run without reads stalled too. Every gateway that found no file allocated a whole filter under no name, and linked it only when it was complete.
Each of them slowed the others, so more found no file. In 0.2.0 gateways ran with `SCHED_BATCH`, which probably let the first one finish.

The first gateway now creates the file under its name, and the others try again after more claims while it is short. Three alternating runs each, at 0.2 to 0.5% steal time but for the first (4.1%):

| | Slowest claim, ms | Last alarm, ms |
|-|-|-|
| Each allocates | 827, 469, 862 | 291, 444, 728 |
| One allocates | 113, 147, 100 | 67, 142, 60 |

A gateway that was killed during the allocation left an empty file, so the others waited for 2 s and then fetched private copies. The allocator is now whichever gateway gets a
non-blocking `flock` on the short file, which the kernel releases at its exit. Only a paused allocator still causes private copies. The retry followed a quarter of the chunk count in
claims, which is every claim below eight chunks; it now follows 32 claims.

## The elimination leaves the leader's thread

The sold-out p99 was above 0.1.0's: with own addresses 36 and 30 ms against 23 and 29, and on `gateways-100` 22, 8.8 and 10 against 8.8, 8.8 and 8.9. The timelines put all of it
into the build, where latency rose as the rows filled. A slice was sized for 50 ns per key, but a late key's elimination reads several cache lines, and a sold-out claim waits for a slice
in each of its two flushes. Our reading of the jump in the first row: a slice of over 2 ms counted as a late flush, and so caused a larger one.

| `gateways-100` | p99 of each 30 ms from the sell-out on |
|-|-|
| Slices on the leader's thread, the worst run | 8, 8, 9, 10, 12, 13, 14, 13, 16, 43, 41, 14, 8, 8, 8, 2 |
| The best | 8, 8, 9, 8, 11, 11, 13, 13, 8, 8, 7, 2 |
| **The leader only hashes** | 8, 8, 8, 8, 8, 8, 4, 2 |

The tasks own their hashes, so they share nothing with a ledger that may be deleted. The same change put the equations on huge pages and prefetches four cache lines per key; those
were not measured alone. Smaller slices were not tried, since they would lengthen the build. [plumbing.md](plumbing.md#against-010) has the whole runs.
