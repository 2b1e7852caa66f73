# CPU time per claim on a compact cluster

## The problem

The targets were 1.2 µs of cluster CPU time per granted claim, 2.5 µs with a confirmation, and three times Valkey's claims per CPU
second. With batches at the socket alone, `compact` took 4.7 µs with 6 shards and 9 gateways, and `compact-holds` 11.9.

All figures are from one 32-core AMD EPYC virtual machine, with 36-byte keys in HTTP batches over TLS, 3 million claims/s, 3 to 4 s
of load and a checked history. Profiles are `perf` samples of every node in ns per claim, one run each.

## The roofline

The floor is an estimate: the profile's own time for the work that no design avoids, with one hash at 13 ns, one index insertion at 80 ns
(a cache and a TLB miss), and 2 ns for each copy or encryption of a key. The measured column is for 2 shards, 3 gateways and 6 ms between commits.

| Stage | Bytes per claim | Unavoidable work | Floor | Measured |
|-|-|-|-|-|
| Gateway | 39 in and 12 out; 16 to the shard | JSON in and out (40 ns), a hash, 8 copies | 70 | 215 |
| Shard leader | 16 in; 2 × 16 out; 60 of memory | A hash, an insertion, 10 copies | 115 | 298 |
| Two followers | 16 in and 60 of memory each | Each a hash, an insertion, 3 copies | 200 | 280 |
| Three log writers | 38 each | Each a copy and a checksum | 15 | 90 |
| Root | None; it sees lengths | | 0 | 55 |
| Total | | | 400 | 938 |

Two costs are outside this table, and each can exceed the whole floor:

- **Commits.** Each replica wakes about five times for one: for its frame, and for its writer's request, write, sync and completion. The kernel's share of the total is
  0.23 µs at 6 ms between commits and 0.64 at 1.5 ms. With 6 shards and 9 gateways it is 1.7 µs at 1.5 ms.
- **New memory.** Touching a key's 180 bytes took 645 to 680 ns in the first run after a pause, probably for page faults in the hypervisor, and
  5 ns in a run directly after another.

## Changes

| Change | Figure | Before | After |
|-|-|-|-|
| Up to 64 keys take one lane slot per shard, are hashed together and encoded into the lane, and share a result and a receipt | A gateway's user time, with 6 shards and 9 gateways | 641 | 408 |
| The leader looks up confirmations together and logs their ledger indexes | Lookups of a key: leader, each follower | 3, 1 | 1, 0 |
| | Log bytes per confirmation | 60 | 8 |
| | Index and block searches of three replicas | 2,085 | 125 |
| 2 shards and 3 gateways instead of 6 and 9 | The cluster, without new memory | 3,237 | 1,552 |

The first two rows were measured together, without LTO. The second row's last figure also has 2 shards instead of 6. The thread that prepares log
segments took 25 to 85 ns because it woke for each record; it now wakes on a change, whose gain was not measured by itself.

| In a gateway, between decryption and the frame | Before | After |
|-|-|-|
| Copies of a key | 4: body, request, lane, frame | 2: lane, frame; 3 if the body arrives in parts |
| Queue entries | 3 per key: reply element, lane slot, delivery | The same 3 per 64 keys and shard |
| Parses | 1 | 1 |

The path above the gateway has the same queues and parses for claims as before. A set is a 64-bit mask over consecutive tokens, so the gateway stores no permutation.

A single claim is a set of one. Beside 222d8c3, with 20 gateways at 140,000 single claims/s on a busy machine, a gateway's user time was
1,970 against 1,896 ns. Its total, which varies with the kernel's share, was 6 to 15% higher in three runs and 13% lower in a fourth.

## The commit interval

| `commit_interval_us`; least interval of a gateway | µs per claim | p50 in ms | With a confirmation, at 2 million/s |
|-|-|-|-|
| 1,500; 0.8 ms | 2.19, 1.72 | 7, 8 | 3.10 |
| 3,000; 0.8 ms | 1.54 | 11 | |
| 3,000; 2 ms | 1.44 | 13 | 2.82 |
| 6,000; 4 ms | 1.34 | 20 | 2.22 |

The default stays at 1.5 ms, because latency is the project's first figure. An interval that grows with the load was considered and is backwards: a
large commit has already spread its fixed cost. A node now sends to the shards once per commit interval.

## Results

Three alternating runs of 3 s at 1169036, after only 0.3 s without load. No history had a violation.

| Scenario | Cluster | µs per grant | Granted p99 in ms |
|-|-|-|-|
| `compact` | As planned: 3 shards, 1.5 ms | 2.04, 1.92, 1.92 | 65, 63, 43 |
| | 2 shards, 6 ms | 1.11, 1.22, 1.21 | 40, 32, 39 |
| `compact-holds` at 2 million/s | As planned; two runs | 3.11, 3.25 | 157, 84 |
| | 2 shards, 6 ms | 1.99, 2.59, 1.99 | 177, 1,589, 307 |

The defaults miss both targets. Two shards at 6 ms about meet them, but are too few for 2 million claims/s with confirmations: in the second run,
9 claims got no seat. The cause of those delays was not profiled.

## Beside Valkey

`bench/valkey/run --seconds 3` and `valkey-comparison` for 4 s, alternating.

| | Claims per CPU second | Times Valkey | p99 in ms |
|-|-|-|-|
| Valkey | 159,000, 169,000, 181,000 | | 250, 142, 192 |
| The default interval | 469,000, 563,000, 543,000 | 2.9, 3.3, 3.0 | 46, 11, 12 |
| 6 ms | 829,000, 848,000, 784,000 | 5.2, 5.0, 4.3 | 27, 27, 73 |

## What did not help, and what is left

- `boost::hash_range` for the keys' locks, to avoid a call into libstdc++, took about 25 ns per key instead of 10.
- With 1,000 sales and 800 gateways, a shard leader took 895 ns per attempt against 555 with one sale, and the followers 501 against 377. No function has
  more than 50 ns of the difference, and the gateways take 3,300, so a list of shards per sale was not built.
- Lookups still wait for the root one by one, and a read allocates five times at its gateway.
- Storing a UUID in 16 bytes would save a third of the new memory, and would change the snapshot format.
