# The shard's key index

## Problem

A claim cost its three shard replicas 4.2 µs of CPU. `find_key` and `insert_key` were 1 µs each, nearly all
cache misses and page faults. On this virtual machine (busy at the time):

| Access | Cost |
|-|-|
| A dependent random read, 4 KiB pages; huge pages | 350-400 ns; 200 ns |
| Independent random reads | 12-27 ns |
| First touch of 4 KiB; within a huge page | 2.4 µs; 0.2 µs |
| The same if the host has taken the memory back | 12 µs, or 8 ms for one huge page |

## Options

| Option | Result |
|-|-|
| 256 `boost::unordered_flat_set`s (baseline) | No way to prefetch a key's slot |
| Linear probing in 64 KiB pooled blocks on huge pages, touched ahead by a thread | p99 190 to 46 ms with 2 shards at 750,000/s. CPU barely changed (18.9 to 17.7 s): the faults moved to the other thread, and `find_key` was still 10% |
| The same, with prefetching that works | 294 to 145 ns per applied claim, in a loop over 6 million keys |
| One table until a sale has 16,384 keys in the shard | With 1,000 sales, the leader's profile samples fell by 14% |

The second row already called `__builtin_prefetch`. g++ 12 treats a function that only prefetches as having
no effect and removes its calls; the object file's other prefetch instructions, from Boost, hid that. An
empty `asm volatile` keeps it.

## Pauses as the index grows

One thread applied 3,750 claims every 5 ms, a shard's share of 3 million/s. Its CPU time per entry, in ms, on a busy
machine:

| Keys | p50 | p99 | Maximum |
|-|-|-|-|
| Up to 5 million | 0.69 | 1.41 | 2.55 |
| 10 to 15 million | 1.21 | 2.91 | 4.07 |
| 20 to 25 million | 1.05 | 3.69 | 6.65 |

Growth and page faults therefore do not explain a p99 of 200 ms. At 25 million keys, `create_snapshot` takes 9 to
13 ms and deleting the ledger 2.6 ms. No snapshot is taken while a sale grows, unless a follower needs one.

## Left

With 1,000 sales a claim still costs a leader about 2.5 µs: nearly every claim has its own block and
receipt, and touches six cold structures of its sale. Sorting each frame's claims by sale at the combiner
would restore the runs; it was not tried.
