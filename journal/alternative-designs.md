# Alternative designs

The designs in `experiments/count_only` and `experiments/single_owner` test the two choices that make
the system complex: keys travel up the tree, and they stop at shards.

All figures below are from commit 1f4f657, before the work on pacing and overload, with 100 gateways on
one 32-core AMD EPYC virtual machine. **Rates and latencies are provisional:** other jobs used the machine
and its disk, with 2 to 214 runnable threads before a run. Designs alternated, and every run is listed.

## Counts only

`gateways-100` at 200,000 claims/s for 3 s, with 2 shards in the sharded design. A doubled seat is a
second seat that one key received. A lost seat is granted and reaches no client.

| Case | Count-only, three runs | Sharded, three runs |
|-|-|-|
| 1% of claims repeated through another gateway | 6,087, 5,997 and 6,011 doubled | 0 |
| A combiner killed | 56, 301 and 376 lost | 0 |
| A gateway killed; its clients retry elsewhere | 21, 57 and 97 lost, of 21, 68 and 145 retries | 0 |
| p50 of the first case, ms | 6.0, 6.9, 34 (invalid run) | 30, 13, 161 |
| p99 of the first case, ms | 15, 25, 100 (invalid run) | 119, 75, 408 |
| p99 with the combiner killed, ms | 30, 54, 60 | 68, 74, 908 |
| p99 with the gateway killed, ms | 8.7, 97, 64 | 26, 131, 99 |

Counting is faster: it has one commit instead of two, of a few bytes. But every repeated key takes a
second seat, and a crash loses the blocks in flight, without any record of who asked. Deduplication in
a gateway was not built, since it cannot see a retry through another gateway. Rejected.

## One owner

`gateways-100` for 3 s, with unlimited seats and no retries. Each cell is the achieved rate in
thousands per second and, in parentheses, the p99 in ms. A dash means that over 1% of the claims failed.

| Offered | Sharded (6 shards) | Owner behind the tree | Owner, no combining |
|-|-|-|-|
| 250,000/s | 251 (53), 226 (411), 243 (152), 252 (23) | 252 (16), 191 (-), 187 (-), 251 (9.2) | 251 (46), 243 (251), 238 (548), 251 (35) |
| 500,000/s | 463 (372), 470 (1,124), 387 (988), 219 (-) | 280 (-), 228 (-), 504 (29), 227 (-) | 415 (-), 35 (-), 497 (73), 499 (74) |
| 1 million/s | 907 (457), 444 (-), 126 (-), 555 (-) | 474 (-), 36 (-), 73 (-, invalid), 294 (-) | 663 (-), 95 (-), 354 (-), 345 (-) |
| 2 million/s | 665 (-) | 88 (-) | 14 (-) |

No run had a violation. The busiest replica, in the last run at 250,000/s and the best at 500,000/s:

| Offered | Design | Cores | MB/s | Messages/s of the busiest node |
|-|-|-|-|-|
| 250,000/s | Sharded | 0.52 | 8 | 17,048 |
| | Owner behind the tree | 0.75 | 40 | 17,385 |
| | Owner, no combining | 1.06 | 71 | 558,399 |
| 500,000/s | Sharded | 0.20 (starved of CPU) | 15 | 10,487 |
| | Owner behind the tree | 0.88 | 77 | 16,692 |
| | Owner, no combining | 1.05 | 139 | 1,071,961 |

- Both owners saturate between 500,000 and 1 million claims/s, with their one thread busy. Behind the
  tree the leader moves about 155 bytes per claim, which would be 465 MB/s at 3 million/s.
- **Below saturation the owner behind the tree has the lowest latency,** under half of the sharded
  design's in the two quieter runs at 250,000/s. It saves the root's commit, and 3 replicas share
  the disk instead of 21. It also does less: it tracks no gaps.
- Without combining the owner breaks the message bound 28 times over at 250,000/s. Its rate is no lower
  than behind the tree, because the frames of one event-loop iteration share a socket write. With more
  gateways fewer would.
- These runs do not show where the sharded design saturates. When it fell behind, no replica was above
  0.82 cores; the shared disk and CPU are the suspects, and were not isolated.

Shards stay the default, because one thread cannot serve 3 million claims/s. For sales below about
300,000 claims/s, one owner would be simpler and faster.
