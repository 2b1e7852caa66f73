# Pacing a catch-up

## Problem

When a machine returned at 3 million claims/s, latency doubled for about 3 s, and in 2 of 7 returns the cluster was
[overloaded for seconds](separate-machines.md#the-on-sale-and-faults). A leader sent a lagging follower 1 MiB frames as fast as an 8 MiB window allowed.

## Runs

Three 8-core machines took 3 million claims/s for 14 s. All processes of one were stopped at 2.4 s, and killed and restarted at 7 s, about 100 MB behind in each of three shards.
Each cell is the Go client's slowest claim in each of the three seconds from the restart, in ms. It ran at 10,000 claims/s and checked its answers; the generators' histories were not checked.
The most steal in half a second was 0.6 to 4.4 cores.

| Variant | Runs | Ready after |
|-|-|-|
| Unpaced | 108, 98, 180; 124, 131, 115; 107, 118, 111; 97, 132, 150; 65, 82, 67; 73, 51, 51 | 1.7 to 2.6 s |
| A fixed 30 MB/s | 63, 53, 113; 65, 86, 57 | 3.3 s |
| **1.5 times the log's rate** | 73, 60, 100; 48, 41, 48; 78, 73, 60 | 3.7 s |

A fixed rate never catches up with a faster log, which long keys give. A rate that is only relative needs twice the outage even where the log is
slow, hence a minimum of 26 MB/s. The limit ends 40 ms after the last commit. That one condition covers an idle group, and a group whose other follower has stalled.
The cost is that a busy group takes longer to regain its third copy. Both that minimum and the 260 MB/s of snapshots [now need spare CPU time](bug-returning-replica-stalls-claims.md).

## A wrong guess

We had blamed the catch-up for the two overloads. It adds only about 25 MB/s per leader, while the returning gateway takes a third of the survivors' clients.
With real-time threads taking 30% of every surviving core, no return overloaded the cluster, in two unpaced and two paced runs. In the worse of the two overloads,
latency had been rising for 3 s, two shards had already caught up, and the third's leader served about 650,000 claims/s of its million while its machine lost up to 3.8 cores.
A leader's thread is 55% busy at that rate, so steal alone probably explains it.

Pacing did not end the overloads: the release had them in [2 of 3 returns](separate-machines.md) after a real power loss. Both were on a survivor with three leaders and 3 cores of steal, while the other had
spare cores. Balancing requires every replica to be healthy, so it cannot move a leader during a catch-up, and pacing makes that period longer. Lifting that condition under severe contention is untried.
