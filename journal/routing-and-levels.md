# Tree or pyramid, hedging, and the number of levels

One otherwise idle 32-vCPU machine, rounds, three alternating runs. Each cell is p99 of granted claims in
ms. Every run was valid and had no violation.

| Traffic | Tree | Pyramid | Tree, hedged after 30 ms | Two levels (50 + 8) |
|-|-|-|-|-|
| On-sale, 800 gateways, 3 million/s | 51, 42, 45 | 472, 303, 124 | 49, 156, 54 | 105, 86, 77 |
| 400 gateways, 1.2 million/s, gateway skew 1.0 | 22, 23, 23 | 47, 48, 48 | | |
| The same at skew 0.5, one combiner stopped 40 ms of every 50 | 100, 101, 97 | 126, 123, 123 | 88, 80, 82 | |
| The same, one combiner paused for 0.6 s | 104, 88, 78 | 170, 164, 178 | 25, 26, 24 | |
| The stall in that case | 278, 279, 279 | 300, 290, 304 | 112, 118, 113 | |

Not measured: the pyramid with hedging, two levels under a fault, and any of these with interval pacing.

- **The pyramid lost everywhere,** even where it should win. A gateway that changes parent every round
  belongs to no combiner's loop, so it waits for a foreign round each time. A slow combiner delays a third of
  the rounds of three times as many gateways.
- **Hedging is a real trade-off.** It cuts a paused combiner's stall by 60%. But near saturation an ordinary
  round exceeds 30 ms, and the copies add load when there is least room: one run in three was three times
  worse. The unhedged stall is within its 500 ms target, so hedging is off.
- **A second level** lowers the busiest combiner from 11,000 to 3,000 messages/s, but adds two hops and
  1.3 cores. `plan` adds one only above 50 combiners.

The simulation found two faults of hedging. A child that hedged back and forth during a leader's outage
filled its combiners with copies, so each parent is now tried at most once a second. And a lower combiner
dropped the second grant of a hedged claim without a receipt, which left the seat unconfirmed.
