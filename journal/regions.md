# Three regions

## Problem

With one replica of each group in each region and leaders spread over the hosts, a claim crosses between regions on every link: to the shard, to the root, and in three commits.
All figures below have round trips of 20, 50 and 70 ms. The limit is the gateway's round trip to the leaders plus three commits: 60, 80 and 110 ms.

## Options

| Option | Outcome |
|-|-|
| Gather the leaders by measured round trips, without a setting | Not built. Each group would decide alone, and the two closest regions always tie |
| A further handover trigger for zones | Not built. Balancing already had a preferred replica |
| One order of replicas per group, by zone and then by spreading (chosen) | It replaces the preferred replica and the tie-break by replica index. Balancing moves a leader to an earlier zone at any load |

A leader that leaves for an earlier zone gets no backoff. Otherwise the second region would be no candidate for minutes after a few returns of the first.

## Gain

Real processes on three cores of a busy machine, with packets delayed through a TUN device, ran the tour's scenario at 60,000 claims/s for 6 s. Every history passed `check`. The runs alternated.

| Leaders | Granted p50, ms | p99 | p99 of the farthest gateway |
|-|-|-|-|
| Spread | 229, 239 | 296, 285 | 319, 295 |
| `leader_zones` | 100, 95, 107 | 153, 148, 149 | 159, 157, 155 |

Both rows have the larger window of frames. By itself, that window removed the missed goodput of `zones` seed 307 with five replicas. It was not timed alone on real links.
In 60 seeds of the mode `regions`, the p99 is at most 113% of the limit, and 105% after the loss.

## The loss of the leaders' region

| Phase of one simulated seed | Ends at, ms |
|-|-|
| The timeout | 50 |
| The pre-vote, and the vote | 120, 190 |
| The first commit, the shard's join, the announcement, and the resent claims' three commits | About 480 for the first grant |
| The backlog | The slowest claim of 60 seeds took 801 ms, of which up to 110 precede the loss |

Each phase after the timeout is a round trip of 70 ms. Counting the peer's own pre-vote as its grant would save about 20 ms, and was not built.
The timeouts of elections include the measured round trip. At 70 ms that changes nothing, but the fixed 150 to 300 ms end a campaign before its answers on a longer link.

**A backlog above a quarter of the capacity can be refused.** At 50% load, 5 of 21 seeds had claims that got `overloaded`, and with combiners one had them at 40%. The two remaining combiners notice the loss and the new leader
30 to 65 ms apart, so gateways move to the other region's. Both combiners then held the same claims, 9,000 for 4,600 clients, against a pending limit of 8,750. The mode therefore runs at 25%.

With five replicas, two of them return together. The leader then [resigns](../docs/replication.md#changing-the-leader), and each reserves a term, so 3 of 20 seeds stall for 610 to 946 ms at the return, against the mode's 600. No claim fails.

With real processes and 400 claims/s, the slowest claim at the loss took 752 to 869 ms in 21 runs of `test_regions.py`, and none failed.

## A slow link

Two rules kept a leader behind a slow link:

- Its round trip had to be three times another replica's, which is 210 ms if the others are 70 ms apart. It must now be 40 ms above 1.5 times that. On a local network both rules give about 40 ms.
- No probe counted while the demand exceeded the window. Only a queue in the log can delay the probes, and `LogMeter` reports that by itself, so the demand no longer counts. 60 seeds of `low_bandwidth` still have no handover.

Before both changes, 6 of 8 seeds with a slow region failed, and afterwards none of 9. A leader whose log fills its slow link still stays.
