# A gateway sends just before its combiner

## Problem

With 40 combiners, a shard leader's message limit lets each send a batch every 6.3 ms, and a combiner lets its 20 gateways send every 3 ms. The two clocks were independent, so a claim waited for both:
7 ms from the gateway's socket until it left the combiner, where the limit needs 2. A gateway's second batch per period gained nothing if it missed the combiner's.

## Options

| Option | Result |
|-|-|
| A third level, at 1,000 batches/s on each hop | Not built. By calculation it saves 4.5 ms of waits, and adds a round trip of 2 ms and 90 nodes |
| 20 combiners | [Measured before](leader-balancing.md#what-did-not-help): the wait only moves to the gateways |
| The combiner holds its answers until just before its batch, so that they wake the gateways in time | Not built. The answers would wait as long as the claims do now |
| Strictly periodic combiners, instead of batches that answers release | No gain by itself, but it makes the next batch predictable |
| **Each frame says when the combiner's next batch leaves, and a faster child sends once, just before it** | Chosen |

The child subtracts its link's least round trip, and a margin for its own wakeup. A child that is slower than its parent, as on one machine with 50 gateways per combiner, behaves as before. So does an idle cluster, whose combiners announce nothing.

## Measurements

One binary with switches, on 56 machines, in the order of the table and then in reverse. Steal time reached 18 to 38% on the shards' machines, so the granted latency varied more than any option changes it.
The first column is the sum of the four stages that the change affects, near the p50. Times are in ms.

| `on-sale-peak`, 4 shards | Until the claim leaves the combiner | Granted p50 / p99 | Cores of gateways; combiners |
|-|-|-|-|
| Before | 7.3, 7.0 | 41 / 69, 52 / 108 | 25.0, 24.9; 7.3, 7.5 |
| Periodic combiners | 7.1, 7.6 | 45 / 81, 34 / 67 | 24.6, 24.0; 7.3, 7.0 |
| **Aligned, with a margin of 0.8 ms** | 5.6, 5.6 | 29 / 59, 33 / 61 | 25.4, 26.6; 6.3, 6.8 |
| A margin of 1.4 ms | 6.6, 6.4 | 46 / 81, 73 / 115 | 24.7, 24.1; 6.3, 6.2 |
| A margin of 0.4 ms, which many batches miss | 7.1 | 43 / 81 | 25.0; 6.5 |

In the tour, that time was 9.1 ms before, and 7.0 to 7.7 in three of four aligned runs; the fourth had 9.6.

**The gain is 1.5 ms, half of our estimate,** because the 20 gateways of a machine now wake together and need the margin. It costs the gateways a timer wakeup: 3% more CPU time in the on-sale and 7% in the tour, against 12% less at the combiners of the on-sale.
[Five later pairs](where-the-time-goes.md#format-7-latency-headroom-and-losses) showed no effect on the granted p99, in either direction, beyond the noise.
