# Distant zones and slow disks miss the targets of flow control

**Found by** sweeps of the simulator. **Open.** No seed has a wrong answer.

| Mode | Seeds | Symptom |
|-|-|-|
| `zones`, five replicas | 174, 463, 533 of the first 600 | Goodput of 85 to 88% during an excess load, against 90% |
| | 441 | Granted p99 of 870 ms, against 750 |
| | 182 | 95 attempts were refused after the recovery |
| `zones`, fresh seeds | 200508 and 200534; with five replicas 200548 and 201256; of 300 | A p99 of 786 ms, goodput of 85%, a p99 of 883 ms, and goodput of 88% |
| `slow_leader`, five replicas | 202039, of 250 | A p99 of 58 ms one second after the fault, against 14 before |
| `latency_step` | 87 of the first 300 | With syncs of 250 ms, a p99 just above the limit of 1,050 ms |

**Cause.** In all these `zones` seeds a claim takes about 300 to 600 ms without any queue, and the pending limit covers only about 500 ms. We did not confirm that cause by changing the limit.
In `latency_step`, the queue from the step has not quite drained after 2 s. In `slow_leader`, syncs of 30 ms on average led to a handover only after 500 ms, and the backlog lasted 600 ms more.

**Test.** `simulation.known_zones_goodput`, `known_zones_latency`, `known_slow_leader` and `known_latency_step` each run one seed, and pass only if it misses that target. A change of the protocol can require other seeds.

**Later.** With a [window of frames that covers the round trip](regions.md), the seed of `known_zones_goodput` meets its target and is mandatory.
