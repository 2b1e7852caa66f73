# Which hand-written plumbing stays

A piece stays in `src/` only if it gains a tenth of p99 or CPU time. The machine and the load (`on-sale-peak`, placed) are those of [wakeup-pacing.md](wakeup-pacing.md).

Whole runs differ by more than these pieces do, so the first rows turn a piece off in the nodes with an odd index only. The figures are their CPU time in the first 0.6 s, divided by that of the even ones.

| Turned off | Gateways | Combiners | Decision |
|-|-|-|-|
| Nothing | 0.97, 0.98, 1.00 | 0.97, 1.03, 0.98 | |
| The TLS record layer | 1.16, 1.16, 1.16 | 1.21, 1.19, 1.20 | Kept |
| Raw system calls | 1.00, 1.02, 1.01 | 1.01, 1.01, 1.03 | Deleted |
| Unix sockets, which only gateways dial | 1.09, 1.01, 1.11 | Not separable | Deleted; they also compared host names |

With 2 gateways and TLS clients at 1 million/s, OpenSSL's records cost the gateways 1.8, 1.7 and 1.8 CPU seconds instead of 1.6, 1.5 and 1.5.

| Piece | Measure | With | Without | Decision |
|-|-|-|-|-|
| Heap reserve | The shards' page faults in the first 0.6 s | 2,000 | 61,000 to 67,000 | Kept for the faults; the CPU gain is at the threshold, and p99 did not change |
| | The shards' cores then; the last with own addresses | 3.7, 3.6, 3.5; 2.8 | 4.0, 3.8, 3.9; 3.2 | |
| Shared filter | Sold-out p99 under `up`, ms; from 1 s after the alarm | 23, 26, 26; 7, 7, 9 | 58; 37 | Kept |
| | Sold-out p99 with own addresses and busy clients | 65, 71 | 836 | |
| `RefusalLimiter` | `recover-starvation`: recovery in ms | 5,950, 5,340 | 5,390, 2,010 | Kept for the test only; the scenario shows no gain |
| | Passes of the recovery test on one core, on a busy machine | 3 of 3 | 2 of 3 | |

The deletions add up. Under `up`, gateways take 10.7 to 11.0 cores where 0.2.0 takes 9.4 to 9.8, and combiners 3.8 to 4.1 instead of 3.6 to 3.7; other changes lie between those two builds too.
The p99 was 45, 33 and 39 against 52, 42 and 34, alternating.
