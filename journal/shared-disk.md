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

## Separate machines

The interval nevertheless applied to every group. It now applies only if two replicas of the group have the same host or loopback addresses. The catch-up budget, which shared the setting, keeps its period of 12 ms.

One group in the unit tests' simulated network: a command every 2 ms, syncs of 0.4 ms, and ordered frames that take 0.6 ms plus an exponential 0.55 ms, which is a round trip of about 2.1 ms. Times are from the proposal to its application, for 20,000 commands.

| Network | One follower trails: p50, p90, p99 | Both at once |
|-|-|-|
| As above | 2.5, 3.7, 5.1 ms | 2.2, 2.9, 3.8 ms |
| 1% of the frames take 10 ms longer | 2.6, 4.1, 10.1 ms | 2.3, 3.2, 5.2 ms |

A claim has three such commits. Real processes ran on four shared cores of a machine with a load average of 80: one shard, two gateways, 50,000 claims/s for 6 s, four alternating runs, granted claims in ms.
The separate disks are a tmpfs whose syncs sleep for 0.2 to 0.6 ms, and 2% of them for 10 ms.

| Disks | Followers | p50 | p99 | CPU µs per grant |
|-|-|-|-|-|
| Separate | One trails | 7.9, 7.5, 7.5, 7.3 | 22.6, 23.2, 22.9, 22.9 | 15.3, 13.7, 14.3, 11.5 |
| Separate | **Both at once** | 7.0, 7.0, 7.3, 7.5 | 21.6, 21.5, 23.0, 22.6 | 15.7, 14.2, 15.4, 15.7 |
| One virtual disk | **One trails** | 6.7, 6.6, 6.9, 7.9 | 20.1, 15.6, 15.9, 18.5 | 15.2, 14.6, 16.2, 17.4 |
| One virtual disk | Both at once | 7.4, 8.3, 7.8, 11.6 | 20.1, 19.1, 16.9, 22.8 | 16.0, 17.4, 17.1, 17.3 |

On separate disks the gain of about 0.3 ms is within the noise, for a tenth more CPU time: every commit still waits for the leader's own disk, whose stalls set the p99. The gain comes from delays on a follower's path,
which the loopback interface lacks. It has not been measured on separate machines.
