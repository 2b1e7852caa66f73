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
