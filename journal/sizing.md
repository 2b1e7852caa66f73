# Sizing a compact cluster

## Problem

`plan` accepted 861 nodes on three hosts without a word, and gave every cluster combiners. It should choose the shape from the
machines, and refuse a rate that they cannot serve without one of them.

All runs here use three 8-core virtual machines, [as described](separate-machines.md#hardware), and three generator machines. The load is the
first 1.3 s (1.5 s with a host stopped) of `compact-on-sale`: 3 million attempts/s with holds, in HTTP batches over TLS. Times are granted latencies in ms. Every history passed `check`.

## Combiners (before a3a9f57)

6 gateways and 3 shards, alternating:

| Combiners | p50 | p99 | MB between nodes |
|-|-|-|-|
| 0 | 59, 72, 35 | 92, 191, 77 | 200 |
| 3 | 86, 100, 64 | 173, 239, 206 | 429 |

A leader divides its message limit among its children, whatever their role. Gateways are therefore its children up to the size of the largest top level, 50.

## Gateways and shards (5193d3c)

| Gateways, shards | p50 | p99 | Sold-out p99 | CPU seconds of all nodes |
|-|-|-|-|-|
| 3, 2 | 25, 28, 29 | 37, 51, 49 | 95, 172, 138 | 9.9, 10.0, 9.9 |
| **3, 3** | 28, 22, 30 | 45, 39, 56 | 86, 63, 114 | 11.4, 10.3, 11.4 |
| 6, 3 | 29, 32, 35 | 53, 89, 65 | 60, 188, 77 | 12.1, 11.9, 11.6 |
| 6, 6 | 34, 47, 33 | 55, 80, 50 | 53, 83, 53 | 15.0, 14.6, 14.4 |

Fewer nodes are faster, because a node's rounds cost more than its claims. Two shards fall behind after the sell-out, when each leader also builds its
filter. The first guess was 750,000 attempts/s per gateway and 500,000 per shard, the last row.

## The model

Each node has a base cost and a cost per attempt. The estimate takes the busiest host after the loss of any one, with each group's leadership spread over
its surviving replicas. A host's nodes may use half of its cores, and a thread 80% of one.

| Node | Measured µs per grant, 3 s at 3 million/s | In the model |
|-|-|-|
| Gateway | 0.44 | 0.5 |
| Shard leader | 0.72, of which 0.47 in its loop | 0.7 |
| Shard follower | 0.52, of which 0.22 in its loop | 0.5 |
| Combiner, per attempt, before a3a9f57 | 0.26 | 0.3 |

Most of the rest of a replica's time is the first touch of new memory. The tunnel and the kernel's workers took another 1.3 cores of each host.

With one of the three hosts stopped, one run each:

| Gateways, shards | Predicted million/s | Offered | Goodput | p99 |
|-|-|-|-|-|
| 3, 3 | 3.2, limited by a gateway's thread | 3 | 3.0 | 106 |
| | | 4 | 3.4 | 226 |
| | | 5 | 3.5 | 291 |
| 6, 3 | 3.4, limited by a leader's thread | 4 | 3.9, in an invalid run | 313 |

A shard replica with 3 million keys had 250 MB resident; the model gives 64 MiB plus 61 bytes per key, or 250 MB. The base cost of a gateway, 0.015 cores,
is a guess that was not checked on these machines. The model knows nothing of many sales, which cost a gateway about 1.8 µs per claim.

## What did not help

At 10,000 attempts/s these machines already had a p99 of 36 to 47, with 1.1 to 2.0 cores of steal.

| Attempt, before a3a9f57 | p99 with | Without |
|-|-|-|
| Nodes confined to six cores, to leave two to the tunnel | 225, 134, 67 | 92, 191, 77 |
| A spinning idle-priority thread on each core, so that no virtual core halts | 601, invalid; 116 and 142 at 10,000/s | 182; 47 |
| 96 instead of 24 MiB of resident memory in reserve per shard replica | 104, 92, 57, 196 | 91, 101, 99, 85 |
| Four connections from each generator to each gateway instead of one | 169, 92, 86 | 68, 83, 187 |

The reserve was tried because the first touch of a 2 MiB page takes 7 ms here, against 0.06 ms for one that was just freed: the hypervisor takes free
memory back. It was the largest symbol in the profile, but on the background thread.
