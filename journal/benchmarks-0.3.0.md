# Benchmark runs of 0.3.0

[separate-machines.md](separate-machines.md#version-030-on-three-machines) has the runs on separate machines, and
[wakeup-pacing.md](wakeup-pacing.md) those with one address per node that led to the pacing of wakeups.

## Commit 87a0ad1

One 32-core AMD EPYC virtual machine, one generator for all versions, and idle lead-ins of 2 to 3 s. Cells are the granted p99 in ms.
† marks an invalid run, and * one with over 3% steal time.

| Shape | 87a0ad1 | 222d8c3 | 59e1d26 | Target |
|-|-|-|-|-|
| `on-sale-peak` | 33, 39, 45* | 34, 42, 52 | 87 | Median 25, worst 35 |
| The same with own addresses | 55, 64 | 91, 253 | 43, 48, 48 | No slower than 59e1d26 |
| `busy-clients-peak` | 74†, 82† | 160* | 765* | 45 |
| `own-addresses` | 80, 104, 170* | 518 | 493, 513*, 702 | 60 |

Every target is missed.

## Commit 5f333bb

The same kind of machine, three rounds, with the versions alternating within each. The 3 s peaks are cut to 1.5 s after 3 s of idle time. Each version runs its own `bench`, except with own
addresses: there a script starts every node at the default priority, and the release's `load` runs at nice 0 for all. Steal time in percent follows each figure. Every history passed its check.

| Shape | 5f333bb | 222d8c3 | 59e1d26 | Target |
|-|-|-|-|-|
| `on-sale-peak` | 41 (0.4), 45 (1.2), 32 (0.1), 36 (0.4), 39 (0.4), 31 (0.1) | 56 (2.7), 65 (4.2), 42 (0.7), 42 (0.1), 28 (0.2), 39 (0.9) | 85 (2.8), 49 (0.3), 42 (0.1) | Median 25, worst 35 |
| `on-sale`, 120 s, once | 38 (0.2) | 27 (0.2) | | 25 |
| `on-sale-peak`, own addresses | 40 (0.1), 47 (0.0), 37 (0.0) | 145 (0.5), 68 (0.0), 81 (0.1) | 48 (0.2), 52 (0.1), 41 (0.1) | No slower than 59e1d26 |
| Its sold-out p99 | 30, 38, 33 | 80, 55, 43 | 31, 27, 26 | |
| `busy-clients-peak` | 91† (0.3), 96† (0.0), 90† (0.0) | 95 (0.1), 109 (0.1), 101† (0.0) | | 45 |
| `own-addresses` | 99† (0.1), 96 (0.0), 77 (0.0) | 465† (0.1), 287† (0.1), 414† (0.4) | 304† (0.0), 317 (0.0), 198† (0.0) | 60 |
| Its sold-out p99 | 85, 88, 68 | 916, 181, 870 | 224, 199, 84 | At most the granted p99 |

The baseline, c45913c, had an infinite p99 in three invalid runs of `on-sale-peak` (5.1, 3.4 and 1.4% steal time).

The first row flatters the release, because 222d8c3 had more steal time. In quiet runs 222d8c3 has a median of 17 to 18 ms against 18 to 22, and its best p99 is lower. Its gateways
use 10 to 20% less CPU time. A profile of both is flat and dominated by cache misses; about half of the difference is the removed Unix sockets.

| 5f333bb alone | Runs | Target |
|-|-|-|
| `busy-clients-22-cores` | 549 (0.0), 571 (0.2), 750 (0.0) | 100 |
| `own-addresses-failovers`, faults included | 120 (1.5) | 75 outside the faults |
| `many-sales` | 78 (0.3), 75 (0.3), 72 (0.3) | 1.5 times the plain p99 |
| `mixed-sales`; `on-sale-holds` | 193† (6.6), 142† (1.0), 174† (6.7); 92† (0.6) | The same |
| Stall of `kill-shard-leader`, its sell-out included | 110 (0.1), 204 (0.2), 103 (0.2) | 45 |
| The same of `pause-shard-leader` | 148 (0.9), 114 (0.2), 172 (0.5) | 100 |
| `compact` for 4 s, µs per grant | 1.86, 1.82, 2.11 (0.0) | 1.2 |
| `compact-holds` for 4 s, µs per grant | 3.10 (0.1), 2.92 (0.0), 3.37 (0.0) | 2.5 |
| `offered-2x`, goodput in million/s | 1.43, 1.45, 0.91 (0.0) | 90% of the maximum |
| `offered-10x` | 1.23 (1.6), 1.18 (0.8), 1.15 (1.0), or 79 to 85% of the best run above | The same |
| The slowest refusal of those six, ms | 625 to 821 | 1,000 |
| `low-rate`; alternating with 222d8c3 | 3.2, 3.3, 4.0; 3.2, 3.0, 3.4 (0.0) | No slower |

The p99 of `compact-holds` was 466 to 1,713 ms without steal time. We did not trace it.

## The release, 8bf8a19

The same method as for 5f333bb. Steal time in percent follows each figure, and every history passed its check.

| Shape | 8bf8a19 | 222d8c3 | 59e1d26 | Target |
|-|-|-|-|-|
| `on-sale-peak` | 35† (0.6), 30 (0.1), 28 (0.0), 31 (0.0), 42 (1.0), 59 (2.0) | 71 (0.6), 25 (0.0), 26 (0.0), 40 (0.0), 57 (2.8), 52 (1.3) | | Median 25, worst 35 |
| `on-sale`, 120 s, once | 29 (0.1) | 27 (0.2) | | 25 |
| `on-sale-peak`, own addresses | 40 (0.1), 37 (0.1), 48 (0.5) | 64 (0.0), 63 (0.2), 218 (0.5) | 41 (0.0), 40 (0.0), 63 (0.8) | No slower than 59e1d26 |
| Its sold-out p99 | **31, 31**, 37 | 37, 44, 153 | 23, 25, 38 | The same |
| `gateways-100` | **15** (2.0), **13** (0.0), **13** (0.0) | | 13 (0.6), 11 (0.1), 12 (0.0) | The same |
| `low-rate`, 600 claims | **9.7** (0.1), **3.5** (0.0), 4.3 (0.0) | | 3.0 (0.1), 2.8 (0.0), 4.8 (0.0) | The same |
| `busy-clients-peak` | 87† (0.0), 116† (0.3), 118† (0.0) | 98† (2.5), 141 (1.8), 179 (0.0) | | 45 |
| `own-addresses` | 91 (0.3), 140† (1.7), 93 (0.2) | 430† (2.3), 577† (0.7), 498† (0.1) | 299 (0.6), 441† (2.1), 382† (0.1) | 60 |
| Its sold-out p99 | 87, 100, 100 | 826, 1,197, 896 | 249, 373, 323 | At most the granted p99 |

The baseline, c45913c, had an infinite p99, 3,339 and an infinite p99 in three invalid runs of `on-sale-peak` (1.3, 0.2 and 3.8% steal time).

| 8bf8a19 alone | Runs | Target |
|-|-|-|
| `busy-clients-22-cores` | 932† (3.0), 730 (0.1), 660† (0.0) | 100 |
| `own-addresses-failovers`, faults included | 361 (2.1), 107 (0.7), 99 (0.5) | 75 outside the faults |
| `many-sales` | 1,679† (22.2), 189 (6.3), 539† (1.5) | 1.5 times the plain p99 |
| `mixed-sales`; `on-sale-holds` | 369† (10.0), 241† (7.4), 153† (0.8); 95† (0.8) | The same |
| Stall of `kill-shard-leader`, ending before its sell-out | 118 (5.4), 99 (6.1), 127 (8.5) | 45 |
| The same of `pause-shard-leader` | 185 (9.1), 137 (6.0), 127 (0.8) | 100 |
| `compact` for 4 s, µs per grant | 1.86, 1.88, 1.88 (0.0) | 1.2 |
| `compact-holds`, now with twice the nodes, µs per grant | 4.27 (1.0), 4.32 (0.1), 4.64 (0.3) | 2.5 |
| `offered-2x`, goodput in million/s | 1.13, 1.48, 1.26 (0.0) | 90% of the maximum |
| `offered-10x` | 1.32 (0.0), 1.23 (0.1), 1.19 (1.1), or 80 to 89% of the best run above | The same |
| The slowest refusal of those six, ms | 619 to 748 | 1,000 |

`many-sales` looked like a regression from 72 to 78 ms, so it then alternated with 5f333bb. That had 121 (1.8), 415 (7.4), 395† (9.0) and 357 (5.1), and the release 108 (3.5), 535† (11.9), 267 (5.3)
and 203 (2.2). Both follow the steal time, since their busiest shard replica uses 0.87 to 0.97 cores.

Six more rounds of `gateways-100`, cut to 4 s and with at most 1% steal time, gave a p99 of 13 to 14 for the release, 12 to 14 for 59e1d26 and 11 to 13 for 222d8c3. The release's median is 0.4 ms above that of 59e1d26.
Its gateways use 2.4 to 3.5 cores, against 2.5 to 2.7 and 2.1 to 2.3; that is not explained.

A slow disk stalled separate machines for longer than before, so `slow-leader-disk` also alternated with 5f333bb: 259, 260 and 256 ms against 278, 261 and 258, with at most 0.2% steal time. That scenario has only 150,000 claims/s.
