# Why keys stop at shards

## Problem

Exactly-once needs the client's key in replicated state, because a retry may take any route. The question
is which Raft group holds it.

| Option | Quorum writes per claim | Busiest node at 3 million 36-byte keys/s (calculated) |
|-|-|-|
| No keys above the gateway | 1 | Counts only, but a combiner crash loses seats and a retry elsewhere takes a second one |
| The root stores every key | 1 | 108 MB/s of keys in, 216 MB/s out to followers, 3 million table inserts/s on one thread |
| Shards store keys, the root orders lengths | 2, in sequence | One eighth of that with 8 shards; the root sees 8 numbers per cut |

## Decision

Shards. The second write costs a few milliseconds, and in return no node's load grows with the cluster.
The order of the two writes matters: the key is durable before it has a number, so no number ever exists
without an owner. Taking the number first would leave holes when a shard leader fails.

## Details

- **Deduplication happens at apply.** The leader's lookup on arrival only saves log space; two copies in
  flight are both logged, and the second finds the first.
- **Every unlogged answer waits for a ReadIndex.** The plan was to answer known keys and `sold_out` straight
  from memory. With `void`, a deposed leader would return a seat that its successor has cancelled. One rule
  for all such answers is simpler than an exception, and costs one paced round trip.
- **A new root leader waits for every shard.** If the root lost two disks, only a shard knows the blocks
  that it forgot, and serving another shard first would issue those numbers again. A timeout on that wait
  would be a guess. The price: a shard without a leader blocks all new grants after a root failover.
- **The key index is 256 tables of 8-byte entries** (24 hash bits and a location) over append-only chunks.
  One table of whole keys was ruled out by its rehash pause, 96 ms at 2 million entries. The chunks are
  immutable, so a snapshot shares them instead of copying.
