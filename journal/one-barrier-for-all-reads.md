# One barrier for the reads of all sales

## Problem

Each batch of a sale's reads started a *settlement*: a request to every shard, and one or two replies from each. Both sides also walked every watched sale in each flush.
With 1,000 sales nearly every read had its own settlement, so a cluster served 250,000 reads a second with 8 shards, and 40,000 with 32.

## Design

The rule of [faster-reads.md](faster-reads.md) stays: a read returns V, the seats of the prefixes at its start less their gaps, once the receipts R reach V. What changes is who sends what.

- The root keeps each shard's last counts of a sale, and their sums. A read copies the sums into a *snapshot*, which the reports up to its barrier correct.
- A barrier has a number and three bits per sale that is being read. A shard keeps the set of its changed sales in the same form, so finding its work takes one AND per 64 sales.
- The root sends a prefix only to a shard whose length has changed, and a shard reports only counts that have changed. It echoes the barrier after one ReadIndex.
- A sale that the shard cannot count yet, for example while its block is being logged, is reported as pending. It delays no other sale.
- A change of a sale costs the claims' path the test of one flag, which only a read sets.

No seat is waited for by name any more. Three sums decide a read:

| Condition | Meaning | Action |
|-|-|-|
| R >= V | Exact | Answer |
| R + unconfirmed >= V | Nothing that the count lacks is in transit | Wait for later receipts if any are expected, and otherwise ask for the third sum |
| permanent >= V | That many seats can never become gaps | Answer with `unconfirmed`; no later V is smaller |

`permanent` is cached like the others, so the reads of a finished sale with unconfirmed seats also need no message of their own. Before, each needed two settlements.

## Options

| Option | Why not |
|-|-|
| Keep the settlements, but skip the shards with nothing in transit | A seat is asked about by every read during its 20 ms in transit. With 1 million claims a second, that is most of 32 shards for each read |
| Subscribe to a sale, and report every change | Up to three reports per claim, although the main job has one read per 100 claims |
| List the sales in the barrier | A lookup in every shard for each read |
| Send the barrier through the shard's log | Gives the prefixes for free, but an idle shard then syncs for each read |
| Delay the echo until every sale is counted | One paused, suspect or withheld sale would stop all reads |
| Find gaps only by later snapshots | If every client leaves, each snapshot has new seats in transit, and none is ever exact. A shard therefore reports the late gaps of a prefix |

## Measurements

All are from a shared machine with a load average of 60 to 115, and compare this change alone, except where the text says otherwise.

`protocol_cpu_benchmark --zipf 0 --claims-per-write 1 --duration-ms 200`, with and without `--reads-per-second 400000`, three alternating runs. The machine's speed varied by half between runs, so each is scaled to the
followers' time of the fastest, which reads do not change. The table has the leaders' further CPU time per read.

| Shards; claims/s | Shard leaders before | After | Root leader before | After |
|-|-|-|-|-|
| 8; 200,000 | 5.1 µs | 1.4 µs | 2.1 µs | 1.2 µs |
| 32; 800,000 | 17 µs | 3.6 µs | 2.5 µs | 1.7 µs |

That benchmark raises the claims with the shards, and what remains is their reports: the second row has 2 claims per read, and the first 0.5. `ManyReadsTest` shows that a read of 1,000 unchanged
sales takes frames of under 800 bytes between the root and a shard.

`many-sales-reads` on real processes, with 8 shards, one gateway and 99% reads, all on two cores; one run each. The later build also has the shard's new log format.

| Reads/s | | Read p50 | Read p99 | Busiest shard replica | Its traffic | The root leader's traffic |
|-|-|-|-|-|-|-|
| 30,000 | Before | 168 ms | 363 ms | 0.15 cores | 1.67 MB/s | 15.2 MB/s |
| 30,000 | After | 50 ms | 212 ms | 0.07 cores | 0.55 MB/s | 4.0 MB/s |
| 100,000 | Before | 1,149 ms | 1,993 ms | 0.09 cores | 1.29 MB/s | 11.0 MB/s |
| 100,000 | After | 896 ms | 1,694 ms | 0.06 cores | 0.57 MB/s | 7.2 MB/s |

At 100,000 the gateway lacks CPU time in both. A shard's traffic no longer grows with the reads. With 32 shards, the 96 replicas starved on two cores in both builds, so **these runs do not show the ceiling**.

One cost still grows with the shards, though not with the reads: each barrier takes a ReadIndex in every shard.

On an otherwise idle 32-core machine, one run of `many-sales-reads` with 8 shards served 250,000 reads/s, with the root's leader 58% busy and the gateways 44%. No run has shown 400,000 reads/s with 32 shards.
In one later run of `protocol_cpu_benchmark` each, on a busy machine, a read cost the root's leader 0.9 µs with 8 shards and 1.4 µs with 32, and all shard leaders together 0.8 and 3.7 µs. That rate would take 58% of the root's core, without its sockets.
