# Alternative designs

The designs in `experiments/count_only` and `experiments/single_owner` test the two choices that make
the system complex: keys travel up the tree, and they stop at shards.

## Outcome

None both keeps the promises and serves the on-sale, so the sharded design stays.

| Design | Promises | Advantage | Why it is rejected |
|-|-|-|-|
| Count-only | Breaks the first | p99 about a third lower: one commit instead of two | Every key repeated through another gateway takes a second seat. A crash loses the seats in flight, with no record of who asked |
| One owner behind the tree | Kept, but it reports no gaps | The same lower p99 | Its one thread saturates at 1.2 to 1.4 million claims/s at best, under half of the on-sale. A failover stalls over twice as long |
| One owner without combining | The same | No combiners | 97,000 messages/s at only 25,000 claims/s, five times the bound; p99 reaches hundreds of ms at 50,000/s |

For sales below about 600,000 claims/s, one owner behind the tree would be simpler and, without faults, faster.
Deduplication in a count-only gateway was not built, since it cannot see a retry through another gateway.

## The same traffic on one machine (269cdff)

`experiments/comparison/run VARIANT CASE` on an otherwise idle 32-vCPU AMD EPYC virtual machine: 100 gateways at
200,000 attempts/s for 2 s on 380,000 seats, with rounds and one shard. Three passes each ran every cell once. All 45 runs
were valid and sold out, and no claim failed. Times are those of granted claims in ms.

| Case | Figure | Sharded | Count-only | Owner behind the tree | Owner, no combining |
|-|-|-|-|-|-|
| No fault | p50 | 8.5, 9.7, 7.9 | 5.3, 6.0, 5.6 | 5.7, 5.6, 6.0 | 10.8, 6.9, 6.9 |
| | p99 | 13.6, 16.5, 11.6 | 8.2, 10.2, 8.5 | 8.7, 8.7, 9.6 | 14.8, 17.1, 12.5 |
| | Cores of all nodes | 4.6, 4.9, 4.7 | 6.2, 5.6, 5.7 | 5.5, 5.0, 5.7 | 6.6, 6.7, 6.5 |
| 1% of claims repeated through another gateway | p99 | 11.6, 13.5, 10.1 | 8.1, 8.1, 8.3 | 8.5, 8.7, 8.7 | 16.9, 13.8, 15.9 |
| | Doubled seats | 0 | **3,652, 3,705, 3,796** | 0 | 0 |
| A combiner killed | p99 | 12.8, 13.5, 12.5 | 10.1, 9.5, 10.4 | 10.3, 9.8, 9.8 | It has none |
| | Maximum | 20, 22, 21 | 35, 20, 41 | 17, 16, 49 | |
| | Lost seats | 0 | **80, 106, 28** | 0 | |
| The leader that stores the claims killed | p99 | 14.0, 14.0, 13.9 | 22.3, 31.3, 30.9 | 29.4, 26.9, 29.9 | 16.1, 17.4, 16.0 |
| | Maximum | 26, 25, 21 | 61, 62, 63 | 64, 61, 64 | 32, 34, 30 |
| | Lost seats | 0 | **365, 913, 572** | 0 | 0 |
| All cases | Peak messages/s | 13,073 | 15,899 | 15,675 | **497,558** |

A doubled seat is a second seat that one key received. A lost seat is granted and reaches no client. The sharded design also
has a root leader, whose failure is not in this table. The owners' longer failover behind the tree was not profiled.

## Where an owner saturates (269cdff)

With 800 gateways on separate machines; [separate-machines.md](separate-machines.md#a-single-owner-again-269cdff) has every run.

| Design | Highest rate with p99 under 100 ms in three runs | Highest achieved rate | With its leader killed |
|-|-|-|-|
| Behind the tree | 1 million/s; a fourth run collapsed to 600,000/s | 1.38 million/s, refusing claims | Stalls of 105 to 139 ms up to 600,000/s, and over 200 ms at 800,000/s. Refuses claims from 1 million/s, and falls to 0.7 to 1.0 million/s at 1.5 million |
| No combining | 25,000/s | 192,000/s, the most that was offered, at a p99 of 341 ms | Stalls of 159 to 251 ms at 25,000/s. Refuses claims from 100,000/s |

Behind the tree the leader moves about 160 bytes per claim, which would be 480 MB/s at 3 million/s. The sharded
design served 3 million/s on the same kind of machines.

## The first comparison (1f4f657)

This version preceded the work on pacing and overload. It ran with 100 gateways on one 32-core AMD EPYC virtual machine.
**Its rates and latencies are unreliable:** other jobs used the machine and its disk, with 2 to 214 runnable threads before
a run. Designs alternated, and every run is listed.

### Counts only

`gateways-100` at 200,000 claims/s for 3 s, with 2 shards in the sharded design.

| Case | Count-only, three runs | Sharded, three runs |
|-|-|-|
| 1% of claims repeated through another gateway | 6,087, 5,997 and 6,011 doubled | 0 |
| A combiner killed | 56, 301 and 376 lost | 0 |
| A gateway killed; its clients retry elsewhere | 21, 57 and 97 lost, of 21, 68 and 145 retries | 0 |
| p50 of the first case, ms | 6.0, 6.9, 34 (invalid run) | 30, 13, 161 |
| p99 of the first case, ms | 15, 25, 100 (invalid run) | 119, 75, 408 |
| p99 with the combiner killed, ms | 30, 54, 60 | 68, 74, 908 |
| p99 with the gateway killed, ms | 8.7, 97, 64 | 26, 131, 99 |

### One owner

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

Both owners saturated between 500,000 and 1 million claims/s, with their one thread busy. Without combining the
rate was no lower than behind the tree, because the frames of one event-loop iteration share a socket write. When the
sharded design fell behind, no replica was above 0.82 cores; the shared disk and CPU are the suspects, and were not isolated.
