# Distant zones and a step in sync latency miss the targets of flow control

**Found by** sweeps of the simulator. **Open.** No seed has a wrong answer.

| Mode | Seeds | Symptom |
|-|-|-|
| `zones`, five replicas | 174, 463, 533 of the first 600 | Goodput of 85 to 88% during an excess load, against 90% |
| | 441 | Granted p99 of 870 ms, against 750 |
| | 182 | 95 attempts were refused after the recovery |
| `latency_step` | 87 of the first 300 | With syncs of 250 ms, a p99 just above the limit of 1,050 ms |

**Cause.** In all five `zones` seeds a claim takes 400 to 600 ms without any queue, and the pending limit covers only about 500 ms. We did not confirm that cause by changing the limit.
In `latency_step`, the queue from the step has not quite drained after 2 s.

**Test.** `simulation.known_zones_goodput`, `known_zones_latency` and `known_latency_step` each run one seed, and pass only if it misses that target. A change of the protocol can require other seeds.
