# Fewer syncs on a shared disk

## Problem

At 800 gateways a sold-out reply, which needs no write, has a p50 of 14 ms, and a grant 26 ms. On tmpfs the p99 was 40% lower
([rounds.md](rounds.md)). Fifteen replicas sync to one virtio disk, but a commit needs only two of a group's three.

## Options

`on-sale-peak` on an otherwise idle 32-vCPU machine, three alternating runs, p99 of granted claims in ms. Only figures in one
row group compare.

| Change | p99 |
|-|-|
| None | 41, 46, 48 |
| **The follower that is behind gets entries every 12 ms** | 38, 41, 50 |
| Every 25 ms | 45, 46, 80 |
| 12 ms, and a Raft interval of 3 ms | 45, 48, 51 |
| 12 ms, and 6 shards | 49, 53, 59 |
| 12 ms, and 22 combiners | 47, 57, 58 |
| 12 ms, and gathering for a tenth of the round's timeout | 52, 52, 75 |
| 12 ms, and gateways at nice 4 | 43, 43, 45 |
| *An earlier sitting:* none | 50, 59, 94 |
| Reno instead of BBR | 49, 57, 84 |
| 64 MiB of resident key memory instead of 24 | 45, 50, 113 |
| Nice 12, and a time slice of 0.2 ms for replicas and combiners | 54, 55, 64 |

**No option has a gain above the noise on the on-sale.** The trailing follower cut the shards' CPU time from 5.3 cores to 4.7-5.0.
In one run each it cut the p99 of 6 s of `sustained-grants` from 62 to 45, and of `max-rate` at 7 million/s from 293 to 120;
later runs of the latter with it gave 160 to 458. It is kept for groups on one host, on that weak evidence and the saved CPU time. On separate
disks it would only give up the faster of two followers.

The follower with the lower match index trails, so if the other stalls, the roles swap within 12 ms. No state is needed for that.
