# The change feed

**Problem.** A shop must learn of every change, also when its process crashed before the reply. The ledger's cursor is a seat number, so it misses each later
change of a seat, and a check of a tour was a full export: 475 MB and 8 s. The targets were a delay of 100 ms at the p99, a million changes a second for one consumer,
and at most 5% on the claims' path. All times below are from a machine whose 32 cores had a load of 60 to 100, with the whole cluster and the generator on 4 of them, without link-time optimization.

## Where the changes come from

| Option | Result |
|-|-|
| The Raft log | Compacted, and it has commands instead of outcomes: an `AdvanceTimers` does not say what expired |
| Events with their keys | About 100 bytes each, a copy per change at apply, and a deletion would have to scan the journal to erase them |
| **Ranges of ledgers** | 32 bytes per range. Keys and seats are read from the ledger, where they never change, and a deletion erases them as before |

The journal is enabled by a logged operation. Otherwise a replica that replays an old log would have more records than one that starts from a later snapshot.
A confirmation had no time, so each entry now starts with one: 9 bytes per entry instead of 8 per confirmation.

## The order across shards

Only one change depends on another shard: an offer follows the return of its seat.

| Option | Result |
|-|-|
| Wall time | A shard's clock can put the return after the offer |
| A total order by watermark: the root ticks while changes are pending, every shard logs each tick, and a gateway emits what is below all logged ticks | The first design, not built. Idle shards commit for every change elsewhere, with or without a consumer, and each change waits for a further root commit and the slowest shard's |
| **The root's tick as a logical clock, and two reads** | The root ticks before it logs a return. A gateway reads the root's tick, and then the shards: an offer up to that tick has its return committed before those reads. Nothing is logged for a consumer |

The second read also makes a page linearizable, which gave `has_more`. The cost is that two consumers can see unrelated changes in different orders.
Holding back only offers, and not every change above the lowest unread stamp, lets a page use all that the shards have sent.

## Cursors

A cursor is a position per shard. A shard that has lost commits reuses sequence numbers, so each leader logs a random epoch id, and a position names the epoch of its last record.
That one rule refuses the cursors of a lost suffix, of another cluster and of a replaced shard. The alternative, to expose a change only once the root has recorded it,
would not have covered the last two. Answers still pass the `ChangeReporter`, like every reply that shows a confirmation.

`deleted` comes from shard 0, which every sale uses. A shard that knows of a deletion earlier than the others must not skip that sale's records, or another shard's offer
would appear without its return. It ends its part there, and the next page's directory version covers the deletion.

A journal that only overflowed would keep 128 MiB after every sale was deleted. It therefore frees its oldest records once their sales are gone, and keeps the deletions apart.

## The read rate

A tour of 1,000 sales on 2 shards, with 675,000 changes and nearly one record for each. One consumer, through a combiner; CPU time in ns per change.

| Step | Changes/s | Both shard leaders | Combiner | Gateway |
|-|-|-|-|-|
| First version | 445,000 to 485,000 | 950 | 230 | 870 |
| Keys found in prefetched batches of 32, no ReadIndex far behind the end, and JSON written while the shards read the next step | 740,000 to 820,000 | 450 | 200 | 830 |
| Pages of 4 MiB in one allocation instead of 8 MiB, and a vectorized test for JSON escapes | 950,000 to 1,100,000 | 400 | 185 | 490 |

The parts of a step were not measured separately. A third of the gateway's time had been page faults, of a buffer that doubled and was then copied twice.

That version took 512 KiB per round trip from all shards together, like the export. It failed on separate machines with 800 gateways and 8 shards, where a round trip takes 10 to 20 ms:
182,000 changes/s, and a median delay of 7.5 s in the tour. Up to 8 shards now each answer with 512 KiB, a lone consumer's first step has the full size, and a page has up to 12 MiB.
That is up to 30,000 changes per round trip instead of 3,800. The price is that a consumer which is behind puts up to 4 MiB ahead of the claims on its gateway's link.

| On four shared cores | Before | After |
|-|-|-|
| 2 shards, a consumer that does not parse | 950,000 to 1,100,000/s | 1,130,000/s |
| 8 shards, the same | 620,000 to 800,000/s | 740,000 to 780,000/s |
| 8 shards, the load generator's consumer, one run each | 245,000/s; p99 196 ms | 632,000/s; p99 112 ms |

`KeyStore::Cursor` scans a 64 KiB chunk to find an index, so the leader builds an index of every fourth key, only for the chunks that a consumer reads.

## Delay and cost

The same tour at 100,000 attempts/s, with the data in memory, from each change's `time` to its page at the consumer:

| Version | p50 | p99 | Maximum | p99 of a granted claim |
|-|-|-|-|-|
| First | 42 ms | 85 ms | 107 ms | 24 ms |
| With the second and third steps above | 23 ms | 38 ms | 48 ms | 13 ms |
| Last | 11 ms | 21 ms | 28 ms | 11 ms |

The machine's load differed between those runs. With the data on its shared disk, a stall of 600 ms delayed the claims, and the feed's p99 was 980 ms.

Instructions of all nodes in `protocol_cpu_benchmark --shards 1 --duration-ms 1000`, by Cachegrind, in millions, without a consumer:

| Workload | Without the journal | With it | More |
|-|-|-|-|
| `--sales 1` | 3,168 | 3,173 | 0.2% |
| `--sales 1000` | 4,933 | 4,953 | 0.4% |
| `--sales 1000 --hold-seconds 2 --max-quantity 4` | 23,917 | 24,071 | 0.6% |

In the last row that is 137 instructions per claim for three replicas together. Native times varied by a quarter between equal runs, and showed no difference.

A consumer costs a shard leader about 400 ns per change in a tour. The leader pauses for 500 ns per record and key, so any number of consumers take at most about 40% of its time.
With 500 consumers that all fell behind, beside 30,000 attempts/s, no node exceeded 5,300 messages/s and no request failed. The claims' p99 was 36 ms instead of 9 ms, on the same four cores.
With 20 consumers that never read their replies it was 12 ms.

## Tests

The simulator's consumers found no error in the merge. They showed that after a shard's loss of commits, an offer can appear without its return, which
`docs/changes.md` states. They did not detect the mutation that skips the ReadIndex in 600 seeds, so a unit test does.

A separate checker found that 6 of 100 pages directly after a deletion's reply had `has_more: false` without `deleted`: that reply waits only for the root. Shard 0 now reports more
while its directory has a deletion that the consumer has not read.
